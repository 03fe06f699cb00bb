package io.lodestar.testkit.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.schema.RandomItemSchema;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ClientHistory;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.WriteRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table of a cluster, the clients and readers that use it, and their recorded history. */
public final class Workload {
  private static final int MAX_PROJECTED_CHANGE_COUNT = 200;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final ClientHistory history = new ClientHistory();
  private final List<RecordingClient> clients = new ArrayList<>();
  private final List<RecordingReader> readers = new ArrayList<>();
  private final List<Integer> buckets;
  private final Set<ErrorCode> projectionErrors = EnumSet.of(ErrorCode.UNAVAILABLE);
  private RecordingClient auditor;
  private HistoryScanner scanner;
  private boolean epochChangeAllowed;

  /** Creates the table, and waits until all of its replicas are healthy. */
  public static Workload createOnHealthyCluster(
      SimulatedCluster cluster, int bucketCount, int replicaCount) {
    var workload = new Workload(cluster, bucketCount, replicaCount);
    cluster.awaitHealthy();
    return workload;
  }

  /** Creates the table. Some of its replicas may be down. */
  public Workload(SimulatedCluster cluster, int bucketCount, int replicaCount) {
    this(cluster, ItemTable.PLAIN_SCHEMA, bucketCount, replicaCount);
  }

