package io.lodestar.bench.load;

import io.lodestar.bench.store.ClientThread;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.workload.Workload;
import io.lodestar.server.node.CpuAffinity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A fixed number of {@link ClientThread}s, to which new clients are assigned in turn. */
final class ClientThreads implements AutoCloseable {
  private final List<ClientThread> threads;
  private final List<StoreClient> clients = new CopyOnWriteArrayList<>();
  private final AtomicInteger clientCount = new AtomicInteger();

  ClientThreads(
      String name, int threadCount, StoreAdapter adapter, String servers, Workload.Clients spec) {
    threads =
        IntStream.range(0, threadCount)
            .mapToObj(
                index ->
                    adapter.startClientThread(
                        name + "-" + index, servers, spec.maxRowsPerRequest(), spec.options()))
            .toList();
  }

  List<ClientThread> getThreads() {
    return threads;
  }

  void runOnEach(Runnable task) {
    threads.forEach(thread -> thread.execute(task));
  }

  /** The client of call number {@code n}, from 0, belongs to thread {@code n % threadCount}. */
  StoreClient connectClient() {
    StoreClient client =
        threads.get(clientCount.getAndIncrement() % threads.size()).connectClient();
    clients.add(client);
    return client;
  }

  /**
   * Gives each thread a core to itself, if that leaves one for the rest of the process. Otherwise
   * requests wait in the run queue whenever a block of changes wakes all readers at once.
   *
   * @return the reserved cores and the others, or an empty map if nothing was pinned
   */
  Map<String, List<Integer>> reserveCores() {
    List<Integer> cores = CpuAffinity.readAllowedCores();
    int otherCount = cores.size() - threads.size();
    if (otherCount < 1 || !CpuAffinity.pinProcess(cores.subList(0, otherCount))) {
      return Map.of();
    }
    for (int i = 0; i < threads.size(); i++) {
      List<Integer> core = List.of(cores.get(otherCount + i));
      CompletableFuture.runAsync(() -> CpuAffinity.pinCurrentThread(core), threads.get(i)).join();
    }
    return Map.of(
        "readers",
        cores.subList(0, otherCount),
        "senders",
        cores.subList(otherCount, cores.size()));
  }

  @Override
  public void close() {
    clients.parallelStream().forEach(StoreClient::close);
    threads.parallelStream().forEach(ClientThread::close);
  }
}
