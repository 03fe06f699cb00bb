package io.lodestar.modeltest.model;

/** The result of a write. A rejected one has no bucket, and only an applied one has an offset. */
public record Outcome(String status, Integer bucket, Long offset) {
  public static final Outcome REJECTED = new Outcome("rejected", null, null);

  public static Outcome ofApplied(int bucket, long offset) {
    return new Outcome("applied", bucket, offset);
  }

  public static Outcome ofFailedCondition(int bucket) {
    return new Outcome("condition_failed", bucket, null);
  }

  public static Outcome ofMissingRow(int bucket) {
    return new Outcome("not_found", bucket, null);
  }
}
