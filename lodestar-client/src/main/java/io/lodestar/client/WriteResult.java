package io.lodestar.client;

/** The committed outcome of a write. A failed guard and a missing row are results, not errors. */
public sealed interface WriteResult {
  int bucket();

  default boolean isApplied() {
    return this instanceof Applied;
  }

  /**
   * The change is at {@code offset}, which is the row's new version. Those of a batch follow it.
   */
  record Applied(int bucket, long offset) implements WriteResult {}

  /**
   * A guard did not hold, and nothing changed. {@code operationIndex} is that of the first
   * operation that failed in a batch of several, and otherwise -1.
   */
  record GuardFailed(int bucket, int operationIndex) implements WriteResult {}

  /**
   * A delete found no row, and nothing changed. {@code operationIndex} is as in {@link
   * GuardFailed}.
   */
  record NotFound(int bucket, int operationIndex) implements WriteResult {}
}
