package io.lodestar.bench.run;

import io.lodestar.core.usage.NodeUsage;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Asks the nodes for their usage, on whichever machines they run. */
final class NodeUsageReader implements AutoCloseable {
  private final Supplier<Map<Integer, NodeUsage>> fetchUsages;

  /** A node that is paused must not delay the sampling of the workers. */
  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  private final Map<Integer, NodeUsage> previousUsages = new HashMap<>();

  NodeUsageReader(Supplier<Map<Integer, NodeUsage>> fetchUsages) {
    this.fetchUsages = fetchUsages;
  }

  /** Returns each node's usage since its previous answer, unless it has restarted since. */
  CompletableFuture<Map<Integer, NodeUsage>> readIncrements() {
    return CompletableFuture.supplyAsync(
        () -> {
          Map<Integer, NodeUsage> increments = new TreeMap<>();
          fetchUsages
              .get()
              .forEach(
                  (node, usage) -> {
                    NodeUsage previous = previousUsages.put(node, usage);
                    if (previous != null && previous.startMillis() == usage.startMillis()) {
                      increments.put(node, usage.subtract(previous));
                    }
                  });
          return increments;
        },
        executor);
  }

  /** Waits for the pending readings. */
  @Override
  public void close() {
    executor.close();
  }
}
