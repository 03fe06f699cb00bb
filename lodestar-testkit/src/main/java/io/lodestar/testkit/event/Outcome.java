package io.lodestar.testkit.event;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** The result of a write. {@code offset} is -1 unless it was applied. */
public record Outcome(Status status, long offset) {
  public static final Outcome REJECTED = new Outcome(Status.REJECTED, -1);
  public static final Outcome UNKNOWN = new Outcome(Status.UNKNOWN, -1);

  /** The statuses of {@code lodestar write}. */
  public enum Status {
    APPLIED,
    CONDITION_FAILED,
    NOT_FOUND,
    REJECTED,
    UNKNOWN
  }

  /** Returns whether the server evaluated the write and the client learned the result. */
  @JsonIgnore
  public boolean isEvaluated() {
    return status != Status.REJECTED && status != Status.UNKNOWN;
  }
}
