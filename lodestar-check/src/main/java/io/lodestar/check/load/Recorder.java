package io.lodestar.check.load;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.check.endpoint.CommandEndpoint;
import io.lodestar.check.endpoint.Endpoint;
import io.lodestar.check.endpoint.HttpApiEndpoint;
import io.lodestar.check.endpoint.JavaEndpoint;
import io.lodestar.check.endpoint.KafkaChangeSource;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.client.LeadershipProof;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.Event.Header;
import io.lodestar.testkit.event.Event.ReaderCommit;
import io.lodestar.testkit.event.Event.ReaderOffsets;
import io.lodestar.testkit.event.Event.Trailer;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs clients of every interface on a new table, and logs what they send and receive. */
public final class Recorder implements AutoCloseable {

  private static final int BUCKET_COUNT = 6;
  private static final int MAX_PENDING_REQUEST_COUNT = 2000;
  private static final int MAX_PENDING_HTTP_REQUEST_COUNT = 32;
  private static final int MAX_OPEN_ATTEMPT_COUNT = 30;
  private static final int MAX_ADDED_COLUMN_COUNT = 20;

  /** For each final request. It equals the promised history lag. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

  private final String tableName = "promises_" + Long.toString(System.currentTimeMillis(), 36);
  private final EventLog log;
  private final RequestGenerator generator = new RequestGenerator();
  private final RecordingClient client;
  private final RandomReads reads;
  private final CommandEndpoint command;
  private final TableProbe tableProbe;
  private final SelectionGenerator selections;
  private final RetentionProbe retentionProbe;
  private final TtlProbe ttlProbe;
  private final SchemaProbe schemaProbe;
  private final HistorySampler history;
  private final TransactionRecorder transactions;
  private final ReusedNameAdmin reusedNameAdmin;
  private final List<ReusedNameClient> reusedNameClients = new ArrayList<>();
  private final HttpApiEndpoint http;
  private final JavaEndpoint longTimeoutClient;
  private final JavaEndpoint shortTimeoutClient;
  private final List<ResumingReader> followers = new ArrayList<>();
  private final List<Thread> loadThreads = new ArrayList<>();
  private final List<Thread> followerThreads = new ArrayList<>();
  private final List<String> addedColumns = new ArrayList<>();
  private final AtomicInteger lastColumnNumber = new AtomicInteger();
  private volatile boolean loading = true;
  private volatile boolean following = true;

  /** Creates the tables. {@code schema} is from {@link ItemRows#drawSchema}. */
  public Recorder(
      EventLog log, String servers, List<String> httpAddresses, int replicaCount, Schema schema) {
    this.log = log;
    log.addEvent(
        new Header(
            EventLog.FORMAT_VERSION, tableName, BUCKET_COUNT, schema, log.getOriginMicros()));
    client = new RecordingClient(log, schema, generator);
    selections = new SelectionGenerator(schema, generator);
    reads = new RandomReads(client, generator, selections);
    command = new CommandEndpoint(servers, tableName, schema);
    command.runCommand(
        "table",
        "create",
        tableName,
        "--columns=" + Column.formatList(schema.getColumns()),
        "--primary-key=" + String.join(",", schema.getPrimaryKey()),
        "--bucket-key=" + String.join(",", schema.getBucketKey()),
        "--buckets=" + BUCKET_COUNT,
        "--replicas=" + replicaCount);
    tableProbe = new TableProbe(client, servers, httpAddresses, tableName, replicaCount);
    http = new HttpApiEndpoint(httpAddresses, tableName, schema);
    longTimeoutClient =
        new JavaEndpoint(
            "java",
            servers,
            tableName,
            schema,
            Duration.ofSeconds(30),
            LeadershipProof.THREE_HOP,
            MAX_OPEN_ATTEMPT_COUNT);
    // Shorter than a failover after a pause, so that many outcomes are unknown.
    shortTimeoutClient =
        new JavaEndpoint(
            "java-short-timeout",
            servers,
            tableName,
            schema,
            Duration.ofMillis(700),
            LeadershipProof.READ_INDEX,
            MAX_OPEN_ATTEMPT_COUNT);
    command.bindToTable(longTimeoutClient.getTable().getInfo().uuid());
    http.bindToTable(longTimeoutClient.getTable().getInfo().uuid());
    history = new HistorySampler(log, longTimeoutClient.getTable(), command);
    retentionProbe = new RetentionProbe(log, servers, tableName + "_expiring", replicaCount);
    ttlProbe = new TtlProbe(log, servers, tableName + "_ttl", replicaCount);
    schemaProbe = new SchemaProbe(servers, tableName + "_altered", replicaCount);
    transactions =
        new TransactionRecorder(
            log, client, servers, httpAddresses, tableName + "_stock", replicaCount);
    List<String> serverList = Splitter.on(',').splitToList(servers);
    String reusedName = tableName + "_reused";
    reusedNameAdmin = new ReusedNameAdmin(log, serverList, reusedName, replicaCount);
    for (int index = 0; index < serverList.size(); index++) {
      reusedNameClients.add(
          new ReusedNameClient(
              log,
              client,
              serverList.get(index),
              httpAddresses.get(index % httpAddresses.size()),
              reusedName));
    }
  }

