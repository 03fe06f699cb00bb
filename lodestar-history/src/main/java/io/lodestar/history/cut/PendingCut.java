package io.lodestar.history.cut;

import io.lodestar.history.metadata.Head;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A cut of one group of tables that waits for its changes to be tiered.
 *
 * @param maxTimestamp no change in it is later; {@link #UNKNOWN_TIMESTAMP} without a cluster time
 * @param positions by table id
 * @param droppedTableIds the group's tables that it lacks
 */
public record PendingCut(
    long maxTimestamp, SortedMap<Integer, Position> positions, SortedSet<Integer> droppedTableIds) {
  public static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  /** The end offsets of a table, and the epochs in which they were taken. Both are by bucket. */
  public record Position(UUID uuid, long[] endOffsets, int[] epochs) {
    /** Returns whether a declared loss has given other changes some of these offsets. */
    public boolean isReplacedIn(Head head) {
      return IntStream.range(0, endOffsets.length)
          .anyMatch(
              bucket ->
                  endOffsets[bucket]
                      > head.listEpochs().getCommonEndOffset(bucket, epochs[bucket]));
    }
  }
}
