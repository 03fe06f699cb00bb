package io.lodestar.server.history.commit;

import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.history.state.TableHistory;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the epochs that one table's head must record before they start. The record is thus
 * complete, even after the loss of every replica of the bucket and of the controller.
 */
final class EpochRecorder {
  /** By bucket. A bucket's leader repeats its request, so this need not be replicated. */
  private final SortedMap<Integer, TieringRpcs.FenceBucket> requestedEpochs = new TreeMap<>();

  /** Refuses a new epoch while it could be mistaken for one that release 0.2.0 started. */
  static void checkMigrated(Head head) {
    if (head.epochs() == null) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "commit " + head.sequence() + " does not record epochs yet");
    }
  }

  /** Returns whether the epoch of {@code request} may start. If not, the next update records it. */
  boolean requestEpoch(Head head, TieringRpcs.FenceBucket request) {
    if (isRecorded(head, request.bucket(), request.epoch())) {
      return true;
    }
    requestedEpochs.merge(
        request.bucket(), request, (known, added) -> known.epoch() > added.epoch() ? known : added);
    return false;
  }

  /** Returns the update that adds the epochs that {@code head} lacks, or null. */
  @Nullable HistoryUpdate findUpdate(Head head, TableHistory state) {
    SortedMap<Integer, EpochHistory.Start> starts = new TreeMap<>();
    if (head.epochs() == null) {
      for (int bucket = 0; bucket < head.table().bucketCount(); bucket++) {
        if (!isRecorded(head, bucket, state.getEpoch(bucket))) {
          // Release 0.2.0 did not keep the start offsets, and 0 is their only known lower bound.
          starts.put(bucket, new EpochHistory.Start(state.getEpoch(bucket), 0));
        }
      }
      return new HistoryUpdate.StartEpochs(starts);
    }
    requestedEpochs
        .entrySet()
        .removeIf(entry -> isRecorded(head, entry.getKey(), entry.getValue().epoch()));
    requestedEpochs.forEach(
        (bucket, request) ->
            starts.put(
                bucket,
                new EpochHistory.Start(
                    request.epoch(),
                    Math.max(request.completeEndOffset(), head.tiered().offsets()[bucket]))));
    return starts.isEmpty() ? null : new HistoryUpdate.StartEpochs(starts);
  }

  private static boolean isRecorded(Head head, int bucket, int epoch) {
    return epoch <= EpochHistory.getFirstEpoch(head.table())
        || epoch <= head.listEpochs().getLastEpoch(bucket);
  }
}
