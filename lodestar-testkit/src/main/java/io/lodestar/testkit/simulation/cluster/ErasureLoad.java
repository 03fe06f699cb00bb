package io.lodestar.testkit.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Assignment;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.ErasureStatus;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.RowCursor;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.verify.ValueSearcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes random values to a table with a retention, and checks which of them the disks and the blob
 * store hold. Each row has at most one write in progress, so its current values are known.
 */
public final class ErasureLoad {
  public static final String TABLE_NAME = "people";

  private static final String COLUMNS =
      "email BYTES, address BYTES, employer BYTES, phone BYTES, visits BIGINT, note STRING";

  /** Makes the rows compressible, so that the WAL and the index adopt symbol tables. */
  private static final String NOTE = "deliver to the side entrance, and ring twice. ".repeat(12);

  /** The rows that share an employer, which then occurs often enough to become a symbol. */
  private static final int ROWS_PER_EMPLOYER = 16;

  private static final long LIVE = Long.MAX_VALUE;
  private static final int NO_PHONE = -1;

  /** The ids of a row's values. */
  private record Person(int email, int address, int employer, int phone) {
    /** Omits the phone, which no other row shares and which can be dropped. */
    IntStream streamValueIds() {
      return IntStream.of(email, address, employer);
    }
  }

  /** {@code startMicros} is the true time at which it was submitted. */
  private record AppliedWrite(int bucket, long offset, long startMicros) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final ValueSearcher searcher;
  private final Lodestar client;
  private final Table table;
  private final Admin admin;

  /** The rows without a write in progress. */
  private final List<Person> idleRows = new ArrayList<>();

  private final List<Integer> deletedEmails = new ArrayList<>();

  /** By value id, how many rows have it, or get it by a write in progress. */
  private final Multiset<Integer> referenceCounts = HashMultiset.create();

  /** By value id, the true time at which the write that removed it last was acknowledged. */
  private final List<Long> removalMicros = new ArrayList<>();

  private final BitSet phones = new BitSet();
  private final List<AppliedWrite> appliedWrites = new ArrayList<>();

  /** Not null once each write shares a transaction with one to this table. */
  private @Nullable Table auditTrail;

  private int employer;
  private int insertCount;
  private int pendingCount;
  private boolean isWriting;
  private boolean hasPhoneColumn = true;

