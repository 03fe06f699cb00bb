package io.lodestar.client;

import java.util.List;

/** The committed outcome of a transaction. A failed guard and a missing row are no errors. */
public sealed interface TransactionResult {
  default boolean isApplied() {
    return this instanceof Applied;
  }

  /** All operations applied. {@code results} has the bucket and offset of each, in their order. */
  record Applied(List<WriteResult.Applied> results) implements TransactionResult {}

  /**
   * The guard of the operation at {@code operationIndex} did not hold, and nothing changed. If
   * several operations would fail, it is any one of them.
   */
  record GuardFailed(int operationIndex) implements TransactionResult {}

  /** The delete at {@code operationIndex} found no row, and nothing changed. */
  record NotFound(int operationIndex) implements TransactionResult {}
}
