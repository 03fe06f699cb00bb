package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.Write;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.transaction.StockKey;
import io.lodestar.testkit.transaction.StockOperation;
import io.lodestar.testkit.transaction.StockOperation.Condition;
import io.lodestar.testkit.transaction.StockOperation.Kind;
import io.lodestar.testkit.transaction.StockTables;
import io.lodestar.testkit.transaction.TransactionEvent;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionEvent.StockCut;
import io.lodestar.testkit.transaction.TransactionEvent.StockLookup;
import io.lodestar.testkit.transaction.TransactionEvent.TransactionAttempt;
import io.lodestar.testkit.transaction.TransactionGenerator;
import io.lodestar.testkit.transaction.TransactionOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends transactions, plain writes, lookups and cuts to a few rows of two tables, and records them.
 * Some transactions are baskets, which move units from the first table to an order in the second.
 * Some also write to a third table, which the run may drop, and whose operations are not recorded.
 */
public final class TransactionLoad {
  /** {@code meanInterval} is between two requests of all clients together. */
  public record Shape(int bucketCount, int keyCount, Duration meanInterval) {}

  public static final List<String> TABLE_NAMES = List.of("inventory", "orders", "droppable");
  public static final int CHECKED_TABLE_COUNT = 2;

  /** The rows of baskets start here, above those of the generator. */
  public static final long FIRST_BASKET_ID = 1_000_000;

  public static final int SKU_COUNT = 6;
  public static final long UNITS_PER_SKU = 30;

  private static final int MAX_PENDING_COUNT = 150;
  private static final List<Duration> CLIENT_TIMEOUTS =
      List.of(Duration.ofMillis(700), Duration.ofSeconds(4), Duration.ofSeconds(15));

  private record Client(SimulatedClient process, List<Table> tables, Set<Call> calls) {}

  /** A transaction or a plain write. {@code key} is null if nobody repeats it. */
  private record Request(
      long id, List<StockOperation> operations, int checkedCount, @Nullable String key) {}

  private static final class Call {
    final Request request;
    final long startNanos;

    Call(Request request, long startNanos) {
      this.request = request;
      this.startNanos = startNanos;
    }
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Shape shape;
  private final TransactionGenerator generator;
  private final List<Client> clients = new ArrayList<>();
  private final List<TransactionEvent> events = new ArrayList<>();
  private final List<Request> keyedRequests = new ArrayList<>();
  private long lastId;
  private boolean isStopped;

  /** Creates the tables, stocks the SKUs and starts the load. */
  public TransactionLoad(SimulatedCluster cluster, Shape shape) {
    this.cluster = cluster;
    this.shape = shape;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    generator = new TransactionGenerator(CHECKED_TABLE_COUNT, shape.keyCount());
    Lodestar admin = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    for (String name : TABLE_NAMES) {
      int bucketCount =
          name.equals(TABLE_NAMES.getFirst()) ? shape.bucketCount() : random.nextInt(1, 3);
      await(admin.createTableAsync(StockTables.createSpec(name).withBucketCount(bucketCount)));
    }
    cluster.awaitHealthy();
    for (Duration timeout : CLIENT_TIMEOUTS) {
      clients.add(startClient(timeout, TABLE_NAMES.size()));
    }
    // Two more, to be killed.
    clients.add(startClient(CLIENT_TIMEOUTS.getLast(), TABLE_NAMES.size()));
    clients.add(startClient(CLIENT_TIMEOUTS.getLast(), TABLE_NAMES.size()));
    submit(clients.getLast(), createRequest(listRestocks(), /* isKeyed= */ false));
    awaitCalls();
    scheduleRequest();
    scheduleCut();
  }

  public List<TransactionEvent> getEvents() {
    return events;
  }

  /** Kills a client with its calls in flight, unless few are left. */
  public void killClient() {
    if (clients.size() > CLIENT_TIMEOUTS.size()) {
      discardClient(clients.remove(random.nextInt(clients.size())));
    }
  }

  /** Ends the load. The calls in flight go on, unless {@code killsClients}. */
  public void stop(boolean killsClients) {
    isStopped = true;
    if (killsClients) {
      clients.forEach(this::discardClient);
      clients.clear();
    }
  }

  public void awaitCalls() {
    cluster.pollUntil(
        "all transactions have completed",
        () -> clients.stream().allMatch(client -> client.calls().isEmpty()));
  }

  /** Repeats some keyed transactions, and requests a cut, which must succeed. */
  public void submitFinalRequests() {
    Client client = startClient(Duration.ofSeconds(60), CHECKED_TABLE_COUNT);
    clients.add(client);
    keyedRequests.stream()
        .filter(request -> request.checkedCount() == request.operations().size())
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(request -> submit(client, request));
    await(requestCut(client, 0, CHECKED_TABLE_COUNT));
    awaitCalls();
  }

