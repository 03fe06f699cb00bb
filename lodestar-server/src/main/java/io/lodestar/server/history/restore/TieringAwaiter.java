package io.lodestar.server.history.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.RoundRequests;
import io.lodestar.server.history.commit.TablePublisher;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Makes the nodes tier a table at once, and waits for the commit, on the controller's leader. */
public final class TieringAwaiter {
  /** The promised limit of the history lag. */
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final IntFunction<TablePublisher> publishers;

  /** {@code publishers} maps a table id to its publisher, and throws for a dropped table. */
  public TieringAwaiter(LeaderContext context, IntFunction<TablePublisher> publishers) {
    this.context = context;
    this.publishers = publishers;
  }

  /** Completes once a marker has {@code endOffsets} and the current definition of {@code table}. */
  CompletableFuture<Empty> awaitTiered(TableInfo table, long[] endOffsets) {
    checkArgument(
        endOffsets.length == table.bucketCount(),
        "got %s end offsets for the %s buckets of table '%s'",
        endOffsets.length,
        table.bucketCount(),
        table.name());
    return pollCommits(table.id(), endOffsets, context.getLoop().getNanoTime());
  }

  private CompletableFuture<Empty> pollCommits(int tableId, long[] endOffsets, long startNanos) {
    context.checkLeading();
    TablePublisher publisher = publishers.apply(tableId);
    // The publisher learns of an added column only with its next tick.
    publisher.setTable(
        requireNonNull(context.getController().getMetadata().tables().get(tableId)).info());
    Optional<String> missing = describeMissingPart(publisher, endOffsets);
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    if (context.getLoop().getNanoTime() - startNanos >= TIMEOUT.toNanos()) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "after %d minutes, the history of table '%s' still lacks %s"
              .formatted(TIMEOUT.toMinutes(), publisher.getTable().name(), missing.get()));
    }
    RoundRequests.requestRounds(context, publisher, endOffsets);
    return Futures.sleep(
            context.getLoop(),
            Math.min(context.getService().getTickNanos(), MAX_POLL_INTERVAL_NANOS))
        .thenCompose(_ -> pollCommits(tableId, endOffsets, startNanos));
  }

  private static Optional<String> describeMissingPart(TablePublisher publisher, long[] endOffsets) {
    Head head = publisher.findLastMarkedHead();
    if (head == null || head.sequence() == 0 || !head.table().equals(publisher.getTable())) {
      return Optional.of("its definition");
    }
    long[] offsets = head.tiered().offsets();
    return IntStream.range(0, offsets.length)
        .filter(bucket -> offsets[bucket] < endOffsets[bucket])
        .mapToObj(
            bucket ->
                "offsets %d..%d of bucket %d"
                    .formatted(offsets[bucket], endOffsets[bucket] - 1, bucket))
        .findFirst();
  }
}
