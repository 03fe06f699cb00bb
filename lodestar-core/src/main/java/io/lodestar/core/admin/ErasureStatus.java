package io.lodestar.core.admin;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a table's replaced values have left the files of the nodes and the blob store.
 *
 * @param erasedBefore no such file has a value that was deleted, overwritten or dropped with its
 *     column before this time. Null if no time can be proven.
 * @param deadline the current time, less the retention and the erasure time
 * @param obstacles what determines {@code erasedBefore}, and whatever else is behind the deadline
 * @param exclusions the known copies of the table's values that {@code erasedBefore} does not cover
 */
public record ErasureStatus(
    @Nullable Instant erasedBefore,
    Instant deadline,
    List<String> obstacles,
    List<String> exclusions) {

  /** Returns whether erasure is proven up to the deadline. */
  public boolean meetsDeadline() {
    return erasedBefore != null && !erasedBefore.isBefore(deadline);
  }
}
