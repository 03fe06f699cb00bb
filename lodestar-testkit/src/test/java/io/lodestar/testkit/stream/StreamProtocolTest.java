package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.Compression;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.Epoch;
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
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the stream client against one node's stream service, over a simulated network. */
class StreamProtocolTest {
  private static final int BUCKET_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Address ADDRESS = new Address("node", 7400);
  private static final TableInfo TABLE =
      new TableInfo(
          1,
          new UUID(1, 2),
          "t",
          Schema.parse("id BIGINT, data BYTES", "id"),
          BUCKET_COUNT,
          1,
          Map.of());

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final List<FakeChangelog> changelogs = new ArrayList<>();
  private EventLoop serverLoop;
  private SimulatedProcess clientProcess;
  private Table table;

  /** Checks that the changes of a stream are contiguous and intact. */
  private static final class Reader {
    final ChangeStream stream;
    final Map<Integer, Long> positions;

    Reader(ChangeStream stream) {
      this.stream = stream;
      positions = new TreeMap<>(stream.getStartOffsets());
    }

    void drainChanges() {
      for (Change change; (change = stream.nextChange(Duration.ZERO)) != null; ) {
        assertThat(change.offset()).isEqualTo(positions.get(change.bucket()));
        assertThat(change.after().getValue("id")).isEqualTo(change.offset());
        positions.put(change.bucket(), change.offset() + 1);
      }
      assertThat(stream.getPositions()).isEqualTo(positions);
    }
  }

