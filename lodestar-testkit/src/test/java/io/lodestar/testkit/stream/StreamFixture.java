package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.Compression;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.stream.StreamService;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Runs the stream client against one node's stream service, over a simulated network. */
abstract class StreamFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Address ADDRESS = new Address("node", 7400);

  final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  final List<FakeChangelog> changelogs = new ArrayList<>();
  EventLoop serverLoop;
  RpcServer rpcServer;
  SimulatedProcess clientProcess;
  Table table;
  int nodeCount = 1;
  final TableInfo tableInfo;
  private final long cacheBytes;

  /** Checks that the changes of a stream are contiguous and intact. */
  static final class Reader {
    final ChangeStream stream;
    final Map<Integer, Long> positions;

    Reader(ChangeStream stream) {
      this.stream = stream;
      positions = new TreeMap<>(stream.getStartOffsets().getOffsets());
    }

    void drainChanges() {
      for (Change change; (change = stream.nextChange(Duration.ZERO)) != null; ) {
        assertThat(change.offset()).isEqualTo(positions.get(change.bucket()));
        assertThat(change.after().getValue("id")).isEqualTo(change.offset());
        positions.put(change.bucket(), change.offset() + 1);
      }
      assertThat(stream.getPositions().getOffsets()).isEqualTo(positions);
    }
  }

  StreamFixture(int bucketCount, long cacheBytes) {
    this.cacheBytes = cacheBytes;
    tableInfo =
        new TableInfo(
            1,
            new UUID(1, 2),
            "t",
            Schema.parse("id BIGINT, data BYTES", "id"),
            bucketCount,
            1,
            Map.of());
  }

  @BeforeEach
  void startNode() throws IOException {
    SimulatedProcess node = simulation.startProcess("node");
    serverLoop = node.newEventLoop("shard");
    rpcServer = new RpcServer(serverLoop);
    var replicas = new TreeMap<Integer, List<Integer>>();
    var nodes = new TreeMap<>(Map.of(1, new NodeInfo(1, ADDRESS, "rack", 1)));
    rpcServer.registerImmediate(
        AdminRpcs.GET_ROUTING, (_, _) -> new TableRouting(tableInfo, 1, replicas, nodes));
    rpcServer.registerImmediate(
        HistoryRpcs.GET_EARLIEST_OFFSETS, (_, _) -> new HistoryRpcs.EarliestOffsets(Map.of()));
    var service =
        new StreamService(
            node,
            nodes.get(1),
            () -> nodeCount,
            new SendWindows(),
            // The two pools of streams take 8% of a budget.
            new MemoryBudget(cacheBytes * 100 / 8),
            Compression.LZ4);
    ChangelogListener listener = service.attachShard(0, serverLoop, rpcServer);
    for (int bucket = 0; bucket < tableInfo.bucketCount(); bucket++) {
      replicas.put(bucket, List.of(1));
      changelogs.add(new FakeChangelog(tableInfo, bucket, listener, simulation));
    }
    node.getNetwork()
        .listen(
            ADDRESS,
            new Network.Acceptor() {
              @Override
              public EventLoop getEventLoop(int endpoint) {
                return Objects.requireNonNullElse(service.getEventLoop(endpoint), serverLoop);
              }

              @Override
              public ConnectionListener accept(int endpoint, Connection connection) {
                return service.getEventLoop(endpoint) == null
                    ? rpcServer
                    : service.accept(endpoint, connection);
              }
            });
    clientProcess = simulation.startProcess("client");
    Lodestar client =
        Lodestar.connectToCluster(
            ClientConfig.of(List.of(ADDRESS)), clientProcess, clientProcess.newEventLoop("client"));
    table = await(client.openTableAsync("t"));
  }

  @AfterEach
  void checkSharedFrames() {
    simulation.runUntil(
        "the release of all shared frames",
        Duration.ofMillis(100),
        () -> simulation.getNetwork().getOpenSharedFrameCount() == 0);
  }

  Reader openReader(StreamOptions options) {
    var reader = new Reader(await(table.openStreamAsync(options)));
    simulation.runFor(Duration.ofMillis(100));
    return reader;
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await("a client call", TIMEOUT, future);
  }

  void commitRounds(int roundCount, int dataLength) {
    for (int round = 0; round < roundCount; round++) {
      serverLoop.execute(
          () -> changelogs.forEach(changelog -> changelog.commitChanges(3, dataLength)));
      simulation.runFor(Duration.ofMillis(7));
    }
  }

  void awaitCaughtUp(Reader reader) {
    runUntil(
        reader,
        () ->
            reader.positions.entrySet().stream()
                .allMatch(
                    entry -> entry.getValue() == changelogs.get(entry.getKey()).getEndOffset()));
  }

  void runUntil(Reader reader, BooleanSupplier condition) {
    simulation.runUntil(
        "the reader's progress",
        TIMEOUT,
        () -> {
          reader.drainChanges();
          return condition.getAsBoolean();
        });
  }

  void delayLogReads(Duration delay) {
    changelogs.forEach(
        changelog -> changelog.readExecutor = task -> serverLoop.schedule(delay.toNanos(), task));
  }

  int countLogReads() {
    return changelogs.stream().mapToInt(changelog -> changelog.readCount).sum();
  }
}
