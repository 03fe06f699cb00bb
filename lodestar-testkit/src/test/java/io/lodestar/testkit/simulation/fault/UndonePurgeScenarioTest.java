package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Admin;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A table stays restorable if a forced recovery's survivor and majority disagree on a deletion. */
class UndonePurgeScenarioTest extends RestoreScenario {
  @Test
  void forcedRecoveryDiscardsUncommittedDropWithPurge() {
    verifyRestorable(recoverWithUncommittedCall(caller -> caller.dropAndPurgeTableAsync("source")));
  }

  @Test
  void forcedRecoveryDiscardsUncommittedShorterRetention() {
    verifyRestorable(
        recoverWithUncommittedCall(
            caller ->
                caller.setTableOptionsAndExpireHistoryAsync("source", Map.of("retention", "1s"))));
  }

  @Test
  void tableIsRestorableAfterForcedRecoveryUndoesItsPurge() {
    SimulatedNode survivor = findControllerFollower();
    Admin majority = startAdmin(getControllerLeader());
    cluster.partitionFromNodes(survivor);
    await(majority.dropAndPurgeTableAsync("source"));
    simulation.runUntil(
        "the tombstone exists",
        SimulatedCluster.TIMEOUT,
        () ->
            cluster.getBlobs().getObjects().keySet().stream()
                .anyMatch(location -> location.contains("purges/")));
    loseOtherControllers(survivor);

    verifyRestorable(survivor);
  }

  /** Returns the survivor, whose log alone has the entry of {@code call}. */
  private SimulatedNode recoverWithUncommittedCall(Consumer<Admin> call) {
    SimulatedNode survivor = getControllerLeader();
    Admin majority = startAdmin(findControllerFollower());
    cluster.runAtNextControllerEntry(() -> cluster.partitionFromNodes(survivor));
    SimulatedClient caller = cluster.startClient(SimulatedCluster.TIMEOUT, survivor);
    call.accept(caller.client().getAdmin());
    simulation.runFor(Duration.ofMillis(200));
    caller.process().kill();
    simulation.runFor(Duration.ofSeconds(150));
    assertThat(await(majority.listTablesAsync())).containsExactly(source.getInfo());
    loseOtherControllers(survivor);
    return survivor;
  }

  private void verifyRestorable(SimulatedNode survivor) {
    simulation.runFor(Duration.ofSeconds(20));
    Admin caller = startAdmin(survivor);
    assertThat(await(caller.listRestorableTablesAsync()))
        .extracting(RestorableTable::uuid)
        .containsExactly(source.getInfo().uuid());
    assertThat(await(caller.listTablesAsync())).containsExactly(source.getInfo());
    await(caller.dropTableAsync("source"));
    TableInfo copy = await(caller.restoreTableAsync("copy", "source", null, 1));
    assertThat(newChecker(copy).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }
}
