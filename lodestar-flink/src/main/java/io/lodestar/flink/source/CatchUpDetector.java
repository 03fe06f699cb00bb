package io.lodestar.flink.source;

import io.lodestar.client.Table;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.TablePosition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides a stream, whose buckets advance independently, into rounds. A round ends once the stream
 * has returned every change that any of its buckets had when the previous round ended.
 */
final class CatchUpDetector {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final OffsetFinder offsets;
  private @Nullable CompletableFuture<TablePosition> roundEnd;
  private long nextCheckNanos = System.nanoTime();

  CatchUpDetector(Table table) {
    offsets = new OffsetFinder(ClientInternals.getContext(table));
  }

  /** Returns whether a round ends at the stream's position, and then starts the next. */
  boolean tryEndRound(ChangeStream stream) {
    if (System.nanoTime() - nextCheckNanos < 0 || (roundEnd != null && !roundEnd.isDone())) {
      return false;
    }
    nextCheckNanos = System.nanoTime() + CHECK_INTERVAL_NANOS;
    TablePosition position = stream.getPositions();
    // The stream itself reports a permanent failure.
    boolean isEndKnown = roundEnd != null && !roundEnd.isCompletedExceptionally();
    if (roundEnd != null
        && isEndKnown
        && roundEnd.join().getOffsets().entrySet().stream()
            .anyMatch(
                end -> position.getOffsets().getOrDefault(end.getKey(), 0L) < end.getValue())) {
      return false;
    }
    roundEnd = offsets.findEndOffsets(position.getBuckets());
    return isEndKnown;
  }
}
