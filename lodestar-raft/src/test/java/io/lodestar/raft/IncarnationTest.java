package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node runs on a copy of its disk, and then on the original, which its machine still proves. */
class IncarnationTest extends RaftScenario {
  @Test
  void originalDoesNotElectPeerThatMissedTheEntriesOfItsCopy() {
    MemoryLog.Image original = runOnCopy(second);
    long index = commitWithoutThird();

    returnToOriginal(second, original);
    cluster.restart(third);
    cluster.runTicks(60);

    assertThat(cluster.findLeader()).isNull();
    assertThat(second.raft.getDiskState(false)).isEqualTo(DiskState.DATA_LOST);
    cluster.restart(first);
    cluster.runTicks(60);
    assertThat(second.raft.getAppliedIndex()).isGreaterThan(index);
  }

  @Test
  void rebootedOriginalCountsAsLost() {
    MemoryLog.Image original = runOnCopy(second);
    commitWithoutThird();

    returnToOriginal(second, original.markRecovering(false));
    cluster.restart(third);
    cluster.runTicks(20);

    assertThat(second.raft.getDiskState(false)).isEqualTo(DiskState.DATA_LOST);
  }

  @Test
  void twoOriginalsWaitForThePeerThatKnowsTheirCopies() {
    MemoryLog.Image firstOriginal = runOnCopy(first);
    MemoryLog.Image secondOriginal = runOnCopy(second);
    commitWithoutThird();
    second.crash();

    cluster.restart(third);
    returnToOriginal(first, firstOriginal);
    returnToOriginal(second, secondOriginal);
    cluster.runTicks(60);

    assertThat(cluster.findLeader()).isNull();
  }

  @Test
  void memberThatJoinedLaterRejectsTheOriginal() {
    MemoryLog.Image original = runOnCopy(second);
    ModelNode fourth = cluster.getNode(4);
    fourth.crash();
    fourth.image = MemoryLog.Image.EMPTY;
    setPlacement(new Placement(2, List.of(1, 2, 4), false));
    cluster.restart(fourth);
    cluster.runTicks(60);
    first.crash();
    third.crash();

    returnToOriginal(second, original);
    cluster.runTicks(60);

    assertThat(second.raft.getDiskState(false)).isEqualTo(DiskState.DATA_LOST);
  }

  @Test
  void restartedMajorityServesWithoutTheThird() {
    runOnCopy(second);
    cluster.nodes.forEach(ModelNode::crash);

    cluster.restart(first);
    cluster.restart(second);
    cluster.runTicks(12);

    assertThat(cluster.findLeader()).isNotNull();
  }

  @Test
  void onlyRebootedMajorityAwaitsHistory() {
    runOnCopy(second);
    assertThat(cluster.nodes).noneMatch(node -> node.raft.awaitsHistory());

    for (ModelNode node : List.of(first, second)) {
      node.crash();
      node.image = node.image.markRecovering(false);
    }
    List.of(first, second).forEach(cluster::restart);
    cluster.runTicks(30);
    cluster.findLeader().raft.transferLeadership(third.id);
    cluster.runTicks(30);

    assertThat(cluster.findLeader()).isSameAs(third);
    assertThat(third.raft.awaitsHistory()).isTrue();
  }

  /** Returns the original. */
  @CanIgnoreReturnValue
  private MemoryLog.Image runOnCopy(ModelNode node) {
    node.crash();
    MemoryLog.Image original = node.image;
    node.image = original.markRecovering(false);
    cluster.restart(node);
    cluster.runTicks(30);
    assertThat(node.raft.isRecovering()).isFalse();
    return original;
  }

  /** Leaves only the second node running. */
  @CanIgnoreReturnValue
  private long commitWithoutThird() {
    third.crash();
    cluster.runTicks(30);
    long index = cluster.propose(cluster.findLeader());
    cluster.runTicks(4);
    assertThat(cluster.getCommitIndex()).isEqualTo(index);
    first.crash();
    return index;
  }

  private void returnToOriginal(ModelNode node, MemoryLog.Image original) {
    if (node.isUp()) {
      node.crash();
    }
    node.image = original;
    cluster.restart(node);
  }
}
