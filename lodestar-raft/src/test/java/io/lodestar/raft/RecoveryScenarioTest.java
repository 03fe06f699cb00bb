package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery after replicas have lost their logs, or nodes were declared lost. */
class RecoveryScenarioTest extends RaftScenario {

  @Test
  void wipedReplicaDoesNotElectStaleOne() {
    long index = commitWithoutThirdThenWipeSecond();
    cluster.runTicks(100);

    assertThat(cluster.findLeader()).isNull();
    assertThat(second.raft.listAwaitedNodes()).containsExactly(first.id);
    cluster.restart(first);
    cluster.runTicks(30);
    assertThat(third.raft.getAppliedIndex()).isGreaterThan(index);
    assertThat(second.raft.isRecovering()).isFalse();
  }

  @Test
  void replicaIsRecoveringUntilItsClearedMarkIsDurable() {
    cluster.placement = new Placement(1, cluster.placement.voters(), false);
    second.crash();
    second.image = MemoryLog.Image.EMPTY;
    cluster.restart(second);
    second.syncsClearedMark = false;
    cluster.runTicks(30);

    assertThat(second.log.getHardState().recovering()).isFalse();
    assertThat(second.log.getDurableImage().hardState().dataLost()).isTrue();
    assertThat(second.raft.isRecovering()).isTrue();
    assertThat(first.raft.canTransferLeadership(second.id)).isFalse();
    second.syncsClearedMark = true;
    cluster.runTicks(2);
    assertThat(second.raft.isRecovering()).isFalse();
    assertThat(first.raft.canTransferLeadership(second.id)).isTrue();
  }

  @Test
  void survivorsWithoutLogStartOneOnlyOnRequest() {
    restartEmptyAfterLoss().forEach(node -> node.raft.clearKnownDataLoss());
    cluster.runTicks(50);
    assertThat(cluster.findLeader()).isNull();

    second.raft.startNewLog(cluster.placement.version());
    cluster.runTicks(50);

    assertThat(cluster.findLeader()).isSameAs(second);
    assertThat(second.raft.getTerm()).isGreaterThan(1000);
    assertThat(third.raft.getCommittedConfiguration().voters()).containsExactly(2, 3);
    assertThat(third.raft.getCommittedConfiguration().epoch()).isGreaterThan(1000);
  }

  @Test
  void repeatedRequestKeepsTheNewLog() {
    restartEmptyAfterLoss();
    second.raft.startNewLog(cluster.placement.version());
    cluster.runTicks(50);
    long index = cluster.propose(second);
    cluster.runTicks(4);

    second.raft.startNewLog(cluster.placement.version());

    assertThat(second.raft.getAppliedIndex()).isEqualTo(index);
  }

  @Test
  void requestForAnotherPlacementStartsNoLog() {
    restartEmptyAfterLoss();

    third.raft.startNewLog(cluster.placement.version() + 1);
    cluster.runTicks(50);

    assertThat(cluster.findLeader()).isNull();
  }

  @Test
  void wipedLeaderWaitsForLearnerThatItMayHavePromoted() {
    ModelNode learner = cluster.getNode(4);
    learner.canLead = false;
    third.crash();
    setPlacement(new Placement(2, List.of(1, 2, 4), false));
    cluster.runTicks(40);
    cluster.isolate(second.id);
    learner.canLead = true;
    cluster.runTicks(3);
    long index = cluster.propose(first);
    cluster.runTicks(2);
    assertThat(first.raft.getCommitIndex()).isEqualTo(index);
    assertThat(second.raft.getLatestConfiguration().learners()).containsExactly(learner.id);

    first.crash();
    first.image = MemoryLog.Image.EMPTY;
    cluster.heal();
    cluster.isolate(learner.id);
    cluster.restart(first);
    cluster.runTicks(50);

    assertThat(cluster.findLeader()).isNull();
    assertThat(first.raft.listAwaitedNodes()).containsExactly(learner.id);
  }

  @Test
  void declaringNodeLostStartsNewEpoch() {
    cluster.isolate(third.id);
    first.crash();
    second.crash();
    second.image = MemoryLog.Image.EMPTY;
    cluster.heal();
    cluster.restart(second);
    second.setLostNodes(Set.of(first.id));
    cluster.runTicks(30);
    assertThat(cluster.findLeader()).as("leader before all survivors are told").isNull();

    third.setLostNodes(Set.of(first.id));
    cluster.runTicks(30);

    Configuration configuration = cluster.findLeader().raft.getCommittedConfiguration();
    assertThat(configuration.voters()).containsExactly(second.id, third.id);
    assertThat(configuration.epoch()).isEqualTo(1);
  }