  public ErasureLoad(SimulatedCluster cluster, int bucketCount, Map<String, String> options) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    searcher = new ValueSearcher(random);
    admin = cluster.startClient(SimulatedCluster.TIMEOUT).client().getAdmin();
    TableSpec spec =
        TableSpec.of(TABLE_NAME, Schema.parse(COLUMNS, "email"))
            .withBucketCount(bucketCount)
            .withOptions(options);
    client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
    table = await(client.createTableAsync(spec));
    cluster.awaitHealthy();
  }

  public TableInfo getTable() {
    return table.getInfo();
  }

  /** Inserts {@code rowCount} rows, and waits for their results. */
  public void insertRows(int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      insertRow();
    }
    waitForResults();
  }

  /** Makes the later writes part of transactions, whose prepares are in the buckets' states. */
  public void enableTransactions() {
    TableSpec spec =
        TableSpec.of("audit_trail", Schema.parse("id BIGINT", "id")).withBucketCount(2);
    auditTrail = await(client.createTableAsync(spec));
    cluster.awaitHealthy();
  }

  /** Inserts, updates and deletes rows until {@link #stopWrites}. */
  public void startWrites(Duration meanInterval) {
    isWriting = true;
    scheduleWrite(meanInterval);
  }

  public void stopWrites() {
    stopWrites(() -> {});
  }

  /** Runs {@code operator} repeatedly while writes are unanswered. */
  public void stopWrites(Runnable operator) {
    isWriting = false;
    cluster.pollUntil(
        "the last writes are answered",
        () -> {
          if (pendingCount > 0) {
            operator.run();
          }
          return pendingCount == 0;
        });
  }

  /** Drops the column {@code phone}, whose values count as removed once that has returned. */
  public void dropPhoneColumn() {
    hasPhoneColumn = false;
    waitForResults();

    await(admin.alterColumnsAsync(TABLE_NAME, new SchemaChange.DropColumn("phone")));
    phones.stream().forEach(this::markRemoved);
  }

  /** Deletes the rows of the first employer, whose name is in the first symbol tables. */
  public void deleteOldestRows() {
    int oldest = idleRows.stream().mapToInt(Person::employer).min().orElseThrow();
    for (Person row : List.copyOf(idleRows)) {
      if (row.employer() == oldest) {
        idleRows.remove(row);
        deleteRow(row);
      }
    }
  }

  /**
   * Fails if a file has a value that was removed before {@code timestampMicros}.
   *
   * @param claim says in the failure why it may not
   */
  public void checkErasedBefore(long timestampMicros, String claim) {
    readFiles()
        .forEach(
            (name, content) ->
                searcher.findValues(content).stream()
                    .filter(valueId -> removalMicros.get(valueId) < timestampMicros)
                    .findFirst()
                    .ifPresent(
                        valueId -> {
                          throw new PromiseViolation(
                              "erasure: %s has %s %s, which was removed %s ms ago, although %s",
                              name,
                              phones.get(valueId) ? "phone" : "value",
                              valueId,
                              (simulation.getTrueTimeMicros() - removalMicros.get(valueId)) / 1000,
                              claim);
                        }));
  }

  /** Fails if a change has expired before its retention has passed in true time. */
  public void checkNothingExpiredEarly() {
    long[] earliestOffsets = new BlobChecker(cluster, getTable()).getHead().earliestOffsets();
    long cutoffMicros = simulation.getTrueTimeMicros() - RetentionOption.getMicros(getTable());
    for (AppliedWrite write : appliedWrites) {
      if (write.offset() < earliestOffsets[write.bucket()] && write.startMicros() > cutoffMicros) {
        throw new PromiseViolation(
            "retention: %s has expired %s ms early",
            write, (write.startMicros() - cutoffMicros) / 1000);
      }
    }
  }

  /** Fetches the status, and fails if a file contradicts it. */
  @CanIgnoreReturnValue
  public ErasureStatus checkStatus() {
    return requireNonNull(await(submitStatusCheck()), "the status is unavailable");
  }

  /** Like {@link #checkStatus}, without waiting. Completes with null if the call fails. */
  public CompletableFuture<@Nullable ErasureStatus> submitStatusCheck() {
    List<MemoryDisk> disks = listDisks();
    return admin
        .getErasureStatusAsync(TABLE_NAME)
        .handle(
            (status, failure) -> {
              if (failure != null) {
                RecordingClient.checkFailure(
                    simulation, failure, Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN));
              } else if (status.erasedBefore() != null && listDisks().equals(disks)) {
                // Otherwise a node has got an earlier copy of its disk since it answered.
                checkErasedBefore(
                    Timestamps.toMicros(status.erasedBefore()), "the status is " + status);
              }
              return status;
            });
  }

  private List<MemoryDisk> listDisks() {
    return cluster.getNodes().stream().map(SimulatedNode::getDisk).toList();
  }

  /** Fails unless the search finds each live value in the blob store and on each replica's disk. */
  public void checkLiveValuesAreFound() {
    // A drain and a lost node together can leave a bucket with fewer replicas than it should have.
    int minVoterCount =
        IntStream.range(0, getTable().bucketCount())
            .map(bucket -> cluster.listVoters(getTable().getGroupId(bucket)).size())
            .min()
            .orElseThrow();
    checkState(minVoterCount > 0, "a bucket of '%s' has no leader", TABLE_NAME);
    Multiset<Integer> nodeCounts = HashMultiset.create();
    for (SimulatedNode node : cluster.getNodes()) {
      findValues(readDisk(node)).stream().forEach(nodeCounts::add);
    }
    BitSet blobValueIds = findValues(cluster.getBlobs().getObjects());
    for (int valueId = 0; valueId < removalMicros.size(); valueId++) {
      if (removalMicros.get(valueId) == LIVE
          && (!blobValueIds.get(valueId) || nodeCounts.count(valueId) < minVoterCount)) {
        throw new PromiseViolation(
            "erasure: the live value %s is on %s disks, and isInBlobStore=%s",
            valueId, nodeCounts.count(valueId), blobValueIds.get(valueId));
      }
    }
  }

  /** Returns how many values, live or not, the disk of {@code node} has. */
  public int countValues(SimulatedNode node) {
    return findValues(readDisk(node)).cardinality();
  }

  /** Compares lookups and the rows of history with the acknowledged writes. */
  public void checkRows() {
    for (Person expected : idleRows) {
      Row row = lookUpRow(expected.email()).orElse(null);
      if (row == null
          || !hasValue(row, "address", expected.address())
          || !hasValue(row, "employer", expected.employer())) {
        throw new PromiseViolation("P1: the lookup of %s returns %s", expected, row);
      }
    }
    for (int email : deletedEmails) {
      if (lookUpRow(email).isPresent()) {
        throw new PromiseViolation("P1: the row of email=%s exists after its delete", email);
      }
    }
    checkHistoryRows();
  }

  private void checkHistoryRows() {
    RangeIndex index = new BlobChecker(cluster, getTable()).getReader().openIndex(getTable());
    Head head = index.getHead();
    Set<Person> missingRows = new HashSet<>(idleRows);
    Map<Integer, Person> rowsByEmail = Maps.uniqueIndex(idleRows, Person::email);
    for (int bucket = 0; bucket < getTable().bucketCount(); bucket++) {
      try (RowCursor rows =
          index.openRows(head.table().schema(), bucket, head.tiered().offsets()[bucket])) {
        while (rows.next()) {
          BitSet valueIds = findValues(rows, rows.getValueOffset(), rows.getValueLength());
          int email = findValues(rows, rows.getKeyOffset(), rows.getKeyLength()).nextSetBit(0);
          Person expected = rowsByEmail.get(email);
          if (expected == null
              || !missingRows.remove(expected)
              || !valueIds.get(expected.address())
              || !valueIds.get(expected.employer())) {
            throw new PromiseViolation("P2: history has %s instead of %s", valueIds, expected);
          }
        }
      } catch (IOException e) {
        throw new PromiseViolation("P1: cannot read bucket %s of history: %s", bucket, e);
      }
    }
    if (!missingRows.isEmpty()) {
      throw new PromiseViolation("P1: history lacks %s", missingRows);
    }
  }

  private BitSet findValues(RowCursor row, int offset, int length) {
    return searcher.findValues(Arrays.copyOfRange(row.getArray(), offset, offset + length));
  }

  private BitSet findValues(Map<String, byte[]> files) {
    var valueIds = new BitSet();
    files.values().forEach(content -> valueIds.or(searcher.findValues(content)));
    return valueIds;
  }

  private Map<String, byte[]> readFiles() {
    Map<String, byte[]> files = new TreeMap<>(cluster.getBlobs().getObjects());
    cluster.getNodes().forEach(node -> files.putAll(readDisk(node)));
    return files;
  }

  /** The disk of a node that has left the cluster is its operator's to wipe. */
  private static Map<String, byte[]> readDisk(SimulatedNode node) {
    Map<String, byte[]> files = new TreeMap<>();
    if (!node.isRemoved()) {
      MemoryDisk disk = node.getDisk().copy();
      for (Path file : disk.listAllFiles()) {
        try {
          files.put(node + ":" + file, disk.readFile(file));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return files;
  }

  private boolean hasValue(Row row, String column, int valueId) {
    return Arrays.equals((byte[]) row.getValue(column), searcher.getValue(valueId));
  }

  private Optional<Row> lookUpRow(int email) {
    return await(table.lookupRowAsync(toKey(email))).map(StoredRow::row);
  }

  private void scheduleWrite(Duration meanInterval) {
    simulation.schedule(
        Duration.ofNanos((long) (random.nextExponential() * meanInterval.toNanos())),
        () -> {
          if (isWriting) {
            submitRandomWrite();
            scheduleWrite(meanInterval);
          }
        });
  }

  private void submitRandomWrite() {
    int choice = random.nextInt(4);
    if (choice == 0 || idleRows.isEmpty()) {
      insertRow();
      return;
    }
    Person row = idleRows.remove(random.nextInt(idleRows.size()));
    if (choice == 1) {
      deleteRow(row);
      return;
    }
    var updated = new Person(row.email(), createValue(), row.employer(), row.phone());
    Assignment address = Assignment.setValue("address", searcher.getValue(updated.address()));
    submitWrite(Write.update(toKey(row.email()), address), row, updated);
  }

  private void insertRow() {
    if (insertCount++ % ROWS_PER_EMPLOYER == 0) {
      employer = createValue();
    }
    var person =
        new Person(
            createValue(), createValue(), employer, hasPhoneColumn ? createValue() : NO_PHONE);
    Row row = toRow(person);
    submitWrite(Write.upsert(row), null, person);
  }

  private void deleteRow(Person row) {
    deletedEmails.add(row.email());
    submitWrite(Write.delete(toKey(row.email())), row, null);
  }

  private void submitWrite(Write write, @Nullable Person before, @Nullable Person after) {
    pendingCount++;
    if (after != null) {
      after.streamValueIds().forEach(this::addReference);
    }
    long startMicros = simulation.getTrueTimeMicros();
    writeUntilAnswered(write)
        .thenAccept(
            result -> {
              if (result.orElse(null) instanceof WriteResult.Applied applied) {
                appliedWrites.add(
                    new AppliedWrite(applied.bucket(), applied.offset(), startMicros));
              }
              pendingCount--;
              if (before != null) {
                before.streamValueIds().forEach(this::removeReference);
              }
              if (after != null) {
                idleRows.add(after);
              } else if (before != null && before.phone() != NO_PHONE) {
                markRemoved(before.phone());
              }
            });
  }

  /** Every write is idempotent, so one without a result is repeated. */
  private CompletableFuture<Optional<WriteResult>> writeUntilAnswered(Write write) {
    return sendWrite(write)
        .exceptionallyCompose(
            failure -> {
              RecordingClient.checkFailure(
                  simulation, failure, Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN));
              return writeUntilAnswered(write);
            });
  }

  /** Completes with nothing if a transaction has not applied. */
  private CompletableFuture<Optional<WriteResult>> sendWrite(Write write) {
    if (auditTrail == null) {
      return table.writeAsync(write).thenApply(Optional::of);
    }
    Transaction transaction =
        new Transaction()
            .addWrite(table, write)
            .addWrite(auditTrail, Write.upsert(Row.of("id", random.nextLong())));
    return client
        .commitTransactionAsync(transaction)
        .thenApply(
            result ->
                result instanceof TransactionResult.Applied applied
                    ? Optional.of(applied.results().getFirst())
                    : Optional.empty());
  }

  private int createValue() {
    removalMicros.add(LIVE);
    return searcher.createValue();
  }

  private void addReference(int valueId) {
    referenceCounts.add(valueId);
    removalMicros.set(valueId, LIVE);
  }

  private void removeReference(int valueId) {
    if (referenceCounts.remove(valueId, 1) == 1) {
      markRemoved(valueId);
    }
  }

  private void markRemoved(int valueId) {
    removalMicros.set(
        valueId, Math.min(removalMicros.get(valueId), simulation.getTrueTimeMicros()));
  }

  private Row toKey(int email) {
    return Row.of("email", searcher.getValue(email));
  }

  private Row toRow(Person person) {
    Row row =
        toKey(person.email())
            .withValue("address", searcher.getValue(person.address()))
            .withValue("employer", searcher.getValue(person.employer()))
            .withValue("visits", 1L)
            .withValue("note", NOTE);
    if (person.phone() == NO_PHONE) {
      return row;
    }
    phones.set(person.phone());
    return row.withValue("phone", searcher.getValue(person.phone()));
  }

  private void waitForResults() {
    cluster.pollUntil("the writes of '" + TABLE_NAME + "' are answered", () -> pendingCount == 0);
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a call completes", SimulatedCluster.TIMEOUT.multipliedBy(2), future);
  }
}
