package io.lodestar.raft;

/** A group of three voters that has elected its first leader, and one more node. */
abstract class RaftScenario {
  final ModelCluster cluster = new ModelCluster(1, 4, 3);
  final ModelNode first = cluster.getNode(1);
  final ModelNode second = cluster.getNode(2);
  final ModelNode third = cluster.getNode(3);

  RaftScenario() {
    cluster.runTicks(4);
  }

  void setPlacement(Placement placement) {
    cluster.placement = placement;
    for (ModelNode node : cluster.nodes) {
      if (node.isUp()) {
        node.raft.setPlacement(placement);
        node.process();
      }
    }
  }
}