  @Test
  void twoWipedReplicasWaitUntilOneIsDeclaredLost() {
    cluster.placement = new Placement(1, cluster.placement.voters(), false);
    commitWithoutThirdThenWipeSecond();
    first.image = MemoryLog.Image.EMPTY;
    cluster.restart(first);
    cluster.runTicks(100);

    assertThat(cluster.findLeader()).isNull();
    assertThat(second.raft.listAwaitedNodes()).containsExactly(first.id, second.id);
    cluster.allowLossOfCommittedEntries();
    first.crash();
    second.setLostNodes(Set.of(first.id));
    third.setLostNodes(Set.of(first.id));
    cluster.runTicks(30);
    assertThat(cluster.findLeader().raft.getCommittedConfiguration().epoch()).isEqualTo(1);
  }

  @Test
  void soleSurvivorContinuesAfterBothOthersAreLost() {
    first.crash();
    second.crash();
    third.setLostNodes(Set.of(first.id, second.id));
    cluster.runTicks(30);

    assertThat(cluster.findLeader()).isSameAs(third);
    assertThat(third.raft.getCommittedConfiguration().voters()).containsExactly(third.id);
  }

  @Test
  void tailThatSoleSurvivorCommitsIsIntactOnlyInTheNewEpoch() {
    cluster.isolate(first.id);
    long intactIndex = first.raft.getCommitIndex();
    long tailIndex = cluster.propose(first);
    second.crash();
    third.crash();
    first.setLostNodes(Set.of(second.id, third.id));
    for (int tick = 0; tick < 100 && first.raft.getCommitIndex() < tailIndex; tick++) {
      cluster.runTicks(1);
    }

    assertThat(first.raft.getCommitIndex()).isGreaterThanOrEqualTo(tailIndex);
    assertThat(first.raft.getIntactCommitIndex()).isEqualTo(intactIndex);
    first.crash();
    cluster.restart(first);
    assertThat(first.raft.getIntactCommitIndex()).isLessThanOrEqualTo(intactIndex);
    cluster.runTicks(50);
    assertThat(first.raft.getIntactCommitIndex()).isGreaterThan(tailIndex);
  }

  @Test
  void noEntryIsIntactIfDepartedMembersReduceTheQuorum() {
    cluster.isolate(third.id);
    setPlacement(new Placement(2, List.of(3, 4), false));
    third.setLostNodes(Set.of(4));
    assertThat(third.raft.getIntactCommitIndex()).isPositive();

    third.raft.setSurvivors(List.of(third.id));

    assertThat(third.raft.getIntactCommitIndex()).isZero();
  }

  @Test
  void survivorOfOutdatedConfigurationDoesNotLeadAlone() {
    ModelNode fourth = cluster.getNode(4);
    cluster.isolate(third.id);
    setPlacement(new Placement(2, List.of(1, 2, 3, 4), false));
    // The new member must hear from the third once, which learns nothing from that.
    cluster.setBlocked(third.id, fourth.id, false);
    cluster.setBlocked(fourth.id, third.id, false);
    cluster.runTicks(30);
    long index = cluster.propose(first);
    cluster.runTicks(2);
    assertThat(third.raft.getLatestConfiguration().voters()).containsExactly(1, 2, 3);

    first.crash();
    second.crash();
    third.setLostNodes(Set.of(first.id, second.id));
    cluster.runTicks(30);
    assertThat(cluster.findLeader()).isNull();
    fourth.setLostNodes(Set.of(first.id, second.id));
    cluster.runTicks(30);

    assertThat(cluster.findLeader()).isSameAs(fourth);
    assertThat(third.raft.getAppliedIndex()).isGreaterThan(index);
  }

