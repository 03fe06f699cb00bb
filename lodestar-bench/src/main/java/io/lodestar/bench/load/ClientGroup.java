package io.lodestar.bench.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.lodestar.bench.load.LoadClient.RequestKind;
import io.lodestar.bench.store.ClientThread;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.Workload.Load;
import io.lodestar.bench.workload.WorkloadTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;

/** The clients of one process, and the phases in which they send. Each phase blocks. */
final class ClientGroup {
  private static final int BULK_BATCH_SIZE = 1000;
  private static final int BULK_ROWS_IN_FLIGHT = 120_000;
  private static final int BULK_BYTES_IN_FLIGHT = 64 << 20;

  private final RunContext context;
  private final List<ClientThread> threads;

  private final List<LoadClient> clients = new ArrayList<>();

  ClientGroup(
      RunContext context, ClientThreads clientThreads, int clientCount, SplittableRandom random) {
    this.context = context;

    threads = clientThreads.getThreads();
    clientThreads.runOnEach(context.threads()::monitorCurrentThread);
    for (int i = 0; i < clientCount; i++) {
      clients.add(new LoadClient(context, clientThreads.connectClient(), random.split()));
    }
  }

  void preloadTables() throws InterruptedException {
    clients.stream().findFirst().ifPresent(LoadClient::sortPreloadKeys);
    sendInBulk(RequestKind.PRELOAD, Long.MAX_VALUE);
  }

  void sendFinalLookups() throws InterruptedException {
    Workload workload = context.workload();
    long lookupCount = Math.min(workload.checks().finalLookups(), 2 * workload.getKeyCount());
    sendInBulk(RequestKind.LOOKUP, lookupCount / workload.clients().count());
  }

  void sendLoad(Workload workload, long startNanos, long endNanos) throws InterruptedException {
    int clientCount = workload.clients().count();
    runSenders(
        workload,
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
    double rowBytes =
        context.workload().tables().stream()
            .mapToDouble(WorkloadTable::getAverageRowByteCount)
            .max()
            .orElseThrow();
    int rowCount = (int) Math.min(BULK_ROWS_IN_FLIGHT, BULK_BYTES_IN_FLIGHT / rowBytes);
    // The rows in flight of all clients queue at the slowest node, within one request timeout.
    int maxInFlight = Math.clamp(rowCount / Math.max(1, clients.size()), 1, 10 * BULK_BATCH_SIZE);
    Load load = new Load(0, 0, true, Math.clamp(maxInFlight / 4, 1, BULK_BATCH_SIZE), maxInFlight);
    runSenders(
        context.workload(),
        context.clock().getNanos(),
        Long.MAX_VALUE,
        (sender, client) -> sender.addSource(client, kind, load, 0, rowsPerClient));
  }

  private void runSenders(
      Workload workload,
      long startNanos,
      long endNanos,
      BiConsumer<RequestSender, LoadClient> addSources)
      throws InterruptedException {
    List<Future<?>> senders = new ArrayList<>();
    try {
      for (int i = 0; i < threads.size(); i++) {
        RequestSender sender =
            new RequestSender(context, workload, threads.get(i), startNanos, endNanos);
        for (int client = i; client < clients.size(); client += threads.size()) {
          addSources.accept(sender, clients.get(client));
        }
        senders.add(sender.start());
      }
      for (Future<?> sender : senders) {
        sender.get();
      }
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } finally {
      senders.forEach(sender -> sender.cancel(false));
    }
    checkState(
        ProgressWaiter.waitUntilZero(
            this::countRequestsInFlight, context.workload().checks().timeout()),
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
