package io.lodestar.bench.load;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.load.LoadClient.RequestKind;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The clients of one process, and the phases in which they send. Each phase blocks. */
final class ClientGroup {
  private static final int BULK_BATCH_SIZE = 1000;
  private static final int BULK_ROWS_IN_FLIGHT = 120_000;

  private final RunContext context;
  private final List<LoadClient> clients;

  ClientGroup(RunContext context, List<LoadClient> clients) {
    this.context = context;
    this.clients = clients;
  }

  void preloadTables() throws InterruptedException {
    sendInBulk(RequestKind.PRELOAD, Long.MAX_VALUE);
  }

  void sendFinalLookups() throws InterruptedException {
    Workload workload = context.workload();
    long lookupCount = Math.min(workload.checks().finalLookups(), 2 * workload.getKeyCount());
    sendInBulk(RequestKind.LOOKUP, lookupCount / workload.clients().count());
  }

  void sendLoad(long startNanos, long endNanos) throws InterruptedException {
    Workload workload = context.workload();
    int clientCount = workload.clients().count();
    runSenders(
        startNanos,
        endNanos,
        (sender, client) -> {
          if (workload.writes().isEnabled()) {
            double rate = workload.writes().rate() / clientCount;
            sender.addSource(client, RequestKind.WRITE, workload.writes(), rate, Long.MAX_VALUE);
          }
          if (workload.lookups().isEnabled()) {
            double rate = workload.getLookupRate() / clientCount;
            sender.addSource(client, RequestKind.LOOKUP, workload.lookups(), rate, Long.MAX_VALUE);
          }
        });
  }

  private void sendInBulk(RequestKind kind, long rowsPerClient) throws InterruptedException {
    int maxInFlight =
        Math.clamp(BULK_ROWS_IN_FLIGHT / Math.max(1, clients.size()), 1, 10 * BULK_BATCH_SIZE);
    Load load = new Load(0, 0, true, Math.clamp(maxInFlight / 4, 1, BULK_BATCH_SIZE), maxInFlight);
    runSenders(
        context.clock().getNanos(),
        Long.MAX_VALUE,
        (sender, client) -> sender.addSource(client, kind, load, 0, rowsPerClient));
  }

  private void runSenders(
      long startNanos, long endNanos, BiConsumer<RequestSender, LoadClient> addSources)
      throws InterruptedException {
    int configuredCount = context.workload().clients().threads();
    int threadCount =
        Math.min(
            clients.size(),
            configuredCount > 0
                ? configuredCount
                : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      RequestSender sender = new RequestSender(context, startNanos, endNanos);
      for (int client = i; client < clients.size(); client += threadCount) {
        addSources.accept(sender, clients.get(client));
      }
      threads.add(context.threads().startMonitoredThread("sender-" + i, sender::sendAll));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    checkState(
        Progress.waitUntilZero(this::countRequestsInFlight, context.workload().checks().timeout()),
        "%s requests never completed",
        countRequestsInFlight());
  }

  private long countRequestsInFlight() {
    return clients.stream()
        .mapToLong(
            client ->
                (long) client.getInFlightCount(RequestKind.WRITE)
                    + client.getInFlightCount(RequestKind.LOOKUP))
        .sum();
  }
}