  /**
   * Starts clients that together submit about {@code writesPerSecond} writes, and as many lookups.
   */
  public void startLoad(int writesPerSecond) {
    retryUntilRecovered("first writes", this::writeAllOwners);
    startRequests(longTimeoutClient, 0.45 * writesPerSecond, MAX_PENDING_REQUEST_COUNT);
    startRequests(shortTimeoutClient, 0.4 * writesPerSecond, MAX_PENDING_REQUEST_COUNT);
    // The pending lines must fit in the pipe, or a stalled command would block its submitter.
    startRequests(command, 0.1 * writesPerSecond, 50);
    startRequests(http, 0.05 * writesPerSecond, MAX_PENDING_HTTP_REQUEST_COUNT);
    for (int index = 0; index < 4; index++) {
      startLoop(
          "java keyed write",
          50,
          new KeyedWriter(client, generator, List.of(shortTimeoutClient, longTimeoutClient))
              ::submitWrites);
      startLoop(
          "http keyed write",
          100,
          new KeyedWriter(client, generator, List.of(http, http))::submitWrites);
    }
    startLoop(
        "cli keyed write",
        500,
        new KeyedWriter(client, generator, List.of(command, http))::submitWrites);
    for (Endpoint endpoint : List.of(longTimeoutClient, http)) {
      startFollower(endpoint.getName(), endpoint::openStream);
      startLoop(endpoint.getName() + " scan", 1000, () -> reads.scanTable(endpoint));
      startLoop(endpoint.getName() + " replay", 1000, () -> reads.replayChanges(endpoint));
    }
    startTransactions(0.02 * writesPerSecond);
    startLoop("java bucket key scan", 10, () -> reads.scanOwner(shortTimeoutClient));
    startLoop(
        "java latest",
        300,
        () -> reads.lookUpLatestChanges(shortTimeoutClient, longTimeoutClient, () -> loading));
    startLoop("java named reader", 200, this::commitAndFindOffsets);
    startLoop("cli named reader", 200, () -> readAsNamedReader(true));
    startLoop("new table", 2000, tableProbe::probeNextTable);
    startLoop("cli buckets", 8000, history::sampleWithCommand);
    startLoop("retention", 500, retentionProbe::writeAndSample);
    startLoop("ttl", 200, ttlProbe::writeAndSample);
    retryUntilRecovered("first altered rows", schemaProbe::insertRows);
    startLoop("altered table", 100, schemaProbe::sendNextRequest);
    retryUntilRecovered("first creation", reusedNameAdmin::ensureCreationApplied);
    startLoop("reused name admin", 500, reusedNameAdmin::makeNextCall);
    reusedNameClients.forEach(user -> startLoop("reused name", 400, user::useTable));
    reusedNameClients.forEach(user -> startLoop("reused name", 400, user::writeOverHttp));
    List<Runnable> commands = new ArrayList<>(reads.listCommandReads(command));
    commands.addFirst(this::addColumn);

    Iterator<Runnable> nextCommand = Iterables.cycle(commands).iterator();
    startLoop("cli", 200, () -> nextCommand.next().run());
  }

  /** Makes the nodes erase one table's replaced values within {@code duration} of its retention. */
  public void startErasure(Duration duration) {
    retryUntilRecovered("erasure time", () -> schemaProbe.setErasureTime(duration));
  }

  /** Adds a follower and replays through Kafka gateways. The load must have started. */
  public void startKafkaConsumers(String gateways) {
    Function<StreamQuery, Endpoint.ChangeSource> opener =
        query -> new KafkaChangeSource(gateways, tableName, client.getSchema(), query);
    startFollower(KafkaChangeSource.CLIENT_NAME, opener);
    startLoop(
        "kafka replay", 2000, () -> reads.replayFromOffsets(KafkaChangeSource.CLIENT_NAME, opener));
  }

  /**
   * Waits until every bucket has a leader and has tiered its current changes, or logs a violation.
   */
  public void waitForHistory() {
    retryUntilRecovered("history", history.createCatchUpCheck());
  }

