package io.lodestar.testkit.simulation.schema;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.server.audit.AuditRpcs;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster with the table {@code items}, and the calls that its tests share. */
final class SchemaScenario {
  static final String TABLE_NAME = "items";

  final Simulation simulation;
  final SimulatedCluster cluster;
  final Lodestar client;
  final Admin admin;
  final Table table;
  private String name = TABLE_NAME;

  SchemaScenario(
      long seed, int nodeCount, Map<String, String> settings, String columns, int bucketCount) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, nodeCount, settings);
    client = startClient();
    admin = client.getAdmin();
    table =
        await(
            client.createTableAsync(
                TableSpec.of(TABLE_NAME, Schema.parse(columns, "id"))
                    .withBucketCount(bucketCount)));
    cluster.awaitHealthy();
  }

  Lodestar startClient() {
    return cluster.startClient(SimulatedCluster.TIMEOUT).client();
  }

  /** Opens the table in a new client, which learns of no later change by itself. */
  Table openSeparately() {
    return await(startClient().openTableAsync(getName()));
  }

  /** {@code changes} are in their stored form, such as {@code _drop note}. */
  void alterColumns(String changes) {
    SchemaChange.parseList(changes)
        .forEach(change -> await(admin.alterColumnsAsync(getName(), change)));
  }

  Row lookUp(int id) {
    return await(table.lookupRowAsync(Row.of("id", id))).orElseThrow().row();
  }

  Change awaitChange(ChangeStream stream) {
    List<Change> changes = new ArrayList<>();
    simulation.runUntil(
        "a change arrives",
        SimulatedCluster.TIMEOUT,
        () -> {
          if (changes.isEmpty()) {
            Optional.ofNullable(stream.nextChange(Duration.ZERO)).ifPresent(changes::add);
          }
          return !changes.isEmpty();
        });
    return changes.getFirst();
  }

  List<Change> readChanges(Table source, StreamOptions options) {
    List<Change> changes = new ArrayList<>();
    try (ChangeStream stream = await(source.openStreamAsync(options.withEnd(StreamEnd.CURRENT)))) {
      cluster.pollUntil(
          "the stream ends",
          () -> {
            for (Change change = stream.nextChange(Duration.ZERO);
                change != null;
                change = stream.nextChange(Duration.ZERO)) {
              changes.add(change);
            }
            return stream.isFinished();
          });
    }
    return changes;
  }

  /** Compares every replica's index, the stream and history. */
  void assertAuditPasses(TableInfo info) {
    // A single attempt fails on an idle connection whose node has lost power since its last use.
    ClientContext context = getContext(startClient());
    for (int bucket = 0; bucket < info.bucketCount(); bucket++) {
      long groupId = info.getGroupId(bucket);
      AuditRpcs.BucketReport report = null;
      // Leadership returns to a restarted node, and replicas move.
      while (report == null) {
        cluster.awaitHealthy();
        SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
        NodeInfo node = leader.findMetadata().orElseThrow().getNode(leader.getId());
        report =
            await(
                CompletableFuture.completedFuture(
                        new AuditRpcs.AuditRequest(groupId, /* fromNewestBase= */ false))
                    .thenComposeAsync(
                        request ->
                            context
                                .getRpc()
                                .call(
                                    node.address(),
                                    GroupIds.getShard(groupId, node.shardCount()),
                                    AuditRpcs.AUDIT_BUCKET,
                                    request,
                                    SimulatedCluster.TIMEOUT.toNanos()),
                        context.getLoop())
                    .exceptionally(
                        failure -> {
                          assertThat(RpcException.from(failure).getError())
                              .isEqualTo(RpcError.NOT_LEADER);
                          return null;
                        }));
      }
      assertThat(report.views())
          .isNotEmpty()
          .allMatch(view -> view.status() == AuditRpcs.Status.EQUAL);
    }
  }

  @CanIgnoreReturnValue
  <T> T await(CompletableFuture<T> future) {
    return simulation.await("a call completes", SimulatedCluster.TIMEOUT.multipliedBy(2), future);
  }

  String getName() {
    return name;
  }

  void renameTable(String newName) {
    name = await(admin.renameTableAsync(name, newName)).name();
  }

  /** Waits until each bucket has the number of replicas that the table's definition states. */
  void awaitReplicas() {
    cluster.pollUntil(
        "the buckets have their replicas",
        () -> {
          if (cluster.findProblem().isPresent()) {
            return false;
          }
          TableMetadata known = cluster.getNode(1).findMetadata().orElseThrow().getTable(getName());
          return known.buckets().stream()
              .allMatch(bucket -> bucket.replicas().size() == known.info().replicaCount());
        });
  }
}
