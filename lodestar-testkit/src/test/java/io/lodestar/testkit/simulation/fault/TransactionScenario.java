package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.transaction.StockTables.ID;
import static io.lodestar.testkit.transaction.StockTables.STOCK;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.internal.transaction.TransactionAdmin;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionMetrics;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.transaction.StockTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Two tables of one bucket each. Node 1 leads the coordinator's and node 2 the participant's, so
 * that a test can drop or delay their messages.
 */
final class TransactionScenario {
  static final long INITIAL_STOCK = 10;

  /** The coordinator's row. The participant's rows are 1 to 3. */
  static final long ORDER_ID = 1000;

  final Simulation simulation = new Simulation(1);
  final SimulatedCluster cluster;
  final Lodestar client;
  final Table coordinator;
  final Table participant;

  /** The messages that {@link #dropMessages} has taken. */
  final List<TransactionMessage> droppedMessages = new ArrayList<>();

  private final List<TransactionMessage> injectedMessages = new ArrayList<>();
  private Predicate<TransactionMessage> isDropped = _ -> false;
  private int keyCount;

  TransactionScenario(int nodeCount, Map<String, String> settings) {
    Map<String, String> allSettings = new TreeMap<>(settings);
    allSettings.put("balance.enabled", "false");
    cluster = new SimulatedCluster(simulation, 3, allSettings);
    client = cluster.startClient(Duration.ofSeconds(60)).client();
    coordinator =
        await(client.createTableAsync(StockTables.createSpec("orders").withBucketCount(1)));
    participant =
        await(client.createTableAsync(StockTables.createSpec("inventory").withBucketCount(1)));
    while (cluster.getNodes().size() < nodeCount) {
      cluster.addNode();
    }
    cluster.awaitHealthy();
    makeLeader(coordinator, 1);
    makeLeader(participant, 2);
    await(coordinator.writeAsync(setStock(ORDER_ID, INITIAL_STOCK)));
    await(participant.writeAsync(setStock(1, INITIAL_STOCK)));
    simulation.getNetwork().setFrameFilter((TransactionMessageFilter) this::filterMessages);
  }

  static Write setStock(long id, long stock) {
    return Write.upsert(Row.of(ID, id).withValue(STOCK, stock));
  }

  static Write addStock(long id, long amount) {
    return Write.update(Row.of(ID, id), STOCK.addValue(amount));
  }

  static Write takeStock(long id, long quantity) {
    return addStock(id, -quantity).withGuard(STOCK.isAtLeast(quantity));
  }

  /** Commits {@code write} to the participant, and adds 1 to the coordinator's row. */
  CompletableFuture<TransactionResult> commit(Write write) {
    return commit(write, createKey());
  }

  CompletableFuture<TransactionResult> commit(Write write, String key) {
    return commit(
        new Transaction().addWrite(participant, write).addWrite(coordinator, addStock(ORDER_ID, 1)),
        key);
  }

  CompletableFuture<TransactionResult> commit(Transaction transaction, String key) {
    return key == null
        ? client.commitTransactionAsync(transaction)
        : client.commitTransactionAsync(transaction, key);
  }

  /** Returns a new key whose time makes {@link #coordinator} coordinate. */
  String createKey() {
    var transaction =
        new EncodedTransaction(
            List.of(
                encodeDelete(coordinator, ORDER_ID),
                encodeDelete(participant, 1),
                encodeDelete(participant, 2),
                encodeDelete(participant, 3)));
    for (long millis = TimeUnit.MICROSECONDS.toMillis(simulation.getTrueTimeMicros()); ; millis++) {
      String key = millis + "/" + ++keyCount;
      if (transaction.selectCoordinator(KeyIdentity.ofOwnKey(key)) == 0) {
        return key;
      }
    }
  }

  /** Starts a transaction, and returns once it is decided and the participant lacks the commit. */
  CompletableFuture<TransactionResult> commitUntilDecided(Write write, String key) {
    dropMessages(TransactionMessage.Commit.class::isInstance);
    CompletableFuture<TransactionResult> result = commit(write, key);
    runUntil("a commit is dropped", () -> !droppedMessages.isEmpty());
    return result;
  }

  CompletableFuture<TransactionResult> commitUntilDecided(Write write) {
    return commitUntilDecided(write, createKey());
  }

  void dropMessages(Predicate<TransactionMessage> condition) {
    isDropped = condition;
    droppedMessages.clear();
  }

  void deliverMessages() {
    isDropped = _ -> false;
  }

  /** Adds a delayed copy of a message to the next frame of messages that node 2 gets. */
  void injectMessage(TransactionMessage message) {
    injectedMessages.add(message);
  }

  long readStock(Table table, long id) {
    return await(table.lookupRowAsync(Row.of(ID, id)))
        .map(stored -> stored.row().getValue(STOCK))
        .orElse(-1L);
  }

  List<PendingTransaction> listTransactions() {
    return await(getAdmin().listTransactions(Duration.ZERO));
  }

  TransactionAdmin getAdmin() {
    return new TransactionAdmin(getContext(client));
  }

  boolean hasProblem(HealthProblem.Kind kind) {
    return await(getContext(client).call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE))
        .problems()
        .stream()
        .anyMatch(problem -> problem.kind() == kind);
  }

  long countEvents(TransactionMetrics.Event event) {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .flatMap(node -> node.getNode().getShards().stream())
        .mapToLong(
            shard -> shard.getTransactions().getMetrics().copyCounts().getOrDefault(event, 0L))
        .sum();
  }

  Optional<Bucket> findBucket(Table table, int nodeId) {
    return cluster.getNode(nodeId).listBuckets().stream()
        .filter(bucket -> bucket.getGroupId() == table.getInfo().getGroupId(0))
        .findAny();
  }

  void makeLeader(Table table, int nodeId) {
    long groupId = table.getInfo().getGroupId(0);
    cluster.pollUntil(
        "node " + nodeId + " leads " + table.getInfo().name(),
        () -> {
          cluster
              .findLeader(groupId)
              .flatMap(leader -> leader.findReplica(groupId))
              .ifPresent(replica -> replica.transferLeadership(nodeId));
          return findBucket(table, nodeId).filter(Bucket::isLeader).isPresent();
        });
  }

  void awaitResolution() {
    cluster.pollUntil(
        "no replica has an unfinished transaction",
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .noneMatch(bucket -> bucket.getTransactionTable().hasUnfinishedAttempts()));
  }

  @CanIgnoreReturnValue
  <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }

  void runUntil(String description, BooleanSupplier condition) {
    simulation.runUntil(description, SimulatedCluster.TIMEOUT, condition);
  }

  void runMillis(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  private static EncodedTransaction.Element encodeDelete(Table table, long id) {
    var key = new RowBuilder(table.getInfo().schema());
    key.set(0, id);
    var output = new ByteWriter();
    OperationWriter.writeDelete(output, key, List.of());
    return new EncodedTransaction.Element(table.getInfo(), output.toByteArray());
  }

  private List<TransactionMessage> filterMessages(
      String targetHost, List<TransactionMessage> messages) {
    List<TransactionMessage> delivered = new ArrayList<>();
    messages.forEach(
        message -> (isDropped.test(message) ? droppedMessages : delivered).add(message));
    if (targetHost.equals("node2")) {
      delivered.addAll(injectedMessages);
      injectedMessages.clear();
    }
    return delivered;
  }
}
