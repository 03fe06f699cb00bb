package io.lodestar.client.internal.history;

import com.google.common.collect.Lists;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.row.Timestamps;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.parquet.SliceOrder;
import io.lodestar.parquet.TimeSearch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Finds offsets by time in cold history. */
public final class ColdTimeResolver {
  /** The client has at least this many blocking threads. */
  private static final int MAX_TASK_COUNT = 4;

  private static final int MIN_TASK_SLICE_COUNT = 32;

  private final TableContext table;
  private final ClientContext client;
  private final long timestampMicros;
  private final Map<Integer, Long> knownTieredOffsets;
  private final List<Integer> remaining;
  private final Map<Integer, Long> offsets = new TreeMap<>();
  private final CompletableFuture<Map<Integer, Long>> result = new CompletableFuture<>();
  private final RetryBackoff backoff;

  private ColdTimeResolver(
      TableContext table, Map<Integer, Long> knownTieredOffsets, long timestampMicros) {
    this.knownTieredOffsets = knownTieredOffsets;
    this.table = table;
    this.timestampMicros = timestampMicros;
    client = table.getClient();
    remaining = new ArrayList<>(knownTieredOffsets.keySet());
    backoff = new RetryBackoff(client);
  }

  /**
   * Returns, for each bucket, the offset of the first tiered change with a timestamp of at least
   * {@code timestampMicros}, or the tiered offset if there is none. The future completes on the
   * event loop. It fails with {@link LodestarException}, also if retention has removed that change.
   *
   * @param knownTieredOffsets the buckets, each with an offset that a plan must reach to be trusted
   */
  public static CompletableFuture<Map<Integer, Long>> findOffsets(
      TableContext table, Map<Integer, Long> knownTieredOffsets, long timestampMicros) {
    ColdTimeResolver resolver = new ColdTimeResolver(table, knownTieredOffsets, timestampMicros);
    resolver.client.getLoop().execute(resolver::requestPlan);
    return resolver.result;
  }

  private void requestPlan() {
    if (remaining.isEmpty()) {
      result.complete(offsets);
      return;
    }
    client
        .call(
            HistoryRpcs.PLAN_TIME,
            new HistoryRpcs.TimeRequest(
                HistoryRpcs.TableReference.of(table.getInfo()),
                List.copyOf(remaining),
                timestampMicros))
        .thenCompose(this::searchFiles)
        .whenCompleteAsync(
            (found, failure) -> {
              if (failure == null) {
                offsets.putAll(found);
                remaining.removeIf(found::containsKey);
                backoff.recordProgress();
                requestPlan();
              } else if (HistoryErrors.isRetriable(failure) && backoff.recordFailure()) {
                client.getLoop().schedule(backoff.getDelayNanos(), this::requestPlan);
              } else {
                result.completeExceptionally(
                    HistoryErrors.convertFailure(table.getInfo(), failure));
              }
            },
            client.getLoop());
  }

  private CompletableFuture<Map<Integer, Long>> searchFiles(HistoryPlan plan) {
    Map<Integer, Long> found = new TreeMap<>();
    List<FileSlice> slices = new ArrayList<>();
    for (HistoryPlan.BucketPlan bucket : plan.buckets()) {
      if (bucket.expired()) {
        throw HistoryErrors.newExpiredException(
            table.getInfo(), bucket, "at " + Timestamps.toInstant(timestampMicros));
      }
      if (bucket.tieredOffset() < knownTieredOffsets.getOrDefault(bucket.bucket(), 0L)) {
        return CompletableFuture.failedFuture(
            new IOException("the plan of bucket " + bucket.bucket() + " lags behind its hot log"));
      }
      found.put(bucket.bucket(), bucket.startOffset());
      slices.addAll(PlanSlices.getChanges(plan, bucket));
    }
    int taskSliceCount = Math.max(MIN_TASK_SLICE_COUNT, 1 + slices.size() / MAX_TASK_COUNT);
    List<CompletableFuture<Map<Integer, Long>>> searches =
        Lists.partition(SliceOrder.groupByFile(slices), taskSliceCount).stream()
            .map(
                part ->
                    CompletableFuture.supplyAsync(
                        () -> searchSlices(part), client.getBlockingExecutor()))
            .toList();
    return CompletableFuture.allOf(searches.toArray(new CompletableFuture<?>[0]))
        .thenApply(
            unused -> {
              searches.forEach(search -> found.putAll(search.join()));
              return found;
            });
  }

  private Map<Integer, Long> searchSlices(List<FileSlice> slices) {
    try {
      return TimeSearch.findOffsets(client.getFileOpener(), slices, timestampMicros);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