  /**
   * Stops the load, and reads the final state through each interface. The faults must have ended.
   *
   * @param expectsReadsByTime false if a majority of clocks was wrong, after which times may be
   *     refused
   */
  public void finishRecording(boolean expectsReadsByTime) {
    loading = false;
    command.killFollower();
    loadThreads.forEach(Uninterruptibles::joinUninterruptibly);
    retryUntilRecovered("final lookups", this::lookUpAllKeys);
    retryUntilRecovered("final transaction", transactions::lockAllRows);
    retryUntilRecovered("final cut", transactions::findJavaCut);
    retryUntilRecovered("final stock changelog", transactions::recordFinalChanges);
    waitForHistory();
    if (expectsReadsByTime) {
      retryUntilRecovered("final scan by time", () -> reads.scanAsOfNow(longTimeoutClient));
    }
    Stream.<Runnable>of(
            () ->
                retryUntilRecovered(
                    "final java scan",
                    () ->
                        client.scanRows(
                            "java", ScanParameters.CURRENT, longTimeoutClient::scanRows)),
            () ->
                retryUntilRecovered(
                    "final http scan",
                    () -> client.scanRows("http", ScanParameters.CURRENT, http::scanRows)),
            () ->
                retryUntilRecovered(
                    "final sql scan",
                    () -> client.scanRows("sql", ScanParameters.CURRENT, command::queryRows)),
            () -> retryUntilRecovered("final named reader", () -> readAsNamedReader(false)),
            () -> retryUntilRecovered("final audit", () -> command.runCommand("audit", tableName)),
            () -> retryUntilRecovered("final expiry", ttlProbe::recordFinalChanges),
            () -> retryUntilRecovered("final altered rows", schemaProbe::checkFinalRows),
            () -> retryUntilRecovered("final tables", tableProbe::checkAbsentTables),
            () -> retryUntilRecovered("final schema", this::checkAddedColumns))
        .map(Thread.ofPlatform()::start)
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
    Map<Integer, Long> endOffsets = client.getDeliveredEndOffsets();
    retryUntilRecovered(
        "final followers",
        () -> followers.forEach(follower -> follower.checkPositions(endOffsets)));
    following = false;
    followerThreads.forEach(Uninterruptibles::joinUninterruptibly);
    retryUntilRecovered(
        "final changelog",
        () ->
            log.addEvent(
                new Trailer(
                    client.readStream(
                        "java",
                        StreamQuery.of(StreamQuery.Start.EARLIEST, false),
                        longTimeoutClient::openStream,
                        _ -> true))));
  }

  @Override
  public void close() {
    loading = false;
    following = false;
    List.of(command, http, longTimeoutClient, shortTimeoutClient).forEach(Endpoint::close);
    transactions.close();
    tableProbe.close();
    retentionProbe.close();
    ttlProbe.close();
    schemaProbe.close();
    reusedNameAdmin.close();
    reusedNameClients.forEach(ReusedNameClient::close);
  }

  private void startFollower(String name, Function<StreamQuery, Endpoint.ChangeSource> opener) {
    var follower = new ResumingReader(client, name, opener, BUCKET_COUNT);
    followers.add(follower);
    followerThreads.add(
        startThread(
            name + " follower",
            200,
            () -> following,
            () -> follower.followChanges(() -> following)));
  }

  private void startRequests(Endpoint endpoint, double rate, int maxPendingCount) {
    startPipeline(
        rate,
        maxPendingCount,
        () -> client.submitWrite(endpoint, client.allocateId(), generator.drawWrite(), null));
    startPipeline(rate, maxPendingCount, () -> client.submitLookup(endpoint, generator.drawKey()));
  }

  /** {@code rate} is that of each interface. */
  private void startTransactions(double rate) {
    for (String name : transactions.listInterfaces()) {
      // The pending lines must fit in the command's pipe.
      startPipeline(rate, name.equals("cli") ? 4 : 32, () -> transactions.submitTransaction(name));
    }
    startPipeline(rate, 32, transactions::submitPlainWrite);
    startLoop("keyed transaction", 50, transactions::repeatTransactions);
    startLoop("java cut", 200, transactions::findJavaCut);
    startLoop("http cut", 700, transactions::findHttpCut);
    startLoop("stock lookup", 10, transactions::lookUpRow);
    startLoop("transactions in doubt", 3000, transactions::resolveTransactionsInDoubt);
  }

