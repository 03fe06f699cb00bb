package io.lodestar.core.protocol;

import io.lodestar.core.bytes.MalformedDataException;

/**
 * Why a shard did not process a request batch of writes or a lookup. Except with {@link
 * #LEADERSHIP_LOST}, the refused transmission had no effect, although an earlier transmission of
 * the same writes may have.
 */
public enum Refusal {
  /** This replica does not lead. The detail is the leader's node id, or 0 if it is unknown. */
  NOT_LEADER(0),

  /**
   * The leader stepped down after evaluating the writes, which may still commit. The detail is as
   * for {@link #NOT_LEADER}.
   */
  LEADERSHIP_LOST(1),

  /** This shard has no replica of the bucket: the routing is stale, or the table was dropped. */
  UNKNOWN_BUCKET(2),

  /**
   * The leader cannot serve yet, for example before its log has the request's schema. Retry soon.
   */
  NOT_READY(3),

  /**
   * The session table or the disk is full, or the request had no credit. Retry after a backoff. The
   * detail may be {@link #SMALL_WINDOW_DETAIL} or {@link #PROPORTIONAL_WINDOW_DETAIL}.
   */
  OVERLOADED(4),

  /** An earlier write of the session is missing. Resend from the confirmed sequence. */
  SEQUENCE_GAP(5),

  /** The session cannot be opened or continued. The detail is a stamp for a new session. */
  SESSION_EXPIRED(6),

  /**
   * The request is invalid, and a retry would be too. The detail is as for {@link
   * #OUTCOME_UNKNOWN}.
   */
  INVALID(7),

  /** The caller lacks the permission. */
  PERMISSION_DENIED(8),
  /**
   * A lookup's schema lacks changes, or a write's lacks one that adds no column. The detail is the
   * request's schema version, and the message the later changes.
   */
  SCHEMA_OUTDATED(9),

  /**
   * The idempotency key has no result, and its bucket may have forgotten or lost one. If the key's
   * time is the cause, the detail can be one in milliseconds that a new key may have, and is
   * otherwise 0.
   */
  OUTCOME_UNKNOWN(10),

  /** The request's schema is no prefix of the replica's, whose id is the detail. */
  SCHEMA_MISMATCH(11),

  /** The deadline of a lookup, or of a write with an idempotency key, has passed. Do not retry. */
  EXPIRED(12);

  /** The session may have {@code Limits.SMALL_WINDOW_WRITE_COUNT} writes in progress. */
  public static final long SMALL_WINDOW_DETAIL = 2;

  /** The session may have {@code Limits.getProportionalWindow} writes in progress. */
  public static final long PROPORTIONAL_WINDOW_DETAIL = 3;

  private static final Refusal[] BY_CODE = values();

  private final int code;

  Refusal(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static Refusal fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new MalformedDataException("unknown refusal " + code);
    }
    return BY_CODE[code];
  }
}