  /** The third node is cut off. It either stays a voter, or is removed without learning that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void learnerWithMostCompleteLogLeadsAfterLossOfMajority(boolean removesThird) {
    ModelNode learner = cluster.getNode(4);
    learner.canLead = false;
    cluster.isolate(third.id);
    cluster.setBlocked(third.id, learner.id, false);
    cluster.setBlocked(learner.id, third.id, false);
    setPlacement(new Placement(2, removesThird ? List.of(1, 2, 4) : List.of(1, 2, 3, 4), false));
    cluster.runTicks(40);
    long index = cluster.propose(first);
    cluster.runTicks(4);
    assertThat(learner.raft.getAppliedIndex()).isEqualTo(index);
    assertThat(learner.raft.getLatestConfiguration().learners()).containsExactly(learner.id);

    first.crash();
    second.crash();
    learner.canLead = true;
    third.setLostNodes(Set.of(first.id, second.id));
    learner.setLostNodes(Set.of(first.id, second.id));
    cluster.runTicks(40);

    assertThat(cluster.findLeader()).isSameAs(learner);
    assertThat(third.raft.isLeader()).isFalse();
  }

  /** The learner's move is cancelled, so neither the third's log nor the voters name it. */
  @Test
  void survivorAsksLeavingReplicaBeforeItLeadsAlone() {
    ModelNode learner = cluster.getNode(4);
    learner.canLead = false;
    cluster.isolate(third.id);
    setPlacement(new Placement(2, List.of(1, 2, 4), List.of(3), false));
    cluster.runTicks(40);
    long index = cluster.propose(first);
    cluster.runTicks(4);
    assertThat(learner.raft.getAppliedIndex()).isEqualTo(index);
    first.crash();
    second.crash();
    setPlacement(new Placement(3, List.of(1, 2, 3), List.of(4), false));

    third.setLostNodes(Set.of(first.id, second.id));
    cluster.runTicks(40);
    assertThat(third.raft.isLeader()).isFalse();

    learner.canLead = true;
    learner.setLostNodes(Set.of(first.id, second.id));
    cluster.heal();
    cluster.runTicks(60);
    assertThat(third.raft.getAppliedIndex()).isGreaterThan(index);
  }

  /** The fourth has only the leader's snapshot, which is older than the entry that adds it. */
  @Test
  void newReplicaDiscardsSnapshotThatIsAheadOfTheSurvivor() {
    ModelNode fourth = cluster.getNode(4);
    cluster.isolate(third.id);
    for (int i = 0; i < 5; i++) {
      cluster.propose(first);
    }
    cluster.runTicks(4);
    first.compactLog();
    first.crash();
    second.crash();
    fourth.crash();
    fourth.image = new MemoryLog.Image(HardState.INITIAL, first.log.getStart(), List.of());
    cluster.heal();
    cluster.restart(fourth);
    setPlacement(new Placement(2, List.of(2, 3, 4), List.of(1), false));
    assertThat(fourth.log.getLastIndex()).isGreaterThan(third.log.getLastIndex());
    cluster.allowLossOfCommittedEntries();

    third.setLostNodes(Set.of(first.id, second.id));
    fourth.setLostNodes(Set.of(first.id, second.id));
    cluster.runTicks(60);
    long index = 0;
    for (int i = 0; i < 10; i++) {
      index = cluster.propose(third);
    }
    cluster.runTicks(10);

    assertThat(fourth.raft.getAppliedIndex()).isEqualTo(index);
    assertThat(fourth.raft.getLatestConfiguration()).isEqualTo(third.raft.getLatestConfiguration());
  }

  /** The fourth was cut off for as long as it was a learner, so it has not even a tombstone. */
  @Test
  void survivorDoesNotWaitForLearnerThatNeverOpenedItsReplica() {
    first.crash();
    second.crash();
    third.crash();
    cluster.getNode(4).crash();
    var configuration = new Configuration(0, 0, List.of(1, 2, 3), List.of(4), 2, 0, 0);
    third.image =
        new MemoryLog.Image(
            third.image.hardState(), LogStart.createInitial(configuration), List.of());
    cluster.placement = new Placement(3, List.of(1, 2, 3), false);
    cluster.allowLossOfCommittedEntries();
    cluster.restart(third);

    third.setLostNodes(Set.of(first.id, second.id));
    third.raft.setSurvivors(List.of(third.id));
    cluster.runTicks(60);

    assertThat(cluster.findLeader()).isSameAs(third);
  }

  /** Loses the first node, and restarts the second and third with no log. */
  @CanIgnoreReturnValue
  private List<ModelNode> restartEmptyAfterLoss() {
    cluster.allowLossOfCommittedEntries();
    cluster.nodes.forEach(ModelNode::crash);
    cluster.placement = new Placement(1, cluster.placement.voters(), false);
    List<ModelNode> survivors = List.of(second, third);
    for (ModelNode node : survivors) {
      node.image = MemoryLog.Image.EMPTY;
      cluster.restart(node);
      node.setLostNodes(Set.of(first.id));
      node.raft.setSurvivors(List.of(second.id, third.id));
    }
    return survivors;
  }

  private long commitWithoutThirdThenWipeSecond() {
    cluster.isolate(third.id);
    long index = cluster.propose(first);
    cluster.runTicks(2);
    assertThat(first.raft.getCommitIndex()).isEqualTo(index);
    first.crash();
    second.crash();
    second.image = MemoryLog.Image.EMPTY;
    cluster.heal();
    cluster.restart(second);
    return index;
  }
}