  /** Appends the whole changelog of the checked tables to the events. */
  public void readChanges() {
    Client reader = startClient(SimulatedCluster.TIMEOUT, CHECKED_TABLE_COUNT);
    for (int tableIndex = 0; tableIndex < CHECKED_TABLE_COUNT; tableIndex++) {
      readChanges(tableIndex, reader.tables().get(tableIndex));
    }
  }

  private void readChanges(int tableIndex, Table table) {
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    long changeCount =
        await(new OffsetFinder(getContext(table)).findEndOffsets(buckets))
            .getOffsets()
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    List<StockChange> changes = new ArrayList<>();
    try (ChangeStream stream =
        await(table.openStreamAsync(StreamOptions.DEFAULT.withStart(StreamStart.EARLIEST)))) {
      cluster.pollUntil(
          "the changes of the transactions are read",
          () -> {
            for (Change change; (change = stream.nextChange(Duration.ZERO)) != null; ) {
              changes.add(StockTables.toChange(tableIndex, change));
            }
            return changes.size() >= changeCount;
          });
    }
    events.addAll(changes);
  }

  private Client startClient(Duration timeout, int tableCount) {
    SimulatedClient process = cluster.startClient(timeout);
    List<Table> tables = new ArrayList<>();
    while (tables.size() < tableCount) {
      // A short timeout can expire on nodes that are down.
      Table table =
          await(
              process
                  .client()
                  .openTableAsync(TABLE_NAMES.get(tables.size()))
                  .exceptionally(
                      failure -> {
                        RecordingClient.checkFailure(
                            simulation, failure, Set.of(ErrorCode.UNAVAILABLE));
                        return null;
                      }));
      if (table != null) {
        tables.add(table);
      }
    }
    return new Client(process, tables, new LinkedHashSet<>());
  }

  private void discardClient(Client client) {
    client.process().process().kill();
    List.copyOf(client.calls())
        .forEach(call -> finishCall(client, call, TransactionOutcome.UNKNOWN));
  }

  private void scheduleRequest() {
    simulation.schedule(
        Duration.ofNanos(
            (long) (random.nextExponential() * (double) shape.meanInterval().toNanos())),
        () -> {
          if (!isStopped) {
            Client client = clients.get(random.nextInt(clients.size()));
            if (client.calls().size() < MAX_PENDING_COUNT) {
              submitRandomRequest(client);
            }
            scheduleRequest();
          }
        });
  }