  /** Creates the table with a schema from {@link #drawSchema}. */
  public Workload(SimulatedCluster cluster, Schema schema, int bucketCount, int replicaCount) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    buckets = IntStream.range(0, bucketCount).boxed().toList();
    SimulatedClient client = cluster.startClient(SimulatedCluster.TIMEOUT);
    Table table =
        await(
            "the table is created",
            client
                .client()
                .createTableAsync(
                    TableSpec.of(ItemTable.NAME, schema)
                        .withBucketCount(bucketCount)
                        .withReplicaCount(replicaCount)));
    auditor = new RecordingClient(simulation, client, table, history);
    scanner = new HistoryScanner(simulation, table, history);
  }

  /** Draws a variant of the simulated table's schema. */
  public static Schema drawSchema(RandomGenerator random) {
    return RandomItemSchema.drawVariant(ItemTable.PLAIN_SCHEMA, ItemTable.ASSIGNED_COLUMNS, random);
  }

  public ClientHistory getHistory() {
    return history;
  }

  public TableInfo getTable() {
    return auditor.getTable().getInfo();
  }

  public long getGroupId(int bucket) {
    return GroupIds.of(getTable().id(), bucket);
  }

  /** Returns a client for administration, whose requests time out late. */
  public Lodestar getAdminClient() {
    return auditor.getClient().client();
  }

  public List<RecordingClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  /** Starts a client and waits until it has opened the table. */
  public RecordingClient addClient(Duration requestTimeout) {
    SimulatedClient client = cluster.startClient(requestTimeout);
    Table table = null;
    while (table == null) {
      // A short timeout can expire on nodes that are down.
      var opening = client.client().openTableAsync(ItemTable.NAME);
      table = await("the table is open", opening.exceptionally(this::ignoreTimeout));
    }
    var recording = new RecordingClient(simulation, client, table, history);
    clients.add(recording);
    return recording;
  }

  /** Starts a reader of all buckets from offset 0. */
  @CanIgnoreReturnValue
  public RecordingReader addReader(RecordingClient client, boolean prefersHistory) {
    return addReader(
        client,
        buckets.stream().collect(Collectors.toMap(bucket -> bucket, _ -> 0L)),
        prefersHistory);
  }

  @CanIgnoreReturnValue
  public RecordingReader addReader(
      RecordingClient client, Map<Integer, Long> startOffsets, boolean prefersHistory) {
    var reader = new RecordingReader(simulation, client, history, startOffsets, prefersHistory);
    if (epochChangeAllowed) {
      reader.allowEpochChange();
    }
    readers.add(reader);
    return reader;
  }

  public void closeReader(RecordingReader reader) {
    reader.close();
    readers.remove(reader);
  }

  /** Replaces the administration client, which may know only lost nodes and a lost column. */
  public void restartAdminClient() {
    auditor.getClient().process().kill();
    auditor = addClient(SimulatedCluster.TIMEOUT);
    clients.remove(auditor);
    scanner = new HistoryScanner(simulation, auditor.getTable(), history);
  }

  /** Ends all clients and readers, and keeps only the promises that survive a loss of data. */
  public void discardClients() {
    List.copyOf(readers).forEach(this::closeReader);
    clients.forEach(client -> client.getClient().process().kill());
    clients.clear();
    history.discardUnpublishedResults();
  }

  /** Lets streams report a new epoch, as they may once a node has been declared lost. */
  public void allowEpochChange() {
    epochChangeAllowed = true;
    projectionErrors.add(ErrorCode.FAILED_PRECONDITION);
    readers.forEach(RecordingReader::allowEpochChange);
  }

  /** Starts to read some of the changes that streams have delivered again, with random columns. */
  void readRandomProjection(RecordingClient client) {
    RandomGenerator random = simulation.getRandom();
    List<ItemChange> changes = history.listLeadingChanges(random.nextInt(buckets.size()));
    if (!changes.isEmpty()) {
      int startIndex = random.nextInt(changes.size());
      int endIndex = Math.min(changes.size(), startIndex + MAX_PROJECTED_CHANGE_COUNT);
      new ProjectionReader(
              simulation, client, changes.subList(startIndex, endIndex), projectionErrors)
          .start();
    }
  }

  /** Starts to scan a random bucket's history as of a random tiered offset. */
  public void scanRandomHistory() {
    RandomGenerator random = simulation.getRandom();
    scanner
        .fetchTieredOffsets()
        .thenAccept(
            tieredOffsets -> {
              int bucket = random.nextInt(tieredOffsets.length);
              if (tieredOffsets[bucket] > 0) {
                scanner.scan(bucket, 1 + random.nextLong(tieredOffsets[bucket]));
              }
            });
  }

  @CanIgnoreReturnValue
  public <T> T await(String description, CompletableFuture<T> future) {
    if (!future.isDone()) {
      simulation.runFor(Duration.ofMillis(10));
    }
    cluster.pollUntil(description, future::isDone);
    return future.join();
  }

  /**
   * Checks liveness and then P1 to P6. The faults must have ended, and nothing may submit further
   * requests. The cluster must become healthy, take a write for each bucket, deliver every change
   * to every reader and publish it in history, and each replica's index must equal the replay.
   */
  public void verify() {
    // The faults have ended, but a task that began on a slow disk could take seconds more.
    cluster.getNodes().forEach(node -> node.getHost().rescheduleSlowTasks());
    cluster.pollUntil(
        "all requests have completed",
        () ->
            clients.stream()
                .noneMatch(
                    client ->
                        client.getPendingCount() > 0 && client.getClient().process().isRunning()));
    cluster.awaitHealthy();
    writeToEveryBucket();
    addReader(auditor, false);
    Map<Integer, Long> endOffsets = awaitReaders();
    cluster.pollUntil("history holds " + endOffsets, () -> isTiered(endOffsets));
    endOffsets.forEach(
        (bucket, endOffset) ->
            cluster.pollUntil(
                "history can be scanned",
                () -> await("a scan ends", scanner.scan(bucket, endOffset))));
    Map<ItemKey, ItemChange> lastChanges = history.findLastChanges();
    var lookups = lastChanges.keySet().stream().map(auditor::lookup).toList();
    lookups.forEach(
        lookup ->
            checkState(await("a lookup is answered", lookup).isPresent(), "a final lookup failed"));
    history.checkPromises();
    new BlobChecker(cluster, getTable()).checkHistory();
    cluster.awaitHealthy();
    // Followers learn the last commit index with the next tick.
    simulation.runFor(Duration.ofMillis(300));
    new IndexChecker(cluster, getTable(), lastChanges).checkReplicas(endOffsets);
    cluster.pollUntil(
        "every request has released its credit", () -> cluster.countRequestBytes() == 0);
  }

  private @Nullable Table ignoreTimeout(Throwable failure) {
    RecordingClient.checkFailure(simulation, failure, Set.of(ErrorCode.UNAVAILABLE));
    return null;
  }

  /** Fails unless each bucket applies a write. */
  public void writeToEveryBucket() {
    writeToEveryBucket(auditor);
  }

  /** Like {@link #writeToEveryBucket()}, and returns the time that the slowest write took. */
  @CanIgnoreReturnValue
  public Duration writeToEveryBucket(RecordingClient client) {
    long maxNanos = 0;
    Set<Integer> writtenBuckets = new HashSet<>();
    for (long shop = -1; writtenBuckets.size() < buckets.size(); shop--) {
      var operation = new Operation(Operation.Kind.ADD_STOCK, new ItemKey(shop, 0), 1, "");
      long startNanos = simulation.getNanoTime();
      WriteRecord write = await("a write completes", client.write(operation));
      maxNanos = Math.max(maxNanos, simulation.getNanoTime() - startNanos);
      if (write.outcome() != WriteRecord.Outcome.APPLIED) {
        throw new AssertionError("liveness: a healthy cluster did not apply " + write);
      }
      writtenBuckets.add(write.bucket());
    }
    return Duration.ofNanos(maxNanos);
  }

  private Map<Integer, Long> awaitReaders() {
    var finder = new OffsetFinder(getContext(auditor.getTable()));
    Map<Integer, Long> endOffsets =
        await("the end offsets are known", finder.findEndOffsets(buckets)).getOffsets();
    for (RecordingReader reader : readers) {
      reader.setStalled(false);
    }
    for (RecordingReader reader : readers) {
      cluster.pollUntil(
          "a reader at " + reader.getPositions() + " reaches " + endOffsets,
          () ->
              reader.getPositions().entrySet().stream()
                  .allMatch(
                      entry -> entry.getValue() >= requireNonNull(endOffsets.get(entry.getKey()))));
    }
    return endOffsets;
  }

  private boolean isTiered(Map<Integer, Long> endOffsets) {
    long[] tieredOffsets = await("the tiered offsets are known", scanner.fetchTieredOffsets());
    return endOffsets.entrySet().stream()
        .allMatch(entry -> tieredOffsets[entry.getKey()] >= entry.getValue());
  }
}
