package io.lodestar.testkit.verify;

/** A part of a recording that contradicts a promise. */
public record Violation(Rule rule, String description) {
  /** What is checked; journal/promise-check.md maps each rule to the promises. */
  public enum Rule {
    LOST_WRITE,
    UNEXPLAINED_CHANGE,
    RETRY_RESULT,
    WRITE_EFFECT,
    CONDITION,
    WRITE_ORDER,
    LINEARIZABILITY,
    STREAM_ORDER,
    STREAM_CONTENT,
    STREAM_START,
    STREAM_END,
    BEFORE_IMAGE,
    TIMESTAMP_ORDER,
    SCAN,
    NAMED_READER,
    HISTORY_LAG,
    TRUE_TIME,
    EARLY_EXPIRY,
    ROW_EXPIRY,
    STALE_TABLE,
    ADMIN_EFFECT,
    TABLE_CONTENT,
    STALE_POSITION,
    TRANSACTION,
    UNEXPECTED_FAILURE
  }
}
