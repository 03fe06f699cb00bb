package io.lodestar.bench.load;

import io.lodestar.bench.check.BucketSlice;
import io.lodestar.bench.check.ReaderChecker;
import io.lodestar.bench.check.StreamVerifier;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Start;
import io.lodestar.bench.workload.WorkloadTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Starts and stops the readers of one process. Each has a client of its own. */
final class ReaderSet {
  private final RunContext context;
  private final ClientThreads liveThreads;
  private final ClientThreads historyThreads;
  private final List<LiveReader> liveReaders = new CopyOnWriteArrayList<>();
  private final List<HistoryReplayer> replayers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  /** By table and bucket. Empty until the preload has ended. */
  private long[][] preloadEndOffsets = {};

  ReaderSet(RunContext context, ClientThreads liveThreads, ClientThreads historyThreads) {
    this.context = context;
    this.liveThreads = liveThreads;
    this.historyThreads = historyThreads;
  }

  /** Starts a reader from offset 0 that verifies every change, on several threads per table. */
  void startVerifier(String name, BucketSlice slice, boolean measuresDelivery) {
    StoreClient client = liveThreads.connectClient();
    for (RunContext.Table table : context.tables()) {
      WorkloadTable spec = table.model().getSpec();
      double threadShare =
          context.workload().checks().threads() * context.workload().getShare(spec);
      int threadCount =
          Math.min(slice.listBuckets(spec.buckets()).length, (int) Math.ceil(threadShare));
      for (int i = 0; i < threadCount; i++) {
        int[] buckets = slice.getPart(i, threadCount).listBuckets(spec.buckets());
        StreamVerifier verifier = new StreamVerifier(table.checker(), table.history(), name);
        StoreTable store = client.openTable(table.model().getDefinition());
        ReaderChecker checker = verifier.getReaderChecker();
        var reader =
            new LiveReader(
                context, table, name, store, buckets, checker, verifier, measuresDelivery);
        if (preloadEndOffsets.length > 0) {
          reader.markPreloadEnd(preloadEndOffsets);
        }
        if (measuresDelivery && slice.listBuckets(spec.buckets()).length == spec.buckets()) {
          reader.subscribeToAllBuckets();
        }
        startLiveReader(name + "-" + table.getName() + "-" + i, reader);
      }
    }
  }

  /** Call it once the verifier, if it runs, has reached {@code endOffsets}. */
  void markPreloadEnd(long[][] endOffsets) {
    preloadEndOffsets = endOffsets;
    liveReaders.forEach(verifier -> verifier.markPreloadEnd(endOffsets));
  }

  void startReader(ProcessPlan.Reader reader, long startNanos) {
    Start start = reader.group().start();
    StoreClient client = (start == Start.HISTORY ? historyThreads : liveThreads).connectClient();
    for (RunContext.Table table : context.tables()) {
      WorkloadTable spec = table.model().getSpec();
      String threadName = reader.name() + "-" + table.getName();
      StoreTable store = client.openTable(table.model().getDefinition());
      var checker = new ReaderChecker(table.checker(), reader.name(), reader.group().projection());
      if (start == Start.HISTORY) {
        Workload workload = context.workload();
        double rate = reader.group().speed() * workload.getRowRate() * workload.getShare(spec);
        var replayer = new HistoryReplayer(context, table, reader.name(), store, checker, rate);
        replayers.add(replayer);
        threads.add(
            context
                .threads()
                .startThread(
                    threadName,
                    () -> {
                      context.threads().lowerPriority(ThreadPriority.HISTORY_READER);
                      replayer.replayRepeatedly(startNanos);
                    }));
        continue;
      }
      int[] buckets = reader.buckets().listBuckets(spec.buckets());
      if (buckets.length == 0) {
        continue;
      }
      if (start == Start.LATEST) {
        checker.skipPreload(buckets, preloadEndOffsets[table.index()]);
      }
      var liveReader =
          new LiveReader(
              context, table, reader.name(), store, buckets, checker, null, start == Start.LATEST);
      liveReader.setFaultOrigin(startNanos + context.workload().warmup().toNanos());
      startLiveReader(threadName, liveReader);
    }
  }

  private void startLiveReader(String threadName, LiveReader reader) {
    liveReaders.add(reader);
    threads.add(
        context
            .threads()
            .startMonitoredThread(
                threadName,
                () -> {
                  context.threads().lowerPriority(ThreadPriority.LIVE_READER);
                  reader.followChanges();
                }));
  }

  void waitForLiveReaders(long[][] endOffsets) throws InterruptedException {
    for (LiveReader reader : liveReaders) {
      reader.waitForOffsets(endOffsets);
    }
  }

  boolean hasVerifier() {
    return liveReaders.stream().anyMatch(LiveReader::isVerifier);
  }

  void waitForVerifier(long[][] endOffsets) throws InterruptedException {
    for (LiveReader reader : liveReaders) {
      if (reader.isVerifier()) {
        reader.waitForOffsets(endOffsets);
      }
    }
  }

  void stopReplayers() {
    replayers.forEach(HistoryReplayer::stop);
  }

  void stopAll(long[][] endOffsets) throws InterruptedException {
    liveReaders.forEach(LiveReader::stop);
    for (Thread thread : threads) {
      thread.join();
    }
    liveReaders.forEach(reader -> reader.completeFinalWindows(endOffsets));
  }
}
