package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