  @BeforeEach
  void startNode() throws IOException {
    SimulatedProcess node = simulation.startProcess("node");
    serverLoop = node.newEventLoop("shard");
    var rpcServer = new RpcServer(serverLoop);
    var replicas = new TreeMap<Integer, List<Integer>>();
    var nodes = new TreeMap<>(Map.of(1, new NodeInfo(1, ADDRESS, "rack", 1)));
    rpcServer.registerImmediate(
        AdminRpcs.GET_ROUTING, (_, _) -> new TableRouting(TABLE, 1, replicas, nodes));
    var service = new StreamService(node, 1, 8 << 20, Compression.LZ4);
    ChangelogListener listener = service.attachShard(0, serverLoop, rpcServer);
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      replicas.put(bucket, List.of(1));
      changelogs.add(new FakeChangelog(TABLE, bucket, listener));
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

  @Test
  void caughtUpReadersNeverReadTheLog() {
    List<Reader> readers =
        List.of(
            openReader(StreamOptions.DEFAULT),
            openReader(StreamOptions.DEFAULT.withColumns(List.of("id"))),
            openReader(StreamOptions.DEFAULT.withBuckets(List.of(1, 2))));
    commitRounds(100, 10);
    readers.forEach(this::awaitCaughtUp);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void lateReaderCatchesUpAndThenSharesPublications() {
    commitRounds(100, 1000);
    Reader reader = openReader(StreamOptions.DEFAULT);
    commitRounds(50, 1000);
    awaitCaughtUp(reader);
    int readCount = countLogReads();
    assertThat(readCount).isPositive();
    commitRounds(50, 1000);
    awaitCaughtUp(reader);
    assertThat(countLogReads()).isEqualTo(readCount);
  }

  @Test
  void lateReaderLeavesTheLogEvenIfEachReadSpansSeveralPublications() {
    delayLogReads(Duration.ofMillis(100));
    commitRounds(100, 100);
    Reader reader = openReader(StreamOptions.DEFAULT);
    commitRounds(100, 100);
    int readCount = countLogReads();
    commitRounds(100, 100);
    awaitCaughtUp(reader);
    assertThat(countLogReads()).isEqualTo(readCount).isPositive();
  }

  @Test
  void readerWhoseBucketsAreAtDifferentBlocksReplaysTheCache() {
    Reader live = openReader(StreamOptions.DEFAULT);
    commitRounds(200, 100);
    simulation.runFor(Duration.ofSeconds(20));
    var start = new StreamStart.AtOffsets(Map.of(0, 10L, 1, 30L, 2, 50L, 3, 70L));
    awaitCaughtUp(openReader(StreamOptions.DEFAULT.withStart(start)));
    awaitCaughtUp(live);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void singleLaggingBucketIsReadFromTheLogAndNotReplayedWithTheOthers() {
    openReader(StreamOptions.DEFAULT);
    commitRounds(200, 100);
    var start = new StreamStart.AtOffsets(Map.of(0, 600L, 1, 0L, 2, 600L, 3, 600L));
    awaitCaughtUp(openReader(StreamOptions.DEFAULT.withStart(start)));
    assertThat(changelogs.get(1).readChangeCount).isEqualTo(600);
  }

  @Test
  void stalledReaderBuffersABoundedAmountAndDoesNotHoldBackOthers() {
    Reader stalled = openReader(StreamOptions.DEFAULT);
    Reader active = openReader(StreamOptions.DEFAULT.withColumns(List.of("id")));
    commitRounds(400, 20_000);
    awaitCaughtUp(active);
    simulation.runFor(Duration.ofSeconds(10));

    stalled.drainChanges();
    long bufferedCount = stalled.positions.values().stream().mapToLong(Long::longValue).sum();
    assertThat(bufferedCount * 20_000).isBetween(8L << 20, 24L << 20);
    awaitCaughtUp(stalled);
  }

  @Test
  void readersThatPauseBrieflyReplayCachedBlocks() {
    List<Reader> readers =
        IntStream.range(0, 6)
            .mapToObj(
                i ->
                    openReader(
                        StreamOptions.DEFAULT.withColumns(i % 2 == 0 ? null : List.of("id"))))
            .toList();
    clientProcess.pause();
    // 7 MB exceeds the credit, and fits in the cache.
    commitRounds(120, 5000);
    clientProcess.resume();
    readers.forEach(this::awaitCaughtUp);
    assertThat(countLogReads()).isZero();
  }

  @Test
  void readersBehindTheCacheShareOneSweepOfTheLog() {
    commitRounds(200, 10_000);
    List<Reader> readers = new ArrayList<>();
    var streams =
        IntStream.range(0, 12)
            .mapToObj(
                i -> {
                  // Their positions differ, by up to a third of the log.
                  var start =
                      new StreamStart.AtOffsets(
                          Map.of(0, 17L * i, 1, 200 - 13L * i, 2, 0L, 3, 5L * i));
                  return table.openStreamAsync(
                      StreamOptions.DEFAULT.withStart(start).withColumns(List.of("id")));
                })
            .toList();
    streams.forEach(stream -> readers.add(new Reader(await(stream))));
    readers.forEach(this::awaitCaughtUp);
    long readChangeCount =
        changelogs.stream().mapToLong(changelog -> changelog.readChangeCount).sum();
    assertThat(readChangeCount).isLessThan(2 * BUCKET_COUNT * 600);
  }

  @Test
  void survivesResetsPartitionsAndLeadershipChanges() {
    List<Reader> readers =
        List.of(openReader(StreamOptions.DEFAULT), openReader(StreamOptions.DEFAULT));
    RandomGenerator random = simulation.getRandom();
    for (int round = 0; round < 300; round++) {
      FakeChangelog changelog = changelogs.get(random.nextInt(BUCKET_COUNT));
      switch (random.nextInt(20)) {
        case 0 -> simulation.getNetwork().resetConnections("client", 0.5);
        case 1 -> simulation.getNetwork().isolate("client");
        case 2, 3, 4, 5 -> simulation.getNetwork().heal();
        case 6, 7 -> serverLoop.execute(() -> changelog.setLeading(!changelog.leading));
        case 8 -> simulation.runFor(Duration.ofSeconds(2));
        default -> commitRounds(random.nextInt(5), 500);
      }
      readers.get(random.nextInt(2)).drainChanges();
    }
    simulation.getNetwork().heal();
    serverLoop.execute(() -> changelogs.forEach(changelog -> changelog.setLeading(true)));
    readers.forEach(this::awaitCaughtUp);
  }

  @Test
  void boundedReadStopsExactlyAtItsEndOffsets() {
    commitRounds(10, 10);
    Map<Integer, Long> ends = Map.of(0, 8L, 1, 5L, 3, 50L);
    Reader reader =
        openReader(
            StreamOptions.DEFAULT
                .withStart(new StreamStart.AtOffsets(Map.of(0, 1L, 1, 5L, 3, 29L)))
                .withEnd(new StreamEnd.AtOffsets(ends)));
    commitRounds(20, 10);
    runUntil(reader, reader.stream::isFinished);
    assertThat(reader.positions).isEqualTo(ends);
  }

  @Test
  void addedColumnAppearsInARunningStream() {
    ChangeStream stream = openReader(StreamOptions.DEFAULT.withBuckets(List.of(0))).stream;
    commitRounds(1, 10);
    simulation.runFor(Duration.ofSeconds(1));
    changelogs.getFirst().table =
        TABLE.withSchema(TABLE.schema().withColumn(Column.parse("note STRING")));
    commitRounds(1, 10);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(stream.poll(Duration.ZERO).getSchema().hasColumn("note")).isFalse();
    assertThat(stream.nextChange(Duration.ZERO).after().getValue("note")).isEqualTo("added");
  }

  @Test
  void startBeyondTheEndFails() {
    commitRounds(1, 10);
    Reader reader =
        openReader(StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(Map.of(2, 4L))));
    assertThatThrownBy(reader::drainChanges)
        .hasMessage("offset 4 is beyond the end offset 3 of bucket 2");
  }

  @Test
  void newEpochFailsOnlyReadersThatAreBeyondItsStart() {
    Reader safe = openReader(StreamOptions.DEFAULT.withBuckets(List.of(0)));
    Reader unsafe = openReader(StreamOptions.DEFAULT.withBuckets(List.of(1)));
    commitRounds(1, 10);
    awaitCaughtUp(safe);
    awaitCaughtUp(unsafe);
    changelogs.get(0).epoch = new Epoch(1, 3);
    changelogs.get(1).epoch = new Epoch(1, 2);
    commitRounds(1, 10);
    awaitCaughtUp(safe);
    assertThatThrownBy(() -> awaitCaughtUp(unsafe))
        .hasStackTraceContaining("may differ from those already read");
  }

  @Test
  void leaderlessBucketFailsAfterTheOutageTimeout() {
    Reader reader = openReader(StreamOptions.DEFAULT.withOutageTimeout(Duration.ofSeconds(5)));
    serverLoop.execute(() -> changelogs.get(2).setLeading(false));
    simulation.runFor(Duration.ofSeconds(4));
    reader.drainChanges();
    simulation.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(reader::drainChanges)
        .hasMessage("bucket 2 of table 't' had no reachable leader for 5000 ms");
  }

  @Test
  void invalidOptionsNameTheirCause() {
    assertThatThrownBy(() -> openReader(StreamOptions.DEFAULT.withBuckets(List.of(4))))
        .hasStackTraceContaining("bucket 4 is outside 0..3 of table 't'");
    assertThatThrownBy(() -> openReader(StreamOptions.DEFAULT.withColumns(List.of("price"))))
        .hasStackTraceContaining("unknown column 'price'");
  }

  private Reader openReader(StreamOptions options) {
    var reader = new Reader(await(table.openStreamAsync(options)));
    simulation.runFor(Duration.ofMillis(100));
    return reader;
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a client call", TIMEOUT, future);
  }

  private void commitRounds(int roundCount, int dataLength) {
    for (int round = 0; round < roundCount; round++) {
      serverLoop.execute(
          () -> changelogs.forEach(changelog -> changelog.commitChanges(3, dataLength)));
      simulation.runFor(Duration.ofMillis(7));
    }
  }

  private void awaitCaughtUp(Reader reader) {
    runUntil(
        reader,
        () ->
            reader.positions.entrySet().stream()
                .allMatch(
                    entry -> entry.getValue() == changelogs.get(entry.getKey()).getEndOffset()));
  }

  private void runUntil(Reader reader, BooleanSupplier condition) {
    simulation.runUntil(
        "the reader's progress",
        TIMEOUT,
        () -> {
          reader.drainChanges();
          return condition.getAsBoolean();
        });
  }

  private void delayLogReads(Duration delay) {
    changelogs.forEach(
        changelog -> changelog.readExecutor = task -> serverLoop.schedule(delay.toNanos(), task));
  }

  private int countLogReads() {
    return changelogs.stream().mapToInt(changelog -> changelog.readCount).sum();
  }
}
