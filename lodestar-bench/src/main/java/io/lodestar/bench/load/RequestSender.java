package io.lodestar.bench.load;

import io.lodestar.bench.load.LoadClient.RequestKind;
import io.lodestar.bench.store.ClientThread;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Load;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of several clients from their {@link ClientThread}.
 *
 * <p>An open loop schedules batches as a Poisson process, and never moves that schedule: a batch
 * that waits for a slot among the requests in flight counts the wait as latency. Lateness without
 * such a wait is the generator's own, and is recorded as dispatch lag.
 */
final class RequestSender {
  private static final long RETRY_DELAY_NANOS = 200_000;

  /** After this long, the thread's sockets get a turn although more batches are due. */
  private static final long MIN_TURN_NANOS = 200_000;

  private static final long MAX_TURN_NANOS = 10_000_000;

  private static final class Source {
    final LoadClient client;
    final RequestKind kind;
    final Load load;
    final double rate;
    long remainingRowCount;
    long scheduledNanos;
    long dueNanos;

    Source(LoadClient client, RequestKind kind, Load load, double rate, long rowCount) {
      this.client = client;
      this.kind = kind;
      this.load = load;
      this.rate = rate;
      remainingRowCount = rowCount;
    }
  }

  private final RunContext context;
  private final Workload workload;
  private final ClientThread thread;

  private final Runnable sendTask = this::sendDueBatches;
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
  private final long startNanos;
  private final long endNanos;
  private final Recorder dispatchLag;
  private final Queue<Source> sources =
      new PriorityQueue<>(Comparator.comparingLong(source -> source.dueNanos));

  RequestSender(
      RunContext context, Workload workload, ClientThread thread, long startNanos, long endNanos) {
    this.context = context;
    this.workload = workload;
    this.thread = thread;
    this.startNanos = startNanos;
    this.endNanos = endNanos;
    dispatchLag = context.metrics().createRecorder(Metrics.DISPATCH_LAG);
  }

  /** Adds up to {@code rowCount} requests, at {@code rate} rows per second if in an open loop. */
  void addSource(LoadClient client, RequestKind kind, Load load, double rate, long rowCount) {
    Source source = new Source(client, kind, load, rate, rowCount);
    source.scheduledNanos = load.closedLoop() ? startNanos : drawNextArrival(source, startNanos);
    source.dueNanos = source.scheduledNanos;
    sources.add(source);
  }

  /** Starts to send. The result completes after the last batch; cancelling it stops the sender. */
  Future<?> start() {
    thread.execute(sendTask);
    return completion;
  }

  private void sendDueBatches() {
    try {
      long wakeNanos = context.clock().getNanos();
      long nowNanos = wakeNanos;
      // With hundreds of connections the sockets' turn is long, so a late sender needs a longer
      // one.
      long turnNanos =
          Math.max(MIN_TURN_NANOS, Math.min(wakeNanos - getDueNanos(), MAX_TURN_NANOS));
      while (getDueNanos() <= wakeNanos && nowNanos - wakeNanos < turnNanos) {
        serveSource(sources.remove(), nowNanos);
        nowNanos = context.clock().getNanos();
      }
      if (sources.isEmpty() || completion.isDone()) {
        completion.complete(null);
      } else if (getDueNanos() <= nowNanos) {
        thread.execute(sendTask);
      } else {
        thread.schedule(getDueNanos() - nowNanos, sendTask);
      }
    } catch (RuntimeException | Error e) {
      completion.completeExceptionally(e);
    }
  }

  private long getDueNanos() {
    return sources.isEmpty() ? Long.MAX_VALUE : Math.min(sources.element().dueNanos, endNanos);
  }

  private void serveSource(Source source, long nowNanos) {
    if (source.scheduledNanos >= endNanos || (source.load.closedLoop() && nowNanos >= endNanos)) {
      return;
    }
    int inFlightCount = source.client.getInFlightCount(source.kind);
    if (inFlightCount + source.load.batchSize() <= source.load.maxInFlight()) {
      if (sendBatch(source, nowNanos)) {
        sources.add(source);
      }
    } else if (nowNanos < endNanos) {
      source.dueNanos = nowNanos + RETRY_DELAY_NANOS;
      sources.add(source);
    } else {
      countUnsentRequests(source);
    }
  }

  private boolean sendBatch(Source source, long nowNanos) {
    int rowCount = (int) Math.min(source.load.batchSize(), source.remainingRowCount);
    source.remainingRowCount -= rowCount;
    boolean hasMore;
    if (source.load.closedLoop()) {
      hasMore = source.client.sendBatch(source.kind, rowCount, nowNanos, isBurst(nowNanos));
      source.dueNanos = nowNanos;
    } else {
      if (source.dueNanos == source.scheduledNanos) {
        dispatchLag.recordValue(Math.max(0, nowNanos - source.dueNanos) / 1000);
      }
      hasMore =
          source.client.sendBatch(
              source.kind, rowCount, source.scheduledNanos, isBurst(source.scheduledNanos));
      source.scheduledNanos = drawNextArrival(source, source.scheduledNanos);
      source.dueNanos = Math.max(source.dueNanos, source.scheduledNanos);
    }
    return hasMore && source.remainingRowCount > 0;
  }

  private boolean isBurst(long nanos) {
    return workload.burst().isActive(nanos - startNanos);
  }

  private long drawNextArrival(Source source, long previousNanos) {
    double rate = source.rate * workload.getRateFactor(previousNanos - startNanos);
    double meanGapNanos = 1e9 * source.load.batchSize() / rate;
    return previousNanos + (long) (source.client.getRandom().nextExponential() * meanGapNanos);
  }

  private void countUnsentRequests(Source source) {
    LongAdder unsentCount = context.metrics().getCounter(Metrics.UNSENT_REQUESTS);
    for (long nanos = source.scheduledNanos; nanos < endNanos; ) {
      unsentCount.add(source.load.batchSize());
      nanos = drawNextArrival(source, nanos);
    }
  }
}
