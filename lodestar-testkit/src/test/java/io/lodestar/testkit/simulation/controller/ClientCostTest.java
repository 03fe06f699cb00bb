package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of a client's loop follows its requests, not the connections and queues that it has used
 * before.
 */
class ClientCostTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Logger LOG = LoggerFactory.getLogger(ClientCostTest.class);
  private static final int NODE_COUNT = 40;
  private static final int BUCKET_COUNT = 400;
  private static final int LOOKUP_COUNT = 100;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, NODE_COUNT, Map.of("tiering.interval", "30s", "index.memory", "256KiB"));
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);
  private final SimulatedClient client = cluster.startClient(SimulatedCluster.TIMEOUT);
  private long allocatedBytes;

  @Test
  void idleConnectionsAndQueuesAddNoWork() {
    admin.createTable("stock", BUCKET_COUNT);
    cluster.awaitHealthy();
    Table table = admin.await(client.client().openTableAsync("stock"));
    lookUpOneKey(table);
    long baseBytes = measureAllocatedBytes(table);

    admin.await(
        table.lookupRowsAsync(
            LongStream.range(0, 10L * BUCKET_COUNT).mapToObj(id -> Row.of("id", id)).toList()));
    assertThat(simulation.getNetwork().countConnections(client.hostName()))
        .isGreaterThanOrEqualTo(NODE_COUNT);
    lookUpOneKey(table);
    long connectedBytes = measureAllocatedBytes(table);

    LOG.warn(
        "{} B per lookup with one connection, and {} B with all",
        baseBytes / LOOKUP_COUNT,
        connectedBytes / LOOKUP_COUNT);
    assertThat(connectedBytes).isPositive().isLessThan(baseBytes * 5 / 4);
  }

  /** Every visit of a link allocates, so the bytes count the visits. */
  private long measureAllocatedBytes(Table table) {
    allocatedBytes = 0;
    client
        .process()
        .setEventRunner(
            event -> {
              long startBytes = THREADS.getCurrentThreadAllocatedBytes();
              event.run();
              allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            });
    lookUpOneKey(table);
    client.process().setEventRunner(Runnable::run);
    return allocatedBytes;
  }

  private void lookUpOneKey(Table table) {
    for (int index = 0; index < LOOKUP_COUNT; index++) {
      assertThat(admin.await(table.lookupRowAsync(Row.of("id", 1L)))).isEmpty();
      simulation.runFor(Duration.ofMillis(100));
    }
  }
}
