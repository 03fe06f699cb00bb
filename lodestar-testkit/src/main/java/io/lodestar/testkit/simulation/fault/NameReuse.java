package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.NameReuseChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reuses one table name during the faults of a run. It adds partitions that clients can cross, and
 * short-lived clients that open the name through a random node.
 */
final class NameReuse {
  private static final Logger logger = LoggerFactory.getLogger(NameReuse.class);
  private static final String NAME = "reused";

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final NameReuseChecker checker;
  private final TableOperator operator;

  /** A stream position in each table, by table id. */
  private final SortedMap<Integer, TablePosition> savedPositions = new TreeMap<>();

  private Runnable endPartition = () -> {};
  private long keyCount;
  private int activeClientCount;
  private boolean stopped;

  /** Starts the operator, the clients and the partitions. */
  NameReuse(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    checker = new NameReuseChecker(simulation);
    operator = new TableOperator(cluster, checker, NAME);
    operator.startCall();
    startClient();
    simulation.schedule(Duration.ofMillis(random.nextInt(3000)), this::startPartition);
  }

  void stop() {
    stopped = true;
    operator.stop();
    endPartition.run();
  }

  /**
   * Checks the calls, and that the live table and a restore of each dropped one have every
   * acknowledged write.
   */
  void verify() {
    cluster.pollUntil(
        "the calls on the reused name end", () -> !operator.isCalling() && activeClientCount == 0);
    // Until the last delayed attempt has arrived.
    simulation.runFor(Duration.ofSeconds(7));
    cluster.pollUntil(
        "every drop completes",
        () ->
            cluster.findProblem().isEmpty() && streamTables().noneMatch(TableMetadata::isDropped));
    recordTables();
    Lodestar client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    List<UUID> restorable =
        await(client.getAdmin().listDroppedTablesAsync()).stream()
            .filter(table -> table.name().equals(NAME))
            .map(DroppedTable::uuid)
            .toList();
    Set<UUID> live = streamTables().map(table -> table.info().uuid()).collect(Collectors.toSet());
    checker.checkCalls(live, Set.copyOf(restorable));
    live.forEach(uuid -> checkKeys(await(client.openTableAsync(NAME)), uuid));
    for (UUID uuid : restorable) {
      // Drains and lost nodes may have left too few nodes for more replicas.
      await(client.getAdmin().restoreTableAsync("restored", uuid.toString(), null, 1));
      checkKeys(await(client.openTableAsync("restored")), uuid);
      await(client.getAdmin().dropAndPurgeTableAsync("restored"));
    }
  }

  private void checkKeys(Table table, UUID sourceUuid) {
    List<Long> keys = checker.listExpectedKeys(sourceUuid);
    logger.info("Checking {} keys of table {}", keys.size(), sourceUuid);
    int missingIndex =
        await(table.lookupRowsAsync(keys.stream().map(key -> Row.of("id", key)).toList()))
            .indexOf(Optional.empty());
    if (missingIndex >= 0) {
      throw new AssertionError(
          "table %s lacks the acknowledged key %d".formatted(sourceUuid, keys.get(missingIndex)));
    }
  }

  private void startClient() {
    recordTables();
    simulation.schedule(Duration.ofMillis(random.nextInt(100)), this::startClient);
    if (stopped) {
      return;
    }
    activeClientCount++;
    int minTableId = checker.getMinLiveTableId();
    SimulatedClient client =
        cluster.startClient(
            Duration.ofSeconds(2), cluster.getNode(1 + random.nextInt(cluster.getNodes().size())));
    client
        .client()
        .openTableAsync(NAME)
        .thenCompose(
            table ->
                CompletableFuture.allOf(writeAndLookUp(table), checkOldPosition(table))
                    .whenComplete(
                        (_, _) -> checker.checkCurrent("an open", table.getInfo(), minTableId))
                    .thenCompose(
                        _ ->
                            Futures.sleep(
                                client.getLoop(),
                                TimeUnit.MILLISECONDS.toNanos(random.nextInt(2000))))
                    .thenCompose(_ -> writeAndLookUp(table)))
        .whenComplete(
            (_, _) -> {
              activeClientCount--;
              simulation.schedule(Duration.ZERO, client.process()::kill);
            });
  }

  private CompletableFuture<Void> writeAndLookUp(Table table) {
    long key = keyCount++;
    int minTableId = checker.getMinLiveTableId();
    return CompletableFuture.allOf(
        table
            .writeAsync(Write.upsert(Row.of("id", key)))
            .thenRun(
                () -> {
                  checker.checkCurrent("a write", table.getInfo(), minTableId);
                  checker.recordWrite(table.getInfo(), key);
                }),
        table
            .lookupRowAsync(Row.of("id", random.nextLong(keyCount)))
            .thenRun(() -> checker.checkCurrent("a lookup", table.getInfo(), minTableId)));
  }

  /**
   * Saves a position of {@code table}, and checks that one of the previous table, and bare offsets,
   * fail on it.
   */
  private CompletableFuture<?> checkOldPosition(Table table) {
    int tableId = table.getInfo().id();
    SortedMap<Integer, TablePosition> earlier = savedPositions.headMap(tableId);
    if (!earlier.isEmpty()) {
      for (TablePosition position :
          List.of(earlier.lastEntry().getValue(), TablePosition.parse("0:1"))) {
        completedFuture(StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(position)))
            .thenCompose(table::openStreamAsync)
            .thenRun(
                () ->
                    simulation.fail(
                        "table id %d accepted the position %s".formatted(tableId, position), null));
      }
    }
    return new OffsetFinder(getContext(table))
        .findEndOffsets(List.of(0))
        .thenAccept(position -> savedPositions.putIfAbsent(tableId, position));
  }

  /** Two nodes can be a bucket's majority and the controller's minority. */
  private void startPartition() {
    if (stopped) {
      return;
    }
    List<String> hosts =
        new ArrayList<>(cluster.getNodes().stream().map(SimulatedNode::getHostName).toList());
    Collections.shuffle(hosts, random);
    List<String> side = hosts.subList(0, 2);
    List<String> otherSide = hosts.subList(2, hosts.size());
    logger.info("Partitioning {} from {}", side, otherSide);
    SimulatedNetwork network = simulation.getNetwork();
    side.forEach(host -> network.partition(host, otherSide));
    endPartition =
        () -> {
          for (String host : side) {
            for (String otherHost : otherSide) {
              network.unblock(host, otherHost);
              network.unblock(otherHost, host);
            }
          }
        };
    Duration duration = Duration.ofMillis(random.nextInt(10_000));
    simulation.schedule(duration, endPartition);
    simulation.schedule(duration.plusMillis(random.nextInt(2000, 8000)), this::startPartition);
  }

  private void recordTables() {
    streamTables().forEach(checker::recordTable);
  }

  /** Returns the tables of the reused name, as each running node knows them. */
  private Stream<TableMetadata> streamTables() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.findMetadata().stream())
        .flatMap(metadata -> metadata.tables().values().stream())
        .filter(table -> table.info().name().equals(NAME));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a check of the reused name ends", SimulatedCluster.TIMEOUT, future);
  }
}
