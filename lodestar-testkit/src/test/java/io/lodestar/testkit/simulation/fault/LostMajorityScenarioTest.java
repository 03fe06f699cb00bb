package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Field;
import io.lodestar.client.Row;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossPlan.BucketLoss;
import io.lodestar.core.admin.LossPlan.UncertainChange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both replicas that acknowledged a write lose it before it is tiered. */
class LostMajorityScenarioTest {
  private static final Write INCREMENT =
      Write.update(
          Row.of("shop", KEY.shop()).withValue("item", KEY.item()),
          Field.ofLong("stock").addValue(1L));

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode survivor = scenario.awaitLeader();
  private final List<SimulatedNode> majority = scenario.listFollowers();

  @BeforeEach
  void stopLoadAndTiering() {
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    scenario.runMillis(1000);
    scenario.makeLeader(survivor);
    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
  }

  /** The fault model lists these losses as undetectable. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupsThatEqualAPowerLossLoseOnlyLaterWrites(boolean confirmsDisk) {
    survivor.kill();
    scenario.measureWrite();
    long backupStock = scenario.readStock(scenario.client);
    List<MemoryDisk> backups = majority.stream().map(node -> node.getDisk().copy()).toList();
    scenario.measureWrite();
    for (SimulatedNode node : majority) {
      node.cutPower(/* keepsWitness= */ false);
      node.replaceDisk(backups.get(majority.indexOf(node)));
    }

    survivor.start();
    majority.getFirst().start();
    if (confirmsDisk) {
      scenario.runMillis(4000);
      scenario.await(
          scenario
              .workload
              .getAdminClient()
              .getAdmin()
              .confirmDiskAsync(majority.getFirst().getId()));
    } else {
      majority.getLast().start();
    }

    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(backupStock);
  }

  /** Without the later start, these disks are exactly those of a power loss before the write. */
  @Test
  void backupsFromBeforeAnUnprovenStartServeNoStaleRow() {
    List<MemoryDisk> backups = majority.stream().map(node -> node.getDisk().copy()).toList();
    for (SimulatedNode node : majority) {
      node.cutPower(/* keepsWitness= */ false);
      node.start();
      scenario.runMillis(5000);
    }
    survivor.kill();
    scenario.measureWrite();
    for (SimulatedNode node : majority) {
      node.cutPower(/* keepsWitness= */ false);
      node.replaceDisk(backups.get(majority.indexOf(node)));
    }

    scenario.cluster.getNodes().forEach(SimulatedNode::start);

    scenario.waitForStatusText("have run on other disks");
    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
  }

  @Test
  void planNamesTheOffsetFromWhichWritesAreLost() {
    survivor.kill();
    WriteRecord lostWrite = scenario.await(scenario.client.write(Scenario.addStock(1)));

    LossPlan plan = destroyMajorityAndPlan();

    BucketLoss bucket = findBucket(plan);
    assertThat(plan.losesControllerMajority()).isTrue();
    assertThat(bucket.action()).isEqualTo(LossPlan.Action.CONTINUE);
    assertThat(bucket.sourceNodeId()).isEqualTo(survivor.getId());
    assertThat(bucket.logEndOffset()).isEqualTo(lostWrite.offset());
    scenario.runMillis(10_000);
    assertThat(scenario.cluster.findLeader(scenario.groupId)).as("the leader by a plan").isEmpty();
    applyPlan(plan);
    var client = scenario.workload.addClient(SimulatedCluster.TIMEOUT);
    assertThat(scenario.await(client.write(Scenario.addStock(1))).offset())
        .isEqualTo(bucket.logEndOffset());
  }

  @Test
  void planListsTheWriteWhoseConditionFailedOnTheLostMajority() {
    scenario.cluster.partitionFromNodes(survivor);
    var conditional =
        scenario
            .client
            .getTable()
            .writeAsync(INCREMENT.withGuard(Field.ofLong("stock").isEqualTo(0L)));
    assertThat(answerOnMajority(conditional)).isInstanceOf(WriteResult.GuardFailed.class);

    LossPlan plan = destroyMajorityAndPlan();

    BucketLoss bucket = findBucket(plan);
    assertThat(bucket.uncertainChanges().getLast())
        .isEqualTo(
            new UncertainChange(
                bucket.logEndOffset() - 1, "update", Map.of("shop", "1000", "item", "0")));
    assertThat(bucket.committedEndOffset()).isLessThan(bucket.logEndOffset());
    applyPlan(plan);
    assertThat(scenario.readStock(scenario.client)).isEqualTo(1);
  }

  @Test
  void planListsTheChangeThatARepetitionReturns() {
    scenario.measureWrite();
    scenario.cluster.partitionFromNodes(survivor);
    String key = new TimedKeys(scenario.simulation::getTrueTimeMicros).getKey("key");
    WriteResult acknowledged =
        answerOnMajority(scenario.client.getTable().writeAsync(INCREMENT, key));

    LossPlan plan = destroyMajorityAndPlan();
    applyPlan(plan);

    var repeated =
        (WriteResult.Applied) scenario.await(scenario.client.getTable().writeAsync(INCREMENT, key));
    assertThat(repeated).isNotEqualTo(acknowledged);
    assertThat(findBucket(plan).uncertainChanges())
        .map(UncertainChange::offset)
        .contains(repeated.offset());
  }

  @Test
  void outdatedPlanIsRefused() {
    majority.getFirst().destroy();
    LossPlan plan = scenario.planLoss(majority.subList(0, 1));
    assertThat(plan.needsConfirmation()).isFalse();
    majority.getLast().replaceDisk(new MemoryDisk());
    majority.getLast().start();
    scenario.runMillis(5000);

    assertThatThrownBy(() -> scenario.applyPlan(plan)).hasMessageContaining("review it again");

    assertThat(scenario.planLoss(majority.subList(0, 1)).buckets()).hasSize(3);
    assertThat(survivor.findMetadata().orElseThrow().getMembers()).hasSize(3);
  }

  @Test
  void bucketWhoseReplicasAreAllLostIsResetFromHistory() {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of());
    var sole = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 1));
    sole.stopLoad();
    WriteRecord tiered = sole.await(sole.client.write(Scenario.setStock(KEY, 5)));
    sole.runMillis(10_000);
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    sole.measureWrite();
    SimulatedNode host = sole.awaitLeader();
    host.destroy();
    sole.workload.discardClients();
    sole.workload.allowEpochChange();
    cluster.getBlobs().setFaultInjector((_, _) -> false);

    LossPlan plan = sole.planLoss(List.of(host));

    assertThat(plan.buckets())
        .singleElement()
        .returns(LossPlan.Action.RESET, BucketLoss::action)
        .returns(tiered.offset() + 1, BucketLoss::historyEndOffset);
    assertThat(sole.applyPlan(plan).pendingResetCount()).isZero();
    assertThat(sole.readStock(sole.workload.addClient(SimulatedCluster.TIMEOUT))).isEqualTo(5);
    assertThat(sole.applyPlan(plan).pendingResetCount()).as("a repetition").isZero();
    cluster.addNode();
    sole.verify();
  }

  /** The survivor has logged the {@code pending} write, and the majority answers its retry. */
  private WriteResult answerOnMajority(CompletableFuture<WriteResult> pending) {
    scenario.runMillis(100);
    scenario.client.getClient().process().pause();
    survivor.kill();
    scenario.await(scenario.otherClient.write(Scenario.setStock(KEY, 5)));
    scenario.client.getClient().process().resume();
    return scenario.await(pending);
  }

  private LossPlan destroyMajorityAndPlan() {
    majority.forEach(SimulatedNode::destroy);
    scenario.network.resetConnections(survivor.getHostName(), 1);
    scenario.network.heal();
    survivor.start();
    return scenario.planLoss(majority);
  }

  private void applyPlan(LossPlan plan) {
    scenario.applyPlan(plan);
    scenario.runMillis(8000);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
  }

  private BucketLoss findBucket(LossPlan plan) {
    return plan.buckets().get(GroupIds.getBucket(scenario.groupId));
  }
}