  private void startPipeline(
      double rate, int maxPendingCount, Supplier<CompletableFuture<?>> request) {
    loadThreads.add(
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  var permits = new Semaphore(maxPendingCount);
                  RateLimiter limiter = RateLimiter.create(rate);
                  while (loading) {
                    limiter.acquire();
                    if (Uninterruptibles.tryAcquireUninterruptibly(
                        permits, Duration.ofSeconds(1))) {
                      request.get().whenComplete((_, _) -> permits.release());
                    }
                  }
                  if (!Uninterruptibles.tryAcquireUninterruptibly(
                      permits, maxPendingCount, RECOVERY_TIMEOUT)) {
                    log.addEvent(
                        new Failure(
                            "pipeline", log.getNanos(), false, "a request never completed"));
                  }
                }));
  }

  private void startLoop(String name, long intervalMillis, Runnable request) {
    loadThreads.add(startThread(name, intervalMillis, () -> loading, request));
  }

  private Thread startThread(
      String name, long intervalMillis, BooleanSupplier isRunning, Runnable request) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              while (isRunning.getAsBoolean()) {
                client.tryRequest(name, request);
                sleepUninterruptibly(Duration.ofMillis(intervalMillis));
              }
            });
  }

  private void commitAndFindOffsets() {
    Map<Integer, Long> offsets = client.getDeliveredEndOffsets();
    if (offsets.size() == BUCKET_COUNT) {
      log.addEvent(
          new ReaderCommit(
              offsets,
              client.tryRequest(
                  "java commit",
                  () ->
                      longTimeoutClient
                          .getTable()
                          .getReaders()
                          .commitOffsets(
                              "sampler",
                              TablePosition.ofBareOffsets(offsets)
                                  .bindToTable(longTimeoutClient.getTable().getInfo())))));
      log.addEvent(
          new ReaderOffsets(
              shortTimeoutClient.getTable().getReaders().findOffsets("sampler").getOffsets()));
    }
  }

  /** Reads to the end of the command's output, because it may have committed all of that. */
  private void readAsNamedReader(boolean follows) {
    try {
      client.readStream(
          "cli",
          StreamQuery.of(StreamQuery.Start.NAMED_READER, follows),
          command::openStream,
          _ -> true);
    } catch (UnavailableException e) {
      if (String.valueOf(e.getMessage()).contains(Failure.NEW_EPOCH_MESSAGE)) {
        // Without epochs, the offsets mean the current ones. They are right, because the loss of
        // one node loses no write.
        NamedReaders readers = longTimeoutClient.getTable().getReaders();
        readers.commitOffsets(
            StreamQuery.READER_NAME,
            readers.findOffsets(StreamQuery.READER_NAME).withEpochs(Map.of()));
      }
      throw e;
    }
  }

  private void addColumn() {
    if (lastColumnNumber.incrementAndGet() <= MAX_ADDED_COLUMN_COUNT) {
      String name = "added_" + lastColumnNumber.get();
      command.runCommand("table", "add-column", tableName, name + " INT");
      addedColumns.add(name);
      selections.addColumn(name);
    }
  }

  private void checkAddedColumns() {
    if (!addedColumns.stream()
        .allMatch(longTimeoutClient.getTable().refreshInfo().schema()::hasColumn)) {
      throw new IllegalStateException("the schema lacks one of " + addedColumns);
    }
  }

  /** Lets the changelog show the bucket of each owner. */
  private void writeAllOwners() {
    var writes =
        LongStream.range(0, RequestGenerator.OWNER_COUNT)
            .mapToObj(
                owner ->
                    new Operation(
                        Operation.Kind.UPSERT, new Key(owner, 0), 10, Operation.Condition.NONE, 0))
            .map(
                operation ->
                    client.submitWrite(
                        longTimeoutClient, client.allocateId(), List.of(operation), null))
            .toList();
    if (!writes.stream().map(CompletableFuture::join).toList().stream()
        .allMatch(Outcome::isEvaluated)) {
      throw new UnavailableException("a write failed");
    }
  }

  private void lookUpAllKeys() {
    var lookups =
        LongStream.range(0, RequestGenerator.OWNER_COUNT * RequestGenerator.ITEMS_PER_OWNER)
            .mapToObj(
                index ->
                    client.submitLookup(
                        longTimeoutClient,
                        new Key(
                            index / RequestGenerator.ITEMS_PER_OWNER,
                            index % RequestGenerator.ITEMS_PER_OWNER)))
            .toList();
    if (lookups.stream().map(CompletableFuture::join).toList().contains(false)) {
      throw new UnavailableException("a lookup failed");
    }
  }

  private void retryUntilRecovered(String name, Runnable request) {
    long deadlineNanos = log.getNanos() + RECOVERY_TIMEOUT.toNanos();
    while (!client.tryRequest(name, request)) {
      if (log.getNanos() > deadlineNanos) {
        log.addEvent(
            new Failure(name, log.getNanos(), false, "no success within " + RECOVERY_TIMEOUT));
        return;
      }
      sleepUninterruptibly(Duration.ofMillis(500));
    }
  }
}
