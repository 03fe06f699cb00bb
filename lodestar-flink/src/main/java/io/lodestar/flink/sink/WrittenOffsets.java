package io.lodestar.flink.sink;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.flink.InvalidJobStateException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.flink.util.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/**
 * The end of a subtask's acknowledged changes in each bucket. Detects that a declared loss of
 * replicas may have dropped some of them. Thread-safe.
 */
final class WrittenOffsets {
  private final TableContext table;
  private final List<Integer> buckets;
  private final long[] endOffsets;

  /**
   * The newest epoch of each bucket in which all of its acknowledged changes are known to exist.
   */
  private final Map<Integer, Integer> epochs;

  /** Has the terms of the buckets that have not been written since. */
  private TablePosition lastVerified;

  private volatile @Nullable LodestarException loss;

  /**
   * Starts at the ends of the buckets, so the subtask's predecessors must be fenced. Their changes
   * count too: a replay of a delete that they have applied gets no offset.
   */
  WrittenOffsets(Table opened, List<WriterProgress> restored) {
    table = ClientInternals.getContext(opened);
    endOffsets = new long[opened.getInfo().bucketCount()];
    buckets = IntStream.range(0, endOffsets.length).boxed().toList();
    TablePosition start = findEndOffsets(opened);
    start.getOffsets().forEach(this::advanceOffset);
    lastVerified = start;
    epochs = new HashMap<>(start.getEpochs());
    for (WriterProgress progress : restored) {
      TablePosition verified = table.getClient().await(() -> verifyPosition(progress.endOffsets()));
      verified.getOffsets().forEach(this::advanceOffset);
      verified.getEpochs().forEach((bucket, epoch) -> epochs.merge(bucket, epoch, Math::min));
    }
    checkNoLoss();
  }

  static TablePosition findEndOffsets(Table opened) {
    TableContext context = ClientInternals.getContext(opened);
    List<Integer> allBuckets = IntStream.range(0, opened.getInfo().bucketCount()).boxed().toList();
    return context.getClient().await(() -> new OffsetFinder(context).findEndOffsets(allBuckets));
  }

  synchronized void advanceOffset(int bucket, long endOffset) {
    endOffsets[bucket] = Math.max(endOffsets[bucket], endOffset);
  }

  synchronized TablePosition getPosition() {
    Map<Integer, Long> offsets = new HashMap<>();
    buckets.forEach(bucket -> offsets.put(bucket, endOffsets[bucket]));
    return lastVerified.withOffsets(offsets).withEpochs(epochs);
  }

  /** Asks the leaders for their epochs. {@link #checkNoLoss} then reports the result. */
  CompletableFuture<Void> verifyAsync() {
    return verifyPosition(getPosition()).thenAccept(this::adoptEpochs);
  }

  void verifyNoLoss() {
    table.getClient().await(this::verifyAsync);
    checkNoLoss();
  }

  void checkNoLoss() {
    if (loss != null) {
      throw new InvalidJobStateException(
          "table '%s' may have lost rows that this job wrote; run the job again without its state, into an empty table"
              .formatted(table.getInfo().name()),
          loss);
    }
  }

  /** A bucket that cannot be verified now keeps its epoch, so that a later call verifies it. */
  private CompletableFuture<TablePosition> verifyPosition(TablePosition position) {
    return PositionVerifier.verifyWithLeaders(table, position, buckets)
        .exceptionally(
            failure -> {
              // Closing the client aborts the check with the error code of a loss.
              if (table.getClient().isClosed()) {
                return position;
              }
              // Only a position that is several epochs old needs the permission to read.
              ExceptionUtils.findThrowable(failure, LodestarException.class)
                  .filter(
                      cause ->
                          cause.getCode() == ErrorCode.FAILED_PRECONDITION
                              || cause.getCode() == ErrorCode.PERMISSION_DENIED)
                  .ifPresent(cause -> loss = cause);
              return position;
            });
  }

  private synchronized void adoptEpochs(TablePosition verified) {
    lastVerified = verified;
    verified
        .getEpochs()
        .forEach(
            (bucket, epoch) -> {
              // A change that was acknowledged since may belong to the earlier epoch.
              if (verified.getOffset(bucket) == endOffsets[bucket]) {
                epochs.merge(bucket, epoch, Math::max);
              }
            });
  }
}
