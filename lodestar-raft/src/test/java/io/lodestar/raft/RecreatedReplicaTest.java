package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group moves from nodes 1 to 3 to nodes 4 to 6 while node 3 is down, and starts to return. */
class RecreatedReplicaTest {
  private final ModelCluster cluster = new ModelCluster(1, 6, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerVotersDoNotElectTheOneThatMissedTheMove(boolean restoresBackup) {
    cluster.runTicks(4);
    var original = new Placement(1, List.of(1, 2, 3), false);
    MemoryLog.Image backup = cluster.getNode(1).log.getDurableImage().markRecovering(false);
    cluster.getNode(3).crash();
    cluster.placement = new Placement(2, List.of(4, 5, 6), original.voters(), false);
    cluster.nodes.stream()
        .filter(ModelNode::isUp)
        .forEach(
            node -> {
              node.raft.setPlacement(cluster.placement);
              node.process();
            });
    cluster.runTicks(120);
    assertThat(cluster.findLeader().raft.getCommittedConfiguration().voters())
        .containsExactlyInAnyOrder(4, 5, 6);
    long index = cluster.propose(cluster.findLeader());
    cluster.runTicks(4);
    cluster.nodes.stream().filter(ModelNode::isUp).forEach(ModelNode::crash);

    var returning = new Placement(3, List.of(1, 2, 6), List.of(4, 5), false);
    var empty =
        new MemoryLog.Image(
            new HardState(0, HardState.NO_VOTE, true, false, false, 0),
            MemoryLog.Image.EMPTY.start(),
            List.of());
    cluster.getNode(1).image = restoresBackup ? backup : empty;
    cluster.getNode(2).image = empty;
    restartNode(1, restoresBackup ? original : returning);
    restartNode(2, returning);
    restartNode(3, original);
    cluster.runTicks(100);
    assertThat(cluster.findLeader()).isNull();

    cluster.getNode(1).raft.setPlacement(returning);
    List.of(4, 5, 6).forEach(nodeId -> restartNode(nodeId, returning));
    cluster.runTicks(200);
    assertThat(cluster.findLeader().raft.getCommittedConfiguration().voters())
        .containsExactlyInAnyOrder(1, 2, 6);
    assertThat(cluster.getNode(1).raft.getAppliedIndex()).isGreaterThan(index);
  }

  private void restartNode(int nodeId, Placement placement) {
    cluster.placement = placement;
    cluster.restart(cluster.getNode(nodeId));
  }
}
