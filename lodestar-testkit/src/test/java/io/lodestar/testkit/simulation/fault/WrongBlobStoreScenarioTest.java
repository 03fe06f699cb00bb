package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node sees an empty mount point, or another cluster's store, at its blob location. */
class WrongBlobStoreScenarioTest {
  private static final long SEED = Long.getLong("seed", 1);

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulation(SEED), 3, HistoryScenarioTest.SETTINGS);
  private final MemoryFileIO wrongVolume = new MemoryFileIO();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerLeaderPublishesNothingToWrongVolume(boolean belongsToOtherCluster) {
    if (belongsToOtherCluster) {
      wrongVolume.getObjects().putAll(new Scenario(SEED + 1).cluster.getBlobs().getObjects());
    }
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    cluster
        .getSimulation()
        .await(
            "the first table is created",
            SimulatedCluster.TIMEOUT,
            client.createTableAsync(
                TableSpec.of("first", Schema.parse("id INT", "id")).withBucketCount(1)));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    verifyNewTableAvoidsWrongVolume(getControllerLeader());
  }

  @Test
  void firstControllerLeaderDoesNotClaimItsOwnVolume() {
    SimulatedNode leader = getControllerLeader();
    Map<String, byte[]> objects = cluster.getBlobs().getObjects();
    String registration =
        objects.keySet().stream()
            .filter(location -> location.contains(leader.getHostName()))
            .findFirst()
            .orElseThrow();
    wrongVolume.getObjects().put(registration, objects.remove(registration));
    verifyNewTableAvoidsWrongVolume(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithEmptyMountPointRefusesPlans(boolean restarts) {
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 3));
    scenario.runMillis(2000);
    SimulatedNode node = cluster.getNode(2);
    node.mountBlobs(wrongVolume);
    if (restarts) {
      node.kill();
      node.start();
    }
    scenario.runMillis(4000);
    ClientContext client = getContext(scenario.workload.getAdminClient());
    Address address = node.findMetadata().orElseThrow().getNode(2).address();
    var reference = HistoryRpcs.TableReference.of(scenario.workload.getTable());
    CompletableFuture<?> call =
        CompletableFuture.completedFuture(reference)
            .thenComposeAsync(
                table ->
                    client
                        .getRpc()
                        .call(
                            address,
                            HistoryRpcs.GET_OFFSETS,
                            table,
                            SimulatedCluster.TIMEOUT.toNanos()),
                client.getLoop());
    cluster.pollUntil("the node responds", call::isDone);

    assertThatThrownBy(call::join).hasMessageContaining("is not the blob store of this cluster");
    assertThat(wrongVolume.getObjects().keySet())
        .allMatch(location -> location.contains("/members/"));
    node.mountBlobs(cluster.getBlobs());
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeThatNoNodeCanClaimCausesNoElection(boolean isReadOnly) {
    Map<String, byte[]> registrations = Map.copyOf(cluster.getBlobs().getObjects());
    if (isReadOnly) {
      cluster
          .getBlobs()
          .setFaultInjector((operation, _) -> operation == MemoryFileIO.Operation.WRITE);
    } else {
      cluster.getBlobs().getObjects().clear();
    }
    Replica replica = getControllerLeader().findReplica(GroupIds.CONTROLLER).orElseThrow();
    long expectedTerm = replica.getTerm();

    var scenario = new Scenario(cluster, new Workload(cluster, 3, 3));
    scenario.runMillis(5000);

    assertThat(replica.getTerm()).isEqualTo(expectedTerm);
    cluster.getBlobs().getObjects().putAll(registrations);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[-0-9a-f]{36}", "identity-v1", "[^/]+"})
  void lostClaimOrIdentityCausesNoOutage(String namePattern) {
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 3));
    scenario.runMillis(2000);
    scenario.stopLoad();
    Map<String, byte[]> objects = cluster.getBlobs().getObjects();
    List<String> lostLocations =
        objects.keySet().stream()
            .filter(location -> location.matches(".*/clusters/[-0-9a-f]{36}/" + namePattern))
            .toList();
    assertThat(lostLocations).isNotEmpty();
    lostLocations.forEach(objects::remove);

    SimulatedNode follower = cluster.getNode(getControllerLeader().getId() % 3 + 1);
    follower.kill();
    follower.start();
    scenario.runMillis(20_000);
    assertThat(scenario.fetchStatus().problems()).isEmpty();

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runMillis(20_000);
    assertThat(scenario.fetchStatus().problems()).isEmpty();
    assertThat(objects.keySet()).containsAll(lostLocations);
    scenario.workload.writeToEveryBucket();
    scenario.verify();
  }

  private void verifyNewTableAvoidsWrongVolume(SimulatedNode leader) {
    Set<String> expectedLocations = Set.copyOf(wrongVolume.getObjects().keySet());
    leader.mountBlobs(wrongVolume);
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 3));
    TableInfo table = scenario.workload.getTable();
    scenario.runMillis(4000);
    scenario.stopLoad();
    assertThat(wrongVolume.getObjects().keySet()).isEqualTo(expectedLocations);
    new BlobChecker(cluster, table).checkHistory();

    cluster.pollUntil(
        "the shared volume has changes",
        () ->
            Arrays.stream(
                    new BlobChecker(cluster, table)
                        .getReader()
                        .openIndex(table)
                        .getHead()
                        .tiered()
                        .offsets())
                .anyMatch(offset -> offset > 0));
    assertThat(wrongVolume.getObjects().keySet()).isEqualTo(expectedLocations);
    leader.mountBlobs(cluster.getBlobs());
    scenario.verify();
  }

  private SimulatedNode getControllerLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }
}
