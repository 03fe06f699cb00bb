package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.raft.Placement;
import io.lodestar.raft.ReadListener;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.HostCluster.ListMachine;
import io.lodestar.testkit.simulation.HostCluster.Server;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Replica hosts under random faults: no acknowledged command is lost, and no read is stale. */
class RandomizedReplicaHostTest {
  private static final int SERVER_COUNT = 4;
  private static final int GROUP_COUNT = 3;

  @Test
  void keepsAcknowledgedCommands() {
    Long onlySeed = Long.getLong("seed");
    (onlySeed != null ? LongStream.of(onlySeed) : LongStream.range(0, Long.getLong("seeds", 60)))
        .parallel()
        .forEach(RandomizedReplicaHostTest::runSeed);
  }

  private static long runSeed(long seed) {
    try {
      var cluster = new HostCluster(seed, SERVER_COUNT, GROUP_COUNT, 4 << 10);
      SplittableRandom random = cluster.simulation.getRandom();
      for (int step = 0; step < 1500; step++) {
        Server server = cluster.servers.get(random.nextInt(SERVER_COUNT));
        if (random.nextInt(30) == 0) {
          injectFault(cluster, server);
        } else if (server.process.isRunning()) {
          useReplica(cluster, server, random.nextInt(GROUP_COUNT));
        } else if (random.nextInt(10) == 0) {
          server.start();
        }
        cluster.simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(16, 28))));
      }
      checkConvergence(cluster);
      return cluster.acknowledgedCommands.getFirst().size();
    } catch (IOException | RuntimeException | AssertionError e) {
      throw new AssertionError("failed with -Dseed=" + seed + ": " + e.getMessage(), e);
    }
  }

  private static void useReplica(HostCluster cluster, Server server, int group) {
    ListMachine machine = server.machines.get(group);
    if (cluster.simulation.getRandom().nextInt(40) == 0) {
      machine.compactLog();
    }
    if (!machine.replica.isLeader()) {
      return;
    }
    cluster.propose(machine);
    var acknowledged = new LongArrayList(cluster.acknowledgedCommands.get(group));
    machine.replica.confirmLeadership(
        new ReadListener() {
          @Override
          public void onConfirmed(long readIndex) {
            assertThat(machine.commands.containsAll(acknowledged)).as("read is current").isTrue();
          }

          @Override
          public void onRefused() {}
        });
  }

  private static void injectFault(HostCluster cluster, Server server) {
    SplittableRandom random = cluster.simulation.getRandom();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    switch (random.nextInt(12)) {
      case 0 -> server.process.kill();
      case 1 -> server.cutPower();
      case 2 -> network.isolate(server.getHostName());
      case 3 -> network.block(server.getHostName(), "node" + (1 + random.nextInt(SERVER_COUNT)));
      case 4 -> server.process.pause();
      case 5 -> network.resetConnections(server.getHostName(), 0.5);
      case 6 -> network.getHost(server.getHostName()).setIoLatency(Duration.ofSeconds(2));
      case 7 -> {
        // Only the first node loses its disk, so that no entry loses two copies.
        Server victim = cluster.servers.getFirst();
        victim.process.kill();
        victim.disk = new MemoryDisk();
        cluster.placements.replaceAll(old -> new Placement(old.version(), old.voters(), false));
      }
      case 8 -> moveGroup(cluster, random.nextInt(GROUP_COUNT));
      default -> removeFaults(cluster);
    }
  }

  private static void moveGroup(HostCluster cluster, int group) {
    List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3, 4));
    Collections.shuffle(nodeIds, cluster.simulation.getRandom());
    var placement =
        new Placement(cluster.placements.get(group).version() + 1, nodeIds.subList(0, 3), false);
    cluster.placements.set(group, placement);
    cluster.servers.forEach(server -> server.machines.get(group).replica.setPlacement(placement));
  }

  private static void removeFaults(HostCluster cluster) {
    cluster.simulation.getNetwork().heal();
    for (Server server : cluster.servers) {
      server.process.resume();
      cluster.simulation.getNetwork().getHost(server.getHostName()).resetIoLatency();
    }
  }

  private static void checkConvergence(HostCluster cluster) throws IOException {
    removeFaults(cluster);
    for (Server server : cluster.servers) {
      if (!server.process.isRunning()) {
        server.start();
      }
    }
    cluster.simulation.runFor(HostCluster.TIMEOUT);
    for (int group = 0; group < GROUP_COUNT; group++) {
      ListMachine leader = cluster.findLeader(group);
      Placement placement = cluster.placements.get(group);
      assertThat(leader).as("leader of group %d", group).isNotNull();
      assertThat(leader.replica.getCommittedConfiguration().matches(placement))
          .as("group %d has reached %s", group, placement)
          .isTrue();
      assertThat(leader.commands.containsAll(cluster.acknowledgedCommands.get(group)))
          .as("group %d has every acknowledged command", group)
          .isTrue();
      for (int voterId : placement.voters()) {
        assertThat(cluster.servers.get(voterId - 1).machines.get(group).commands.toLongArray())
            .isEqualTo(leader.commands.toLongArray());
      }
    }
  }
}
