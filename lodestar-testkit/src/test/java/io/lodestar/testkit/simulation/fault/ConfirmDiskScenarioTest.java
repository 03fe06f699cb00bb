package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.DiskRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node is down, and another cannot prove its disk. */
class ConfirmDiskScenarioTest {
  enum BadDisk {
    OLD,
    EMPTY,
    DAMAGED
  }

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode dead = scenario.awaitLeader();
  private final SimulatedNode rebooted = scenario.listFollowers().getFirst();
  private final SimulatedNode other = scenario.listFollowers().getLast();
  private final ClientContext context = getContext(scenario.workload.getAdminClient());

  @Test
  void confirmedDiskServesWriteThatNoOtherSurvivorHas() {
    scenario.cluster.partitionFromNodes(other);
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    dead.kill();
    reboot(rebooted);
    scenario.network.resetConnections(other.getHostName(), 1);
    scenario.network.heal();
    reboot(rebooted);
    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    assertThat(fetchWarnings())
        .containsSubsequence("no reachable leader", "confirm-disk " + rebooted.getId(), "--lost")
        .doesNotContain("confirm-disk " + other.getId());

    assertThat(confirmDisk(other)).isFalse();
    assertThat(confirmDisk(rebooted)).isTrue();
    rebooted.kill();
    rebooted.start();

    assertThat(scenario.readStock(scenario.client)).isEqualTo(5);
    scenario.measureWrite();
    scenario.cluster.pollUntil("the controller serves", () -> fetchWarnings().isEmpty());
    assertThat(rebooted.listBuckets()).allMatch(bucket -> bucket.getEpoch().number() == 0);
    scenario.verify();
  }

  @Test
  void leaderWhoseOnlyFollowerIsUnprovenStepsDownSoThatTheStatusWarns() {
    for (Bucket bucket : other.listBuckets()) {
      makeOtherNodeLead(bucket.getGroupId());
    }
    makeOtherNodeLead(GroupIds.CONTROLLER);
    dead.kill();

    reboot(rebooted);

    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    assertThat(fetchWarnings()).contains("confirm-disk " + rebooted.getId());
  }

  @Test
  void confirmationDoesNotCoverLaterStart() {
    dead.kill();
    reboot(rebooted);
    DiskRpcs.NodeStart start =
        scenario.await(
            context.call(DiskRpcs.GET_NODE_START, new DiskRpcs.NodeReference(rebooted.getId())));
    assertThat(confirmDisk(rebooted)).isTrue();
    scenario.measureWrite();

    reboot(rebooted);

    assertThatThrownBy(() -> scenario.await(context.call(DiskRpcs.CONFIRM_DISK, start)))
        .hasMessageContaining("has restarted");
    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void badDiskIsRefusedAlsoAfterFurtherReboots(BadDisk kind) throws IOException {
    MemoryDisk backup = rebooted.getDisk().copy();
    dead.kill();
    scenario.measureWrite();
    rebooted.kill();
    switch (kind) {
      case OLD -> {
        rebooted.replaceDisk(backup);
        rebooted.start();
        scenario.runMillis(1000);
      }
      case EMPTY -> rebooted.replaceDisk(new MemoryDisk());
      case DAMAGED ->
          rebooted.getDisk().flipBit(Path.of("/data/shard-0/wal/0000000001.wal"), 8 * 2000);
    }

    for (int rebootCount = 0; rebootCount < 2; rebootCount++) {
      reboot(rebooted);
      assertThatThrownBy(() -> confirmDisk(rebooted)).hasMessageContaining("old, empty or damaged");
    }

    assertThat(fetchWarnings()).contains("--lost").doesNotContain("confirm-disk");
    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    scenario.verify();
  }

  private void makeOtherNodeLead(long groupId) {
    scenario.cluster.pollUntil(
        other + " leads",
        () -> {
          scenario
              .cluster
              .findLeader(groupId)
              .flatMap(leader -> leader.findReplica(groupId))
              .ifPresent(replica -> replica.transferLeadership(other.getId()));
          return other.findReplica(groupId).orElseThrow().isLeader();
        });
  }

  private void reboot(SimulatedNode node) {
    node.cutPower(false);
    node.start();
    scenario.runMillis(4000);
  }

  private boolean confirmDisk(SimulatedNode node) {
    return scenario.await(
        scenario.workload.getAdminClient().getAdmin().confirmDiskAsync(node.getId()));
  }

  private String fetchWarnings() {
    return String.join(
        "\n",
        scenario.await(context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE)).warnings());
  }
}
