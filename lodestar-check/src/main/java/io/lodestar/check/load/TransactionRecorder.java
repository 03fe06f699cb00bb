package io.lodestar.check.load;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lodestar.check.endpoint.ClientCredentials;
import io.lodestar.check.endpoint.TransactionEndpoints;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.internal.transaction.TransactionAdmin;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.admin.TransactionRpcs.State;
import io.lodestar.testkit.event.Event.StockEvent;
import io.lodestar.testkit.event.Event.TransactionInDoubt;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.transaction.StockKey;
import io.lodestar.testkit.transaction.StockOperation;
import io.lodestar.testkit.transaction.StockTables;
import io.lodestar.testkit.transaction.TransactionEvent;
import io.lodestar.testkit.transaction.TransactionEvent.StockCut;
import io.lodestar.testkit.transaction.TransactionEvent.StockLookup;
import io.lodestar.testkit.transaction.TransactionEvent.TransactionAttempt;
import io.lodestar.testkit.transaction.TransactionGenerator;
import io.lodestar.testkit.transaction.TransactionOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records transactions of every interface, and plain requests, on two small tables. */
final class TransactionRecorder implements AutoCloseable {
  /** One transaction can lock all rows of both tables. */
  private static final int KEY_COUNT = 50;

  private static final int REMEMBERED_TRANSACTION_COUNT = 200;

  private interface Committer {
    CompletableFuture<TransactionOutcome> commitTransaction(
        long transactionId, List<StockOperation> operations, @Nullable String idempotencyKey);
  }

  private record Submission(
      long id, List<StockOperation> operations, @Nullable String idempotencyKey) {}

  private final EventLog log;
  private final RecordingClient recordingClient;
  private final TransactionGenerator generator = new TransactionGenerator(2, KEY_COUNT);
  private final Lodestar client;
  private final List<Table> tables;
  private final TransactionEndpoints endpoints;
  private final Map<String, Committer> committers = new LinkedHashMap<>();

  /** Used by the one thread that calls {@link #repeatTransactions}. */
  private final List<Submission> keyedSubmissions = new ArrayList<>();

  TransactionRecorder(
      EventLog log,
      RecordingClient recordingClient,
      String servers,
      List<String> httpAddresses,
      String namePrefix,
      int replicaCount) {
    this.log = log;
    this.recordingClient = recordingClient;
    client = Lodestar.connectToCluster(ClientCredentials.createConfig(servers));
    List<String> names = List.of(namePrefix + "_a", namePrefix + "_b");
    tables =
        names.stream()
            .map(name -> StockTables.createSpec(name).withBucketCount(4))
            .map(spec -> client.createTable(spec.withReplicaCount(replicaCount)))
            .toList();
    endpoints = new TransactionEndpoints(servers, httpAddresses, names);
    committers.put("java", createJavaCommitter(tables));
    // Shorter than a failover after a pause, so that many outcomes are unknown.
    committers.put(
        "java-short-timeout",
        createJavaCommitter(
            Lists.transform(tables, table -> table.withRequestTimeout(Duration.ofMillis(700)))));
    committers.put("http", endpoints::commitOverHttp);
    committers.put("cli", endpoints::commitWithCommand);
  }

  List<String> listInterfaces() {
    return List.copyOf(committers.keySet());
  }

  /** The future completes normally, after the attempt is logged. */
  CompletableFuture<?> submitTransaction(String interfaceName) {
    return submitAttempt(interfaceName, drawSubmission(null));
  }

  /** Sends a new transaction and an earlier one, each through two interfaces at the same time. */
  void repeatTransactions() {
    var random = ThreadLocalRandom.current();
    if (keyedSubmissions.size() == REMEMBERED_TRANSACTION_COUNT) {
      keyedSubmissions.removeFirst();
    }
    keyedSubmissions.add(drawSubmission(IdempotencyKeys.generateKey()));
    Submission earlier = keyedSubmissions.get(random.nextInt(keyedSubmissions.size()));
    List<CompletableFuture<?>> attempts = new ArrayList<>();
    for (Submission submission : List.of(keyedSubmissions.getLast(), earlier)) {
      attempts.add(submitAttempt("java-short-timeout", submission));
      attempts.add(submitAttempt(random.nextBoolean() ? "http" : "cli", submission));
    }
    attempts.forEach(CompletableFuture::join);
  }

  CompletableFuture<?> submitPlainWrite() {
    StockOperation operation = generator.drawWrite(ThreadLocalRandom.current());
    var submission = new Submission(recordingClient.allocateId(), List.of(operation), null);
    long tag = StockOperation.computeTag(submission.id(), 0);
    return recordAttempt(
        "java-plain",
        submission,
        () ->
            tables
                .get(operation.key().tableIndex())
                .writeAsync(StockTables.toWrite(operation, tag))
                .thenApply(StockTables::toOutcome)
                .exceptionally(StockTables::toOutcome));
  }

