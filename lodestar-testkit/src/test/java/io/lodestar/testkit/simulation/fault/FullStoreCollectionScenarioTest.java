package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The blob store refuses a table's uploads, but allows deletions. */
class FullStoreCollectionScenarioTest {
  @Test
  void fullStoreIsCollectedExceptForMarkers() {
    verifyCollection(/* restartsLeader= */ false);
  }

  @Test
  void fullStoreIsCollectedAfterElection() {
    verifyCollection(/* restartsLeader= */ true);
  }

  private static void verifyCollection(boolean restartsLeader) {
    var scenario = new Scenario(1, 3, Map.of("history.plan-lifetime", "20s"));
    scenario.stopLoad();
    scenario.runMillis(5000);
    MemoryFileIO store = scenario.cluster.getBlobs();
    Set<String> oldLocations = Set.copyOf(store.getObjects().keySet());
    store.setFaultInjector(
        (operation, location) ->
            operation == MemoryFileIO.Operation.WRITE && location.contains("/tables/"));
    if (restartsLeader) {
      SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
      leader.kill();
      leader.start();
    }
    scenario.runMillis(80_000);

    assertThat(Sets.difference(oldLocations, store.getObjects().keySet()))
        .as("collected objects")
        .anyMatch(location -> location.endsWith(".head"))
        .noneMatch(location -> location.contains("/commits/"));
    store.setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    scenario.verify();
  }
}
