package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random schedules of messages, syncs, crashes, disk losses and membership changes. Set {@code
 * -Dseed=N} to repeat one, or {@code -Dseeds=N} to run more. In negative seeds, an operator
 * confirms undamaged disks.
 */
class RandomizedRaftTest {
  private static final int STEP_COUNT = 6000;

  @Test
  void keepsInvariantsAndConverges() {
    Long onlySeed = Long.getLong("seed");
    long seedCount = Long.getLong("seeds", 1500);
    LongStream seeds =
        onlySeed != null ? LongStream.of(onlySeed) : LongStream.range(-seedCount / 3, seedCount);
    long committedCount = seeds.parallel().map(RandomizedRaftTest::runSeed).sum();

    assertThat(committedCount).as("entries committed during faults").isPositive();
  }

  private static long runSeed(long seed) {
    try {
      int voterCount = seed % 4 == 0 ? 5 : 3;
      var schedule = new Schedule(new ModelCluster(seed, voterCount + 2, voterCount), seed < 0);
      for (int step = 0; step < STEP_COUNT; step++) {
        schedule.runStep();
      }
      long committedCount = schedule.cluster.getCommitIndex();
      schedule.checkConvergence();
      return committedCount;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("failed with -Dseed=" + seed + ": " + e.getMessage(), e);
    }
  }

  private static final class Schedule {
    private final ModelCluster cluster;
    private final SplittableRandom random;
    private final Map<Integer, MemoryLog.Image> backups = new HashMap<>();
    private final int faultPeriod;
    private final boolean confirmsDisks;

    Schedule(ModelCluster cluster, boolean confirmsDisks) {
      this.confirmsDisks = confirmsDisks;
      this.cluster = cluster;
      random = cluster.random;
      faultPeriod = 20 << random.nextInt(5);
    }

    void runStep() {
      ModelNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      if (random.nextInt(faultPeriod) == 0) {
        ModelNode leader = cluster.findLeader();
        injectFault(leader != null && random.nextInt(3) == 0 ? leader : node);
      } else if (random.nextInt(2) == 0) {
        cluster.deliverRandomPacket();
        cluster.deliverRandomPacket();
      } else if (node.isUp()) {
        runNode(node);
      } else if (random.nextInt(20) == 0) {
        cluster.restart(node);
      }
    }

    private void runNode(ModelNode node) {
      switch (random.nextInt(16)) {
        case 0, 1, 2, 3 -> node.flush();
        case 4, 5, 6, 7, 8, 9 -> node.advanceSync();
        case 10 -> cluster.exchangeHeartbeats(node);
        case 11, 12 -> node.tick();
        case 13 -> cluster.requestRead(node);
        default -> {
          if (node.raft.isServing()) {
            cluster.propose(node);
          }
        }
      }
    }

    private void injectFault(ModelNode node) {
      int otherId = 1 + random.nextInt(cluster.nodes.size());
      switch (random.nextInt(14)) {
        case 0 -> cluster.isolate(node.id);
        case 1 -> cluster.setBlocked(node.id, otherId, true);
        case 2, 3, 4 -> cluster.heal();
        case 5 -> crash(node);
        case 6 -> {
          crash(node);
          node.image = node.image.markRecovering(false);
        }
        case 7, 8 -> loseDisk(node);
        case 9 -> changePlacement();
        default -> {
          if (node.isUp()) {
            injectRandomFault(node, otherId);
          }
        }
      }
    }

    private void injectRandomFault(ModelNode node, int otherId) {
      switch (random.nextInt(5)) {
        case 0 -> backups.put(node.id, node.log.getDurableImage());
        case 1 -> node.compactLog();
        case 2 -> node.raft.transferLeadership(otherId);
        case 3 -> {
          node.canServe = random.nextInt(3) > 0;
          node.outOfSpace = !node.canServe && random.nextBoolean();
          node.diskHealthy = otherId != node.id;
        }
        default -> node.raft.setPlacement(cluster.placement);
      }
      if (confirmsDisks && !node.damaged) {
        node.raft.confirmDisk();
      }
      node.process();
    }

    private void crash(ModelNode node) {
      if (node.isUp()) {
        node.crash();
      }
    }

    /** The fault model allows one replica at a time to lose synced data. */
    private void loseDisk(ModelNode node) {
      if (cluster.nodes.stream().noneMatch(other -> other.damaged && other.id != node.id)) {
        crash(node);
        MemoryLog.Image backup = random.nextBoolean() ? backups.get(node.id) : null;
        node.image =
            backup == null ? MemoryLog.Image.EMPTY : backup.markRecovering(random.nextBoolean());
        node.damaged = true;
      }
    }

    private void changePlacement() {
      if (cluster.getCommitIndex() == 0) {
        return;
      }
      List<Integer> nodeIds = new ArrayList<>(cluster.nodes.stream().map(node -> node.id).toList());
      Collections.shuffle(nodeIds, random);
      cluster.placement =
          new Placement(
              cluster.placement.version() + 1,
              nodeIds.subList(0, 2 + random.nextInt(nodeIds.size() - 2)),
              false);
      for (ModelNode node : cluster.nodes) {
        if (node.isUp() && random.nextInt(4) > 0) {
          node.raft.setPlacement(cluster.placement);
          node.process();
        }
      }
    }

    void checkConvergence() {
      cluster.heal();
      for (ModelNode node : cluster.nodes) {
        node.canServe = true;
        node.diskHealthy = true;
        node.outOfSpace = false;
        if (!node.isUp()) {
          cluster.restart(node);
        }
        node.raft.setPlacement(cluster.placement);
        node.process();
      }
      cluster.runTicks(120);
      ModelNode leader = cluster.findLeader();
      assertThat(leader).as("leader").isNotNull();
      // Former members keep asking for pre-votes until they are deleted.
      cluster.nodes.stream()
          .filter(node -> !cluster.placement.voters().contains(node.id))
          .forEach(ModelNode::crash);
      long index = cluster.propose(leader);
      int confirmedReadCount = cluster.confirmedReadCount;
      cluster.requestRead(leader);
      cluster.runTicks(6);

      assertThat(cluster.confirmedReadCount).isGreaterThan(confirmedReadCount);
      assertThat(leader.raft.getCommittedConfiguration().voters())
          .containsExactlyInAnyOrderElementsOf(cluster.placement.voters());
      for (int voterId : cluster.placement.voters()) {
        ModelNode voter = cluster.getNode(voterId);
        assertThat(voter.raft.getAppliedIndex()).as("applied on %d", voterId).isEqualTo(index);
        assertThat(voter.isIdle()).as("node %d is idle", voterId).isTrue();
      }
    }
  }
}
