package io.lodestar.bench.load;

import io.lodestar.bench.check.TableChecker.UnversionedResult;
import io.lodestar.bench.store.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** The checks of one process that need requests of their own: end offsets and history queries. */
final class BackgroundChecks {
  private static final Duration RESOLVE_INTERVAL = Duration.ofSeconds(1);

  private final RunContext context;
  private final List<StoreTable> stores;
  private final ReaderSet readers;
  private final List<List<UnversionedResult>> unresolvedResults = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private @Nullable Thread resolver;

  BackgroundChecks(RunContext context, List<StoreTable> stores, ReaderSet readers) {
    this.context = context;
    this.stores = stores;
    this.readers = readers;
    stores.forEach(_ -> unresolvedResults.add(new ArrayList<>()));
  }

  void startResolver(long endNanos) {
    resolver =
        context
            .threads()
            .startThread(
                "resolver",
                () -> {
                  while (context.clock().getNanos() + RESOLVE_INTERVAL.toNanos() < endNanos) {
                    Thread.sleep(RESOLVE_INTERVAL);
                    resolvePendingResults(false);
                  }
                });
  }

  /**
   * Checks the results without a version, once the verifier has seen every change that could have
   * preceded them. Unless {@code isFinal}, an unavailable store only postpones this.
   */
  void resolvePendingResults(boolean isFinal) throws InterruptedException {
    for (RunContext.Table table : context.tables()) {
      List<UnversionedResult> results = unresolvedResults.get(table.index());
      if (isFinal || results.isEmpty()) {
        results.addAll(table.checker().takePendingResults());
      }
    }
    if (!isFinal && unresolvedResults.stream().allMatch(List::isEmpty)) {
      return;
    }
    long[][] endOffsets;
    try {
      endOffsets =
          context.tables().stream()
              .map(
                  table ->
                      stores
                          .get(table.index())
                          .getEndOffsets(table.checker().listVerifiedBuckets()))
              .toArray(long[][]::new);
    } catch (RuntimeException e) {
      if (isFinal) {
        throw e;
      }
      return;
    }
    readers.waitForVerifier(endOffsets);
    for (RunContext.Table table : context.tables()) {
      table.checker().resolvePendingResults(unresolvedResults.get(table.index()));
      unresolvedResults.get(table.index()).clear();
    }
  }

  /** Runs each history query in the middle of each of its periods. */
  void startHistoryQueries(long startNanos, long endNanos) {
    for (RunContext.Table table : context.tables()) {
      for (int i = 0; i < table.model().getQueries().size(); i++) {
        int queryIndex = i;
        threads.add(
            context
                .threads()
                .startThread(
                    "history-query-" + table.getName(),
                    () -> repeatQuery(table, queryIndex, startNanos, endNanos)));
      }
    }
  }

  private void repeatQuery(RunContext.Table table, int queryIndex, long startNanos, long endNanos)
      throws InterruptedException {
    context.threads().lowerPriority(ThreadPriority.HISTORY_READER);
    Recorder latency = context.metrics().createRecorder(Metrics.HISTORY_QUERY_LATENCY);
    long periodNanos =
        Math.min(
            table.model().getQueries().get(queryIndex).every().toNanos(), endNanos - startNanos);
    for (long dueNanos = startNanos + periodNanos / 2;
        Math.max(dueNanos, context.clock().getNanos()) < endNanos;
        dueNanos += periodNanos) {
      context.clock().sleepUntil(dueNanos);
      try {
        table.history().checkQuery(stores.get(table.index()), queryIndex);
        latency.recordValue(Math.max(0, context.clock().getNanos() - dueNanos) / 1000);
      } catch (RuntimeException e) {
        context.metrics().recordError(Metrics.FAILED_READS, "history query: " + e);
      }
    }
  }

  void waitForResolver() throws InterruptedException {
    if (resolver != null) {
      resolver.join();
    }
  }

  void waitForThreads() throws InterruptedException {
    waitForResolver();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  void checkAllRows() {
    context.tables().forEach(table -> table.history().checkAllRows(stores.get(table.index())));
  }
}
