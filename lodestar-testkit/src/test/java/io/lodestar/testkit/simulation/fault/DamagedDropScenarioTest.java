package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restorable dropped table loses metadata that no node has cached. */
class DamagedDropScenarioTest extends RestoreScenario {
  @ParameterizedTest
  @CsvSource({"/commits/, true", "/commits/, false", ".index, true", ".bases, false"})
  void restoreHasAllChanges(String namePart, boolean deletes) {
    dropAndDamageSource(namePart, deletes);

    TableInfo copy = await(admin.restoreTableAsync("copy", "source", null, 0));
    completeRestores();
    verifyCopy(copy);
  }

  @Test
  void listingRepairsNewestMarker() {
    dropAndDamageSource("/commits/", /* deletes= */ true);

    assertThat(await(admin.listRestorableTablesAsync())).hasSize(1);
    assertThat(newChecker(source.getInfo()).listChanges(endOffsets)).isEqualTo(expectedChanges);
  }

  @Test
  void lostMarkerIsWrittenAgainWithoutAnyRead() {
    dropAndDamageSource("/commits/", /* deletes= */ true);

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(openSourceStore().findLatestSequence()).isPositive();
    verifyCopy(source.getInfo());
  }

  /** A backup never replaces its copy of a damaged marker. */
  @Test
  void eachDamagedMarkerGetsSuccessor() {
    await(admin.dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(5));
    TableStore store = openSourceStore();
    long finalSequence = store.findLatestSequence();

    for (long sequence = finalSequence; sequence < finalSequence + 2; sequence++) {
      store
          .getBlobStore()
          .write(store.getBlobName(ObjectNames.getMarkerName(sequence)), new byte[0]);
      await(admin.listRestorableTablesAsync());
      assertThat(store.findLatestSequence()).isEqualTo(sequence + 1);
    }
    store.delete(List.of(ObjectNames.getMarkerName(finalSequence + 2)));
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(store.findLatestSequence()).isEqualTo(finalSequence + 2);
    TableInfo copy = await(admin.restoreTableAsync("copy", "source", null, 0));
    completeRestores();
    verifyCopy(copy);
  }

  /** As after a drop by an earlier release, the controller's state names no final head. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markersAreRepairedAlthoughForcedRecoveryHasSkippedTheDrop(boolean isLostBeforeRecovery) {
    cluster.addNode();
    cluster.awaitHealthy();
    SimulatedNode survivor = findControllerFollower();
    cluster.partitionFromNodes(survivor);
    await(startAdmin(getControllerLeader()).dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(20));
    if (isLostBeforeRecovery) {
      cluster.getNodes().stream()
          .limit(3)
          .filter(node -> !node.equals(survivor))
          .forEach(SimulatedNode::kill);
      deleteMarkers();
    }
    loseOtherControllers(survivor);
    simulation.runFor(Duration.ofSeconds(20));
    if (!isLostBeforeRecovery) {
      deleteMarkers();
    }

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(openSourceStore().findLatestSequence()).isPositive();
    verifyCopy(source.getInfo());
  }

  private void deleteMarkers() {
    assertThat(
            cluster.getBlobs().getObjects().keySet().removeIf(name -> name.contains("/commits/")))
        .isTrue();
  }

  private void dropAndDamageSource(String namePart, boolean deletes) {
    await(admin.dropTableAsync("source"));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getNodes().forEach(SimulatedNode::kill);
    Map<String, byte[]> objects = cluster.getBlobs().getObjects();
    var locations = objects.keySet().stream().filter(name -> name.contains(namePart)).toList();
    assertThat(locations).isNotEmpty();
    locations.forEach(name -> objects.compute(name, (_, _) -> deletes ? null : new byte[5]));
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(5));
  }
}
