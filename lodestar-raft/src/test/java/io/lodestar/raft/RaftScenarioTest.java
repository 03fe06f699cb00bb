package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections, commitment, handovers and membership changes. */
class RaftScenarioTest extends RaftScenario {
  @Test
  void preferredNodeLeadsNewGroup() {
    assertThat(cluster.findLeader()).isSameAs(first);
    assertThat(first.raft.getTerm()).isEqualTo(1);
  }

  @Test
  void leaderDoesNotCommitPastItsOwnSync() {
    long index = cluster.propose(first);
    for (int step = 0; step < 50; step++) {
      cluster.nodes.forEach(ModelNode::flush);
      second.advanceSync();
      third.advanceSync();
      cluster.deliverRandomPacket();
    }

    assertThat(second.log.getDurableImage().entries()).hasSize((int) index);
    assertThat(first.raft.getCommitIndex()).isLessThan(index);
    cluster.runTicks(2);
    assertThat(first.raft.getCommitIndex()).isEqualTo(index);
  }

  @Test
  void electionTakesOneTermAlthoughEachSyncOutlastsEveryTimeout() {
    first.crash();

    for (int step = 0; step < 8; step++) {
      cluster.runTicks(200, /* advancesSyncs= */ false);
      second.advanceSync();
      third.advanceSync();
    }

    assertThat(cluster.findLeader()).isIn(second, third);
    assertThat(second.raft.getTerm()).isEqualTo(2);
  }

  @Test
  void isolatedFollowerDoesNotDisturbLeader() {
    cluster.isolate(third.id);
    cluster.runTicks(100);
    cluster.heal();
    cluster.runTicks(10);

    assertThat(third.raft.getLeaderId()).isEqualTo(first.id);
    assertThat(third.raft.getTerm()).isEqualTo(1);
  }

  @Test
  void isolatedLeaderConfirmsNoReadAndStepsDown() {
    cluster.isolate(first.id);
    cluster.requestRead(first);
    cluster.runTicks(10);

    assertThat(cluster.confirmedReadCount).isZero();
    assertThat(first.raft.isLeader()).isFalse();
    assertThat(cluster.findLeader().raft.getTerm()).isEqualTo(2);
  }

  @Test
  void groupMovesToReplicaThatKnowsNoMember() {
    ModelNode fourth = cluster.getNode(4);
    fourth.crash();
    fourth.image = MemoryLog.Image.EMPTY;
    cluster.placement = new Placement(2, List.of(4), false);
    cluster.restart(fourth);
    setPlacement(cluster.placement);
    cluster.runTicks(60);

    assertThat(cluster.findLeader()).isSameAs(fourth);
    assertThat(fourth.raft.getCommittedConfiguration().voters()).containsExactly(4);
  }

  @Test
  void deadVoterIsReplacedThroughLearner() {
    third.crash();
    first.compactLog();
    cluster.getNode(4).canLead = false;
    first.raft.setPlacement(new Placement(2, List.of(1, 2, 4), false));
    cluster.runTicks(40);

    assertThat(first.raft.getCommittedConfiguration().voters()).containsExactly(1, 2);
    assertThat(first.raft.getCommittedConfiguration().learners()).containsExactly(4);
    cluster.getNode(4).canLead = true;
    cluster.runTicks(5);
    assertThat(first.raft.getCommittedConfiguration().voters()).containsExactly(1, 2, 4);
  }