  void lookUpRow() {
    StockKey key = generator.drawKey(ThreadLocalRandom.current());
    long startNanos = log.getNanos();
    Optional<StoredRow> row = tables.get(key.tableIndex()).lookupRow(StockTables.toKeyRow(key));
    addEvent(
        new StockLookup(
            startNanos,
            log.getNanos(),
            key,
            StockTables.toStockRow(row.map(StoredRow::row).orElse(null))));
  }

  void findJavaCut() {
    recordCut(() -> client.findCut(tables));
  }

  void findHttpCut() {
    recordCut(endpoints::findCutOverHttp);
  }

  private void recordCut(Supplier<List<TablePosition>> call) {
    long startNanos = log.getNanos();
    List<TablePosition> positions = call.get();
    addEvent(
        new StockCut(
            startNanos,
            Map.of(0, positions.getFirst().getOffsets(), 1, positions.getLast().getOffsets())));
  }

  /** Follows the runbook for the transactions that a declared loss has left in doubt. */
  void resolveTransactionsInDoubt() {
    var admin = new TransactionAdmin(getContext(client));
    List<PendingTransaction> parts;
    try {
      parts = admin.listTransactions(Duration.ofSeconds(5)).join();
    } catch (CompletionException e) {
      throw new UnavailableException("the transactions cannot be listed");
    }
    for (PendingTransaction part : parts) {
      if (List.of(State.IN_DOUBT, State.APPLIED, State.INCOMPLETE).contains(part.state())) {
        log.addEvent(new TransactionInDoubt(log.getNanos(), part.toString()));
        boolean isCommit =
            parts.stream()
                .anyMatch(other -> other.id().equals(part.id()) && other.state() == State.APPLIED);
        // The next call repeats a resolution that has failed.
        var unused = admin.resolveTransaction(part.id(), isCommit).handle((_, _) -> true).join();
      }
    }
  }

  /** Succeeds only once no earlier transaction holds a row. Call it after the load. */
  void lockAllRows() {
    resolveTransactionsInDoubt();
    List<StockOperation> operations = new ArrayList<>();
    for (int index = 0; index < tables.size() * KEY_COUNT; index++) {
      operations.add(
          new StockOperation(
              new StockKey(index / KEY_COUNT, index % KEY_COUNT),
              StockOperation.Kind.SET,
              0,
              StockOperation.Condition.NONE,
              0));
    }
    var submission = new Submission(recordingClient.allocateId(), operations, null);
    if (!submitAttempt("java", submission).join().hasFinalStatus()) {
      throw new UnavailableException("the transaction on all rows has no result");
    }
  }

  void recordFinalChanges() {
    List<TransactionEvent> changes = new ArrayList<>();
    for (Table table : tables) {
      try (ChangeStream stream =
          table.openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
        stream.forEachChange(
            change -> changes.add(StockTables.toChange(tables.indexOf(table), change)));
      }
    }
    changes.forEach(this::addEvent);
  }

  @Override
  public void close() {
    endpoints.close();
    client.close();
  }

  private Committer createJavaCommitter(List<Table> handles) {
    return (id, operations, key) -> {
      Transaction transaction = StockTables.toTransaction(handles, id, operations);
      return (key == null
              ? client.commitTransactionAsync(transaction)
              : client.commitTransactionAsync(transaction, key))
          .thenApply(StockTables::toOutcome)
          .exceptionally(StockTables::toOutcome);
    };
  }

  private Submission drawSubmission(@Nullable String idempotencyKey) {
    return new Submission(
        recordingClient.allocateId(),
        generator.drawTransaction(ThreadLocalRandom.current()),
        idempotencyKey);
  }

  private CompletableFuture<TransactionOutcome> submitAttempt(String name, Submission submission) {
    return recordAttempt(
        name,
        submission,
        () ->
            requireNonNull(committers.get(name))
                .commitTransaction(
                    submission.id(), submission.operations(), submission.idempotencyKey()));
  }

  private CompletableFuture<TransactionOutcome> recordAttempt(
      String name, Submission submission, Supplier<CompletableFuture<TransactionOutcome>> call) {
    long startNanos = log.getNanos();
    return call.get()
        .handle(
            (result, failure) -> {
              if (failure != null) {
                recordingClient.logFailure(name + " transaction", failure);
              }
              TransactionOutcome outcome = failure == null ? result : TransactionOutcome.UNKNOWN;
              addEvent(
                  new TransactionAttempt(
                      name,
                      startNanos,
                      log.getNanos(),
                      submission.id(),
                      submission.operations(),
                      outcome));
              return outcome;
            });
  }

  private void addEvent(TransactionEvent event) {
    log.addEvent(new StockEvent(event));
  }
}
