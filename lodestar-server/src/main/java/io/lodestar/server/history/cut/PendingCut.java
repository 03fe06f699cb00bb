package io.lodestar.server.history.cut;

import com.google.common.primitives.Longs;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.history.metadata.Head;
import java.util.Set;
import java.util.SortedMap;

/**
 * A cut of one group that waits for its changes to be tiered.
 *
 * @param startNanos when it was requested
 * @param maxTimestamp no change in it is later
 * @param positions by table id
 * @param droppedTableIds the group's tables that it lacks
 */
record PendingCut(
    long startNanos,
    long maxTimestamp,
    SortedMap<Integer, TablePosition> positions,
    Set<Integer> droppedTableIds) {
  /** Returns the offsets of {@code position}, which has every bucket. */
  static long[] toOffsets(TablePosition position) {
    return Longs.toArray(position.getOffsets().values());
  }

  /** Returns whether {@code head} has the very changes that {@code position} was taken after. */
  static boolean isTiered(TablePosition position, Head head) {
    return head.tiered().contains(toOffsets(position))
        && position.getEpochs().entrySet().stream()
            .allMatch(
                epoch ->
                    position.getOffset(epoch.getKey())
                        <= head.listEpochs().getCommonEndOffset(epoch.getKey(), epoch.getValue()));
  }
}