  @Test
  void proposalsOfAbortedHandoverAreCommitted() {
    assertThat(first.raft.transferLeadership(second.id)).isTrue();
    second.crash();
    long index = cluster.propose(first);
    cluster.runTicks(4);

    assertThat(cluster.findLeader()).isSameAs(first);
    assertThat(first.raft.getCommitIndex()).isEqualTo(index);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "2, true", "3, true"})
  void replicaThatStillReplaysItsLogDoesNotDelayFailover(int replayingId, boolean hasLongerLog) {
    ModelNode replaying = cluster.getNode(replayingId);
    ModelNode current = replaying.equals(second) ? third : second;
    replaying.applies = false;
    for (int entry = 0; entry < 200; entry++) {
      cluster.propose(first);
    }
    cluster.runTicks(20);
    if (hasLongerLog) {
      cluster.isolate(current.id);
      cluster.propose(first);
      cluster.runTicks(2);
    }
    first.crash();
    cluster.heal();
    cluster.runTicks(20);

    assertThat(current.raft.isServing()).isTrue();
  }

  @Test
  void followerThatIsCatchingUpGetsNoLeadership() {
    cluster.isolate(third.id);
    for (int entry = 0; entry < 1000; entry++) {
      cluster.propose(first);
    }
    cluster.runTicks(100);
    long commitIndex = first.raft.getCommitIndex();
    assertThat(commitIndex).isGreaterThan(1000);
    cluster.heal();

    while (third.raft.getAppliedIndex() < commitIndex / 2) {
      cluster.nodes.forEach(cluster::exchangeHeartbeats);
      cluster.nodes.forEach(ModelNode::tick);
      cluster.nodes.forEach(ModelNode::flush);
      cluster.nodes.forEach(ModelNode::advanceSync);
      for (int packet = 0; packet < 20; packet++) {
        cluster.deliverRandomPacket();
      }
    }

    assertThat(first.raft.canTransferLeadership(third.id)).isFalse();
    cluster.runTicks(100);
    assertThat(first.raft.canTransferLeadership(third.id)).isTrue();
  }

  @Test
  void followerOutOfSpaceAppendsNothingButLearnsOfCommits() {
    long storedIndex = cluster.propose(first);
    first.flush();
    while (third.log.getLastIndex() < storedIndex) {
      cluster.deliverRandomPacket();
    }
    third.outOfSpace = true;
    long droppedIndex = cluster.propose(first);
    cluster.runTicks(20);

    assertThat(first.raft.getCommitIndex()).isEqualTo(droppedIndex);
    assertThat(third.log.getLastIndex()).isEqualTo(storedIndex);
    assertThat(third.raft.getCommitIndex()).isEqualTo(storedIndex);
    third.outOfSpace = false;
    cluster.runTicks(20);
    assertThat(third.raft.getCommitIndex()).isEqualTo(droppedIndex);
  }

  /** Unsynced entries count against the reserve, so it can be short for a moment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersOutOfSpaceLetNewLeaderCommitOlderEntries(boolean isReserveShortAtFirst) {
    second.hasReserve = !isReserveShortAtFirst;
    second.outOfSpace = true;
    third.outOfSpace = true;
    long index = cluster.propose(first);
    cluster.runTicks(5);
    assertThat(first.raft.getCommitIndex()).isLessThan(index);

    first.crash();
    third.crash();
    cluster.restart(first);
    cluster.runTicks(100);
    if (isReserveShortAtFirst) {
      assertThat(first.raft.getCommitIndex()).isLessThan(index);
      second.hasReserve = true;
      cluster.runTicks(20);
    }

    assertThat(first.raft.getCommitIndex()).isGreaterThan(index);
  }

  @Test
  void unreadyLeaderHandsOver() {
    first.canServe = false;
    second.canServe = false;
    first.process();
    cluster.runTicks(10);

    assertThat(cluster.findLeader()).isSameAs(third);
  }

  @Test
  void outdatedReadinessIsCorrectedInAnIdleGroup() {
    cluster.runTicks(20);
    long index = first.raft.getCommitIndex();
    first.raft.receive(
        2, new Message.AppendAccepted(first.raft.getTerm(), index, index, index, Readiness.NONE));
    first.process();
    assertThat(first.raft.listServableVoters()).containsExactly(1, 3);

    cluster.runTicks(20);
    assertThat(first.raft.listServableVoters()).containsExactly(1, 2, 3);
  }

  @Test
  void missingVoterIsReplacedFromTheLogAlone() {
    ModelNode fourth = cluster.getNode(4);
    fourth.canServe = false;
    third.crash();
    first.compactLog();
    setPlacement(new Placement(2, List.of(1, 2, 4), false));
    cluster.runTicks(40);
    assertThat(first.raft.getCommittedConfiguration().voters()).containsExactly(1, 2, 4);
    assertThat(first.raft.listServableVoters()).containsExactly(1, 2);

    second.crash();
    long index = cluster.propose(first);
    cluster.runTicks(4);
    assertThat(first.raft.getCommitIndex()).isEqualTo(index);

    // Only the fourth can win, and the second needs its entry before it can take over.
    first.crash();
    cluster.restart(second);
    cluster.runTicks(40);
    assertThat(cluster.findLeader()).isSameAs(second);
    assertThat(second.raft.getAppliedIndex()).isGreaterThan(index);
  }

  @Test
  void liveVoterStaysUntilItsReplacementCanServe() {
    ModelNode fourth = cluster.getNode(4);
    fourth.canServe = false;
    setPlacement(new Placement(2, List.of(1, 2, 4), false));
    cluster.runTicks(200);
    assertThat(first.raft.getCommittedConfiguration().voters()).containsExactly(1, 2, 3);

    fourth.canServe = true;
    cluster.runTicks(10);
    assertThat(first.raft.getCommittedConfiguration().voters()).containsExactly(1, 2, 4);
  }

  @Test
  void onlyVoterThatCanServeHasTimeToRestartBeforeItsRemoval() {
    cluster.nodes.forEach(node -> node.canServe = node.id == first.id);
    setPlacement(new Placement(2, List.of(2, 3, 4), false));
    cluster.runTicks(20);
    first.crash();
    cluster.runTicks(80);
    cluster.restart(first);
    cluster.runTicks(20);
    assertThat(cluster.findLeader()).isSameAs(first);

    first.crash();
    cluster.runTicks(180);
    assertThat(second.raft.getCommittedConfiguration().voters()).containsExactly(2, 3, 4);
  }

  @Test
  void followerWithSlowDiskTakesOverOnlyFromLeaderThatCannotServe() {
    cluster.nodes.forEach(node -> node.diskHealthy = false);
    third.canServe = false;
    cluster.runTicks(2);
    first.process();
    cluster.runTicks(20);
    assertThat(cluster.findLeader()).isSameAs(first);

    first.canServe = false;
    cluster.runTicks(10);
    assertThat(cluster.findLeader()).isSameAs(second);
  }
}
