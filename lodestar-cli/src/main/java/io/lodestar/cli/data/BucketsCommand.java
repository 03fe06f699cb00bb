package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.HistoryRpcs.HistoryOffsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code lodestar table buckets}. What cannot be reached is null, so it works in an outage while
 * the controller or one leader confirms the table.
 */
@Command(name = "buckets", description = "Prints each bucket's leader, replicas and offsets.")
final class BucketsCommand implements Callable<Integer> {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  @Parameters(paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (Lodestar client = clientOptions.connect()) {
      TableContext table = getContext(client).await(() -> getContext(client).openTable(tableName));
      List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
      var history =
          getContext(client)
              .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(table.getInfo()))
              .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      Map<Integer, BucketStatus> statuses =
          new OffsetFinder(table).findStatuses(buckets, STATUS_TIMEOUT).join();
      HistoryOffsets historyOffsets = null;
      try {
        historyOffsets = history.join();
      } catch (CompletionException e) {
        output
            .getStreams()
            .err()
            .println("warning: cannot read the earliest offsets from cold history");
      }
      List<List<Integer>> replicas =
          CompletableFuture.supplyAsync(
                  () -> buckets.stream().map(table::getReplicas).toList(),
                  getContext(client).getLoop())
              .join();
      printBuckets(replicas, statuses, historyOffsets);
    }
    return ExitCodes.SUCCESS;
  }

  /**
   * Returns null if the offset is unknown. A restarted leader reports the start of its hot log
   * until it has polled history, so that value is only a lower bound.
   */
  static @Nullable Long getTieredOffset(BucketStatus status, @Nullable HistoryOffsets history) {
    long leaderOffset = status.tieredOffset();
    if (leaderOffset > status.hotStartOffset() || leaderOffset >= status.endOffset()) {
      return leaderOffset;
    }
    return history == null
        ? null
        : Math.clamp(history.tieredOffsets()[status.bucket()], leaderOffset, status.endOffset());
  }

  private void printBuckets(
      List<List<Integer>> replicas,
      Map<Integer, BucketStatus> statuses,
      @Nullable HistoryOffsets history) {
    try (ResultPrinter printer =
        output.openPrinter(
            "bucket",
            "leader",
            "replicas",
            "earliest_offset",
            "hot_start_offset",
            "tiered_offset",
            "end_offset")) {
      for (int bucket = 0; bucket < replicas.size(); bucket++) {
        BucketStatus status = statuses.get(bucket);
        Long earliestOffset = history == null ? null : history.earliestOffsets()[bucket];
        if (status == null) {
          printer.print(bucket, null, replicas.get(bucket), earliestOffset, null, null, null);
        } else {
          printer.print(
              bucket,
              status.leaderId(),
              replicas.get(bucket),
              earliestOffset,
              status.hotStartOffset(),
              getTieredOffset(status, history),
              status.endOffset());
        }
      }
    }
    if (statuses.size() < replicas.size()) {
      output
          .getStreams()
          .err()
          .printf(
              "warning: %d of %d buckets have no reachable leader%n",
              replicas.size() - statuses.size(), replicas.size());
    }
  }
}