  private void scheduleCut() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(600)),
        () -> {
          if (!isStopped) {
            int firstIndex = random.nextInt(4) == 0 ? 1 : 0;
            int endIndex = firstIndex == 0 && random.nextInt(4) == 0 ? 1 : CHECKED_TABLE_COUNT;
            requestCut(clients.get(random.nextInt(clients.size())), firstIndex, endIndex)
                .exceptionally(
                    failure -> {
                      RecordingClient.checkFailure(
                          simulation, failure, Set.of(ErrorCode.UNAVAILABLE));
                      return null;
                    });
            scheduleCut();
          }
        });
  }

  private CompletableFuture<@Nullable Void> requestCut(
      Client client, int firstIndex, int endIndex) {
    long startNanos = simulation.getNanoTime();
    List<Table> tables = client.tables().subList(firstIndex, endIndex);
    return CutFinder.findCut(tables.stream().map(ClientInternals::getContext).toList())
        .thenAccept(
            positions -> {
              Map<Integer, Map<Integer, Long>> endOffsets = new TreeMap<>();
              positions.forEach(
                  position ->
                      endOffsets.put(firstIndex + endOffsets.size(), position.getOffsets()));
              events.add(new StockCut(startNanos, endOffsets));
            });
  }

  private void submitRandomRequest(Client client) {
    int choice = random.nextInt(20);
    if (choice < 2) {
      lookUpRow(client, generator.drawKey(random));
    } else if (choice < 7) {
      writeRow(client, createRequest(List.of(generator.drawWrite(random)), random.nextInt(4) == 0));
    } else if (choice < 9 && !keyedRequests.isEmpty()) {
      int age = random.nextInt(Math.min(keyedRequests.size(), 8));
      submit(client, keyedRequests.get(keyedRequests.size() - 1 - age));
    } else {
      Request request =
          createRequest(
              choice < 13 ? drawBasket() : generator.drawTransaction(random), random.nextBoolean());
      if (random.nextInt(5) == 0 && request.operations().size() < 99) {
        request = addDroppableOperation(request);
      }
      if (request.key() != null) {
        keyedRequests.add(request);
      }
      submit(client, request);
    }
  }

  private Request createRequest(List<StockOperation> operations, boolean isKeyed) {
    long id = ++lastId;
    String key = TimeUnit.MICROSECONDS.toMillis(simulation.getTrueTimeMicros()) + "/" + id;
    return new Request(id, operations, operations.size(), isKeyed ? key : null);
  }

  private Request addDroppableOperation(Request request) {
    List<StockOperation> operations = new ArrayList<>(request.operations());
    var key = new StockKey(CHECKED_TABLE_COUNT, random.nextInt(shape.keyCount()));
    operations.add(new StockOperation(key, Kind.ADD, 1, Condition.NONE, 0));
    return new Request(request.id(), operations, request.checkedCount(), request.key());
  }

  private static List<StockOperation> listRestocks() {
    return LongStream.range(0, SKU_COUNT)
        .mapToObj(sku -> new StockKey(0, FIRST_BASKET_ID + sku))
        .map(key -> new StockOperation(key, Kind.ADD, UNITS_PER_SKU, Condition.NONE, 0))
        .toList();
  }

  private List<StockOperation> drawBasket() {
    List<StockOperation> operations = new ArrayList<>();
    long unitCount = 0;
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      var sku = new StockKey(0, FIRST_BASKET_ID + random.nextInt(SKU_COUNT));
      long quantity = random.nextInt(1, 3);
      operations.add(new StockOperation(sku, Kind.ADD, -quantity, Condition.AT_LEAST, quantity));
      unitCount += quantity;
    }
    var order = new StockKey(1, FIRST_BASKET_ID + lastId);
    operations.add(new StockOperation(order, Kind.UPSERT, unitCount, Condition.ABSENT, 0));
    return operations;
  }

  private void submit(Client client, Request request) {
    Transaction transaction =
        StockTables.toTransaction(client.tables(), request.id(), request.operations());
    startCall(
        client,
        request,
        (request.key() == null
                ? client.process().client().commitTransactionAsync(transaction)
                : client.process().client().commitTransactionAsync(transaction, request.key()))
            .thenApply(StockTables::toOutcome));
  }

  private void writeRow(Client client, Request request) {
    StockOperation operation = request.operations().getFirst();
    Table table = client.tables().get(operation.key().tableIndex());
    Write write = StockTables.toWrite(operation, StockOperation.computeTag(request.id(), 0));
    String key = request.key();
    startCall(
        client,
        request,
        (key == null ? table.writeAsync(write) : table.writeAsync(write, key))
            .thenApply(StockTables::toOutcome));
  }

  private void startCall(
      Client client, Request request, CompletableFuture<TransactionOutcome> outcome) {
    var call = new Call(request, simulation.getNanoTime());
    client.calls().add(call);
    outcome
        .exceptionally(TransactionLoad::convertFailure)
        .thenAccept(known -> finishCall(client, call, known))
        .exceptionally(
            failure -> {
              simulation.fail("a transaction failed: " + failure, failure);
              return null;
            });
  }

  private static TransactionOutcome convertFailure(Throwable failure) {
    String message = failure.toString();
    boolean isRefused = message.contains("dropped") || message.contains("over a minute ahead");
    return isRefused && !message.contains("OutcomeUnknownException")
        ? TransactionOutcome.UNAVAILABLE
        : StockTables.toOutcome(failure);
  }

  private void finishCall(Client client, Call call, TransactionOutcome outcome) {
    if (!client.calls().remove(call)) {
      return;
    }
    Request request = call.request;
    events.add(
        new TransactionAttempt(
            request.operations().size() > 1 ? "transaction" : "write",
            call.startNanos,
            simulation.getNanoTime(),
            request.id(),
            request.operations().subList(0, request.checkedCount()),
            outcome.status() == TransactionOutcome.Status.APPLIED
                ? TransactionOutcome.ofApplied(
                    outcome.positions().subList(0, request.checkedCount()))
                : outcome));
  }

  private void lookUpRow(Client client, StockKey key) {
    long startNanos = simulation.getNanoTime();
    client
        .tables()
        .get(key.tableIndex())
        .lookupRowAsync(StockTables.toKeyRow(key))
        .thenAccept(
            row ->
                events.add(
                    new StockLookup(
                        startNanos,
                        simulation.getNanoTime(),
                        key,
                        StockTables.toStockRow(row.map(StoredRow::row).orElse(null)))));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(
        "a call for the stock tables completes", SimulatedCluster.TIMEOUT, future);
  }
}
