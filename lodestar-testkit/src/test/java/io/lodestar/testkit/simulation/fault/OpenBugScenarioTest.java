package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.config.Settings;
import io.lodestar.server.relay.RelayingEnvironment;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.TimedTable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Open bugs that need only an idle cluster. */
class OpenBugScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final SimulatedClient client = cluster.startClient(Duration.ofSeconds(60));

  @Test
  void soleReplicaIsTieredWhileOnlyOtherNodesReachTheBlobStore() {
    TimedTable table = createTable(1);
    var info = table.getTable().getInfo();
    var unreachable = new MemoryFileIO();
    unreachable.setFaultInjector((_, _) -> true);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.findLeader(info.getGroupId(0)).orElseThrow().mountBlobs(unreachable);

    table.writeToEveryBucket();
    simulation.runFor(Duration.ofMinutes(5));

    long[] tieredOffsets = new BlobChecker(cluster, info).getHead().tiered().offsets();
    TablePosition end = findEndPosition(table);
    assertThat(tieredOffsets[1])
        .as("the bucket of another node")
        .isEqualTo(end.getOffsets().get(1));
    assertThat(tieredOffsets[0])
        .as("the tiered offset after 5 minutes")
        .isEqualTo(end.getOffsets().get(0));
  }

  @Test
  void historyWaitsForControllerMajorityAndThenCatchesUp() {
    var spec = TableSpec.of("ids", Schema.parse("id INT", "id")).withBucketCount(1);
    Table table = await(client.client().createTableAsync(spec.withReplicaCount(1)));
    await(table.writeAsync(Write.upsert(Row.of("id", 1))));
    simulation.runFor(Duration.ofSeconds(10));
    SimulatedNode leader = cluster.findLeader(table.getInfo().getGroupId(0)).orElseThrow();
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    others.forEach(SimulatedNode::kill);

    await(table.writeAsync(Write.upsert(Row.of("id", 2))));
    simulation.runFor(Duration.ofMinutes(5));

    assertThat(readTieredOffsets(table)).as("without a majority").containsExactly(1);
    assertThat(await(table.lookupRowAsync(Row.of("id", 2)))).isPresent();

    others.getFirst().start();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(readTieredOffsets(table)).as("with a majority").containsExactly(2);
  }

  /** The HTTP gateway is such a client, on its node's machine. */
  @Test
  void gatewayServesEveryBucketWhileOneLinkIsCut() {
    var spec = TableSpec.of("ids", Schema.parse("id INT", "id")).withBucketCount(1);
    long groupId = await(client.client().createTableAsync(spec)).getInfo().getGroupId(0);
    simulation.runFor(Duration.ofSeconds(10));
    SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
    SimulatedNode node = cluster.getNode(leader.getId() % 3 + 1);
    SimulatedProcess process = simulation.startProcess(node.getHostName());
    ClientConfig config = ClientConfig.of(node.getHostName() + ":" + Settings.DEFAULT_PORT);
    var environment =
        new RelayingEnvironment(
            process, node.getNode().findContext().orElseThrow()::listPeerAddresses);
    Lodestar gateway =
        Lodestar.connectToCluster(config, environment, process.newEventLoop("client"));
    Table table = await(gateway.openTableAsync("ids"));
    assertThat(await(table.lookupRowAsync(Row.of("id", 1)))).isEmpty();

    simulation.getNetwork().partition(node.getHostName(), List.of(leader.getHostName()));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(catchThrowable(() -> await(table.lookupRowAsync(Row.of("id", 1)))))
        .as("the lookup through the cut link")
        .isNull();
    assertThat(await(table.writeAsync(Write.upsert(Row.of("id", 1)))).isApplied()).isTrue();

    // The direct link is used again once it works, so the relay's own link may then be cut.
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedNode relay = cluster.getNode(node.getId() % 3 + 1);
    simulation.getNetwork().partition(node.getHostName(), List.of(relay.getHostName()));
    var lookup = table.lookupRowAsync(Row.of("id", 1));
    simulation.runFor(Duration.ofMillis(500));
    assertThat(lookup).isCompletedWithValueMatching(Optional::isPresent);
  }

  @Test
  void untieredPositionResumesAfterLossOfMinority() {
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    TimedTable table = createTable(3);
    TablePosition position = findEndPosition(table);
    simulation.runFor(Duration.ofSeconds(3));

    loseNode(cluster.getNode(3));

    assertThat(findEndPosition(table).getOffsets()).isEqualTo(position.getOffsets());
    table.writeToEveryBucket();
    readToEnd(table, position);
  }

  @Test
  void copiedPositionIsRefusedOnRecreatedTable() {
    TimedTable original = createTable(3);
    TablePosition offsets = TablePosition.ofBareOffsets(findEndPosition(original).getOffsets());
    readToEnd(original, offsets);
    await(client.client().getAdmin().dropTableAsync("timed"));
    TimedTable recreated = createTable(3);
    recreated.writeToEveryBucket();

    assertThat(catchThrowable(() -> readToEnd(recreated, offsets)))
        .as("the refusal of the offsets")
        .hasStackTraceContaining("bare offsets may be those of an earlier table");
    readToEnd(recreated, offsets.bindToTable(recreated.getTable().getInfo()));
    readToEnd(recreated, TablePosition.parse("0:0"));
  }

  @Test
  void timestampIsStoredToTheMicrosecond() {
    var spec = TableSpec.of("events", Schema.parse("id INT, seen TIMESTAMP", "id"));
    Table table = await(client.client().createTableAsync(spec.withBucketCount(1)));
    Instant written = Instant.parse("2026-01-01T00:00:00.123456789Z");
    Row key = Row.of("id", 1);

    await(table.writeAsync(Write.upsert(key.withValue("seen", written))));

    assertThat(await(table.lookupRowAsync(key)).orElseThrow().row().getValue("seen"))
        .as("the stored timestamp")
        .isEqualTo(Instant.parse("2026-01-01T00:00:00.123456Z"));
  }

  private long[] readTieredOffsets(Table table) {
    return new BlobChecker(cluster, table.getInfo()).getHead().tiered().offsets();
  }

  private TimedTable createTable(int replicaCount) {
    return new TimedTable(cluster, client, "timed", replicaCount, Map.of());
  }

  private TablePosition findEndPosition(TimedTable table) {
    return await(new OffsetFinder(getContext(table.getTable())).findEndOffsets(TimedTable.BUCKETS));
  }

  private void readToEnd(TimedTable table, TablePosition startOffsets) {
    StreamOptions options =
        StreamOptions.DEFAULT
            .withStart(new StreamStart.AtOffsets(startOffsets))
            .withEnd(StreamEnd.CURRENT);
    try (ChangeStream stream = await(table.getTable().openStreamAsync(options))) {
      cluster.pollUntil(
          "the stream ends", () -> !stream.poll(Duration.ZERO).next() && stream.isFinished());
    }
  }

  private void loseNode(SimulatedNode node) {
    node.destroy();
    var request = new AdminRpcs.RemoveNode(node.getId(), /* lost= */ true);
    await(getContext(client.client()).call(AdminRpcs.REMOVE_NODE, request));
    simulation.runFor(Duration.ofSeconds(15));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
