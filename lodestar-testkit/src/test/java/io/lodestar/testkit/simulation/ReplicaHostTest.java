package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.raft.ReadListener;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.HostCluster.ListMachine;
import io.lodestar.testkit.simulation.HostCluster.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The behavior and cost of a replica host. All durations are simulated. */
class ReplicaHostTest {
  private static final int GROUP_COUNT = 30;

  private final HostCluster cluster = new HostCluster(1, 3, GROUP_COUNT, 4 << 20);
  private final Simulation simulation = cluster.simulation;
  private final Server first = cluster.servers.get(0);
  private final Server second = cluster.servers.get(1);
  private final Server third = cluster.servers.get(2);

  ReplicaHostTest() throws IOException {
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void newGroupsAreLedByTheirPreferredNodes() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      assertThat(cluster.findLeader(group).replica.getLeaderId()).isEqualTo(1 + group % 3);
      assertThat(cluster.findLeader(group).replica.getTerm()).isEqualTo(1);
    }
  }

  @Test
  void idleGroupsSendOnlyHeartbeats() {
    long frameCount = simulation.getNetwork().getFrameCount();
    simulation.runFor(Duration.ofSeconds(10));

    // Six links, five heartbeats a second, and their replies.
    assertThat(simulation.getNetwork().getFrameCount() - frameCount).isEqualTo(6 * 5 * 10 * 2);
  }

  @Test
  void frameRateIsBoundedUnderLoad() {
    long frameCount = simulation.getNetwork().getFrameCount();
    for (int i = 0; i < 20_000; i++) {
      cluster.propose(cluster.findLeader(i % GROUP_COUNT));
      simulation.runFor(Duration.ofNanos(10_000));
    }
    simulation.runFor(Duration.ofMillis(10));

    assertThat(cluster.acknowledgedCommands.stream().mapToInt(List::size).sum()).isEqualTo(20_000);
    assertThat(simulation.getNetwork().getFrameCount() - frameCount).isLessThan(6 * 230);
    assertThat(first.host.getBacklogBytes()).isZero();
  }

  @Test
  void killedLeaderIsReplacedAtOnceAndItsGroupsAreSpread() {
    first.process.kill();

    assertThat(cluster.measure(cluster::awaitLeaders)).isLessThan(Duration.ofMillis(20));
    assertThat(second.countLedGroups()).isBetween(11L, 19L);
  }

  @Test
  void silentLeaderIsReplacedAfterAboutOneSecond() {
    first.process.cutPower();

    assertThat(cluster.measure(cluster::awaitLeaders))
        .isBetween(Duration.ofMillis(750), Duration.ofMillis(1300));
  }

  @Test
  void pausedFollowerCausesNoElection() {
    second.process.pause();
    simulation.runFor(Duration.ofSeconds(5));
    second.process.resume();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(first.machines.getFirst().replica.isLeader()).isTrue();
    assertThat(second.machines.getFirst().replica.getTerm()).isEqualTo(1);
  }

  @Test
  void readDoesNotWaitForStalledDisks() {
    for (Server server : cluster.servers) {
      simulation.getNetwork().getHost(server.getHostName()).setIoLatency(Duration.ofSeconds(1));
    }
    ListMachine leader = cluster.findLeader(0);
    cluster.propose(leader);
    var outcome = new CompletableFuture<Boolean>();
    leader.replica.confirmLeadership(
        new ReadListener() {
          @Override
          public void onConfirmed(long readIndex) {
            outcome.complete(true);
          }

          @Override
          public void onRefused() {
            outcome.complete(false);
          }
        });

    assertThat(simulation.await("the read ends", Duration.ofMillis(1), outcome)).isTrue();
  }

  @Test
  void leaderWithStalledDiskHandsOverEveryGroup() {
    simulation.getNetwork().getHost(first.getHostName()).setIoLatency(Duration.ofMinutes(2));
    cluster.propose(cluster.findLeader(0));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(second.countLedGroups() + third.countLedGroups()).isEqualTo(GROUP_COUNT);
  }

  @Test
  void gracefulStopHandsOverAfterAnsweringProposals() {
    cluster.propose(cluster.findLeader(0));
    var done = new CompletableFuture<Boolean>();
    first.host.handOverLeadership(() -> done.complete(true));
    simulation.await("the handover ends", Duration.ofMillis(200), done);

    assertThat(second.countLedGroups() + third.countLedGroups()).isEqualTo(GROUP_COUNT);
    assertThat(cluster.acknowledgedCommands.getFirst().size()).isEqualTo(1);
  }

  @Test
  void restartedProcessFormsMajorityButRebootedMachineWaits() throws IOException {
    first.process.kill();
    second.process.kill();
    simulation.runFor(Duration.ofSeconds(3));
    second.start();
    cluster.awaitLeaders();

    second.cutPower();
    second.start();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(second.machines.getFirst().replica.listAwaitedNodes()).containsExactly(1);

    second.host.setLostNodes(Set.of(1));
    third.host.setLostNodes(Set.of(1));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.findLeader(0).replica.getCommittedConfiguration().epoch()).isEqualTo(1);
  }

  @Test
  void tombstoneAnswersRecoveringReplica() throws IOException {
    third.host.removeReplica(0);
    second.cutPower();
    second.start();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(third.host.listStoredGroups()).contains(0L);
    assertThat(second.machines.getFirst().replica.isRecovering()).isFalse();
  }

  @Test
  void snapshotLargerThanFrameIsStoredAndReachesWipedFollower() throws IOException {
    ListMachine leader = cluster.findLeader(0);
    cluster.propose(leader);
    simulation.runFor(Duration.ofSeconds(1));
    LongStream.range(0, 5_000_000).forEach(leader.commands::add);
    long[] expectedCommands = leader.commands.toLongArray();
    leader.compactLog();

    third.process.kill();
    third.disk = new MemoryDisk();
    for (int start = 0; start < 2; start++) {
      third.start();
      simulation.runUntil(
          "the follower has the snapshot",
          HostCluster.TIMEOUT,
          () -> !third.machines.getFirst().commands.isEmpty());
      assertThat(
              Arrays.mismatch(third.machines.getFirst().commands.toLongArray(), expectedCommands))
          .isEqualTo(-1);
      simulation.runFor(Duration.ofSeconds(1));
      cluster.servers.forEach(server -> server.process.kill());
    }
  }
}
