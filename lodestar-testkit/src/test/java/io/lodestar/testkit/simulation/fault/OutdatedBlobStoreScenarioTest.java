package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.Head;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes see a copy of the blob store, or the store does not keep an upload. */
class OutdatedBlobStoreScenarioTest {
  private final Scenario scenario =
      new Scenario(Long.getLong("seed", 1), 3, HistoryScenarioTest.SETTINGS);
  private final SimulatedCluster cluster = scenario.cluster;
  private final MemoryFileIO store = cluster.getBlobs();
  private final TableInfo table = scenario.workload.getTable();

  @Test
  void outdatedCopyOnAllNodesTakesNoCommit() {
    MemoryFileIO copy = copyStore();
    scenario.runMillis(2000);
    Set<String> expectedMarkers = listMarkers(copy);
    cluster.getNodes().forEach(node -> node.mountBlobs(copy));
    scenario.runMillis(5000);

    assertThat(listMarkers(copy)).isEqualTo(expectedMarkers);
    verifyWithRealStore();
  }

  @Test
  void controllerLeaderWithFreshCopyHandsOver() {
    SimulatedNode leader = getControllerLeader();
    scenario.stopLoad();
    scenario.runMillis(20_000);
    MemoryFileIO copy = copyStore();
    Set<String> expectedMarkers = listMarkers(copy);
    long[] oldOffsets = getHead().tiered().offsets();
    leader.mountBlobs(copy);
    scenario.workload.writeToEveryBucket();

    cluster.pollUntil(
        "the real store has the writes",
        () -> {
          long[] offsets = getHead().tiered().offsets();
          return IntStream.range(0, offsets.length)
              .allMatch(bucket -> offsets[bucket] > oldOffsets[bucket]);
        });
    assertThat(listMarkers(copy)).isEqualTo(expectedMarkers);
    verifyWithRealStore();
  }

  /**
   * The copy follows the store, so that the node reads current metadata and only its writes go
   * astray.
   */
  @Test
  void filesWrittenToReplicaOfStoreAreNotCommitted() {
    MemoryFileIO copy = copyStore();
    cluster.getNode(getControllerLeader().getId() % 3 + 1).mountBlobs(copy);
    store.setFaultInjector(
        (operation, location) -> {
          if (operation == MemoryFileIO.Operation.WRITE_RESPONSE) {
            copy.getObjects().put(location, store.getObjects().get(location));
          }
          return false;
        });
    checkHistoryRepeatedly();

    assertThat(Sets.difference(copy.getObjects().keySet(), store.getObjects().keySet()))
        .anyMatch(location -> location.endsWith(".result"));
    verifyWithRealStore();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/changelog/", "/bases/", ".index"})
  void uploadsThatLeaveNoObjectAreNotCommitted(String namePart) {
    var uploadCount = new AtomicInteger();
    store.setFaultInjector(
        (operation, location) -> {
          if (operation == MemoryFileIO.Operation.WRITE_RESPONSE
              && location.contains(namePart)
              && uploadCount.incrementAndGet() % 3 == 0) {
            store.getObjects().remove(location);
          }
          return false;
        });
    checkHistoryRepeatedly();

    assertThat(uploadCount.get()).isGreaterThanOrEqualTo(3);
    verifyWithRealStore();
  }

  @Test
  void acceptedFileThatVanishesIsTieredAgain() {
    store.setFaultInjector(
        (operation, location) ->
            operation == MemoryFileIO.Operation.WRITE && location.endsWith(".head"));
    Set<String> oldLocations = Set.copyOf(store.getObjects().keySet());
    scenario.runMillis(2000);

    assertThat(
            store
                .getObjects()
                .keySet()
                .removeIf(
                    location ->
                        location.contains("/changelog/") && !oldLocations.contains(location)))
        .isTrue();
    verifyWithRealStore();
  }

  @Test
  void restoreAvoidsNodesWithOutdatedCopy() {
    MemoryFileIO copy = copyStore();
    long[] expectedOffsets = dropTable();
    SimulatedNode leader = getControllerLeader();
    cluster.getNodes().stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> node.mountBlobs(copy));

    for (String name : List.of("first", "second", "third")) {
      var restored = new BlobChecker(cluster, scenario.await(restoreTable(name)));
      assertThat(restored.getHead().tiered().offsets()).isEqualTo(expectedOffsets);
      restored.checkHistory();
    }
  }

  @Test
  void restoreOfDroppedTableFailsWithoutItsNewestMarkersAndHeads() {
    MemoryFileIO copy = copyStore();
    dropTable();
    store.getObjects().keySet().removeAll(listMarkers(store));
    store.getObjects().keySet().removeIf(location -> location.endsWith(".head"));
    store.getObjects().putAll(copy.getObjects());

    CompletableFuture<?> restore = restoreTable("restored");
    cluster.pollUntil("the restore ends", restore::isDone);
    assertThatThrownBy(restore::join).hasMessageContaining("lacks the newest markers");
  }

  /** Returns the final tiered offsets. */
  @CanIgnoreReturnValue
  private long[] dropTable() {
    scenario.runMillis(2000);
    scenario.stopLoad();
    scenario.runMillis(1000);
    scenario.workload.discardClients();
    scenario.await(scenario.workload.getAdminClient().getAdmin().dropTableAsync(table.name()));
    scenario.runMillis(5000);
    return getHead().tiered().offsets();
  }

  private CompletableFuture<TableInfo> restoreTable(String name) {
    return scenario
        .workload
        .getAdminClient()
        .getAdmin()
        .restoreTableAsync(name, table.name(), null, 0);
  }

  private void checkHistoryRepeatedly() {
    for (int count = 0; count < 40; count++) {
      scenario.runMillis(250);
      new BlobChecker(cluster, table).checkHistory();
    }
  }

  private void verifyWithRealStore() {
    new BlobChecker(cluster, table).checkHistory();
    store.setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.getNodes().forEach(node -> node.mountBlobs(store));
    scenario.verify();
  }

  private MemoryFileIO copyStore() {
    var copy = new MemoryFileIO();
    copy.getObjects().putAll(store.getObjects());
    return copy;
  }

  private static Set<String> listMarkers(MemoryFileIO volume) {
    return Set.copyOf(
        Sets.filter(volume.getObjects().keySet(), location -> location.contains("/commits/")));
  }

  private Head getHead() {
    return new BlobChecker(cluster, table).getHead();
  }

  private SimulatedNode getControllerLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }
}
