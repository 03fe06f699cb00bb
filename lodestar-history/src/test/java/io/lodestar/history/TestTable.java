package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.maintenance.BasePolicy;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.CollectionTask;
import io.lodestar.history.maintenance.CompactionLayout;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.maintenance.CompactionTask;
import io.lodestar.history.maintenance.ExpiryPolicy;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.RowCursor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;

/**
 * A table with random changes, a reference model of them, and the controller's part of tiering and
 * maintenance done synchronously.
 */
public final class TestTable {
  /** A change as the tests compare it. {@code value} is null for a delete. */
  public record Change(long offset, long timestamp, int key, Long value, long previousOffset) {}

  public static final Schema SCHEMA = Schema.parse("id INT, amount BIGINT", "id");
  public static final long START_MICROS =
      Timestamps.toMicros(Instant.parse("2026-03-01T23:00:00Z"));

  private static final int KEYS_PER_BUCKET = 40;

  public final HistoryReader reader;
  public final TableStore store;
  public final RandomGenerator random;
  public final List<List<Change>> changes = new ArrayList<>();
  public HistoryOptions options =
      new HistoryOptions(
          Duration.ofHours(1), Duration.ofHours(1), 1 << 20, Duration.ofHours(1), 20);
  public List<String> pinnedHeads = List.of();
  public TableInfo info;
  public Commit commit;
  public long nowMicros = START_MICROS;

  private final List<Map<Integer, Change>> liveRows = new ArrayList<>();

  public TestTable(BlobStore blobs, int bucketCount, long seed, Map<String, String> tableOptions) {
    random = new SplittableRandom(seed);
    info = new TableInfo(1, new UUID(seed, 1), "stock", SCHEMA, bucketCount, 3, tableOptions);
    reader = createReader(blobs);
    store = reader.getStore().getTable(info.uuid());
    commit = new Commit("", Head.createEmpty(info, nowMicros));
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      changes.add(new ArrayList<>());
      liveRows.add(new HashMap<>());
    }
  }

  /** Returns a reader with an empty cache, which lists the markers for every read. */
  public static HistoryReader createReader(BlobStore blobs) {
    var historyStore =
        new HistoryStore(blobs, HistoryStore.computeCacheBytes(/* heapBytes= */ 8L << 30));
    return new HistoryReader(historyStore, new MarkerTracker(historyStore, () -> 0, Duration.ZERO));
  }

  public Head getHead() {
    return commit.head();
  }

  /** Opens the newest head without the cache, which could hide a deleted object. */
  public RangeIndex openIndex() {
    return createReader(store.getBlobStore()).openIndex(info);
  }

  public Table openIcebergTable(TableKind kind) {
    String location = store.getLocation(kind.getState(getHead()).metadataFile());
    return new BaseTable(
        new StaticTableOperations(location, store.getBlobStore().getFileIO()), kind.name());
  }

  /** Makes random changes in some buckets, and publishes them as one file. */
  public void tierChanges() throws IOException {
    commitUpdate(new HistoryUpdate.AppendFiles(List.of(writeFile())));
  }

  public ChangelogFile writeFile() throws IOException {
    String name = new ObjectNames(getHead().sequence(), random.nextLong()).newChangelogName();
    long startMicros = nowMicros / 60_000_000 * 60_000_000 + 60_000_000;
    int requiredBucket = random.nextInt(info.bucketCount());
    try (var writer = new ChangelogFileWriter(store, info.schema(), name)) {
      for (int bucket = 0; bucket < info.bucketCount(); bucket++) {
        int batchCount = random.nextInt(4) + (bucket == requiredBucket ? 1 : 0);
        for (int batch = 0; batch < batchCount; batch++) {
          writer.append(createBatch(bucket, startMicros + batch * 1000L));
        }
      }
      nowMicros = startMicros + 10_000;
      return writer.finish();
    }
  }

  public void commitUpdate(HistoryUpdate update) {
    var context =
        new Commit.Context(
            store,
            new UUID(0, 1),
            options.baseMinChanges(),
            info,
            nowMicros,
            nowMicros,
            random.nextLong());
    commit = Commit.write(getHead(), update, context);
    store.writeMarker(commit.createMarker());
  }

  /** Starts and runs the oldest due compaction without committing its result, or returns null. */
  public HistoryUpdate.ReplaceSegments prepareCompaction() throws IOException {
    List<Compaction> due = CompactionPolicy.selectCompactions(getHead(), options, nowMicros);
    if (due.isEmpty()) {
      return null;
    }
    commitUpdate(new HistoryUpdate.StartCompactions(due.subList(0, 1)));
    return runCompaction(getHead().compactions().getLast());
  }

  public HistoryUpdate.ReplaceSegments runCompaction(Compaction compaction) throws IOException {
    List<Segment> segments = compaction.segments();
    List<ChangelogFile> files = new ArrayList<>();
    for (var ranges : CompactionLayout.planFiles(store, segments, options.targetFileBytes())) {
      files.addAll(runTask(new CompactionTask(info, compaction.stamp(), ranges, 1L << 30)).files());
    }
    return new HistoryUpdate.ReplaceSegments(segments, files);
  }

  /** Runs and commits the compaction, the bases and the retention that are due. */
  public void runMaintenance() throws IOException {
    HistoryUpdate compaction = prepareCompaction();
    if (compaction != null) {
      commitUpdate(compaction);
    }
    for (var buckets : BasePolicy.selectBuckets(getHead(), options, nowMicros, _ -> false, 10)) {
      var task = new BaseTask(info, getHead().sequence(), buckets, options.targetFileBytes());
      commitUpdate(new HistoryUpdate.AddBases(runTask(task).bases()));
    }
    expireHistory();
  }

  public void expireHistory() {
    Retention.Cutoff cutoff = Retention.of(info).getCutoff(nowMicros, nowMicros);
    for (List<Integer> buckets : ExpiryPolicy.selectBuckets(getHead(), cutoff, 10)) {
      commitUpdate(
          new HistoryUpdate.ExpireHistory(
              ExpiryPolicy.selectBases(
                  store, getHead(), cutoff, buckets, getHead().tiered().offsets())));
    }
  }

  public void collectGarbage() throws IOException {
    runTask(new CollectionTask(info.uuid(), commit.headName(), getHead().sequence(), pinnedHeads));
  }

  /** Copies the history up to {@code maxTimestamp}, as a restore does. */
  @CanIgnoreReturnValue
  public TableInfo restoreCopy(long maxTimestamp) throws IOException {
    return restoreCopy(maxTimestamp, point -> point);
  }

  public TableInfo restoreCopy(long maxTimestamp, UnaryOperator<RestorePoint> editor)
      throws IOException {
    var restore = new TestRestore(this, editor.apply(findRestorePoint(info, maxTimestamp)));
    restore.copyCurrentRows();
    restore.copyOldHistory();
    return restore.getHead().table();
  }

  public RestorePoint findRestorePoint(TableInfo source, long maxTimestamp) throws IOException {
    return runTask(
            new FindRestorePointTask(source.uuid().toString(), maxTimestamp, null, nowMicros))
        .restorePoint();
  }

  /** Runs {@code task} after a round trip through its wire form. */
  @CanIgnoreReturnValue
  public MaintenanceTask.Result runTask(MaintenanceTask task) throws IOException {
    var result =
        Json.decode(Json.encode(task), MaintenanceTask.class).run(reader, random.nextLong());
    return Json.decode(Json.encode(result), MaintenanceTask.Result.class);
  }

  /** Checks the changes and the rows at some offsets of {@code index} against the model. */
  public void verifyHistory(RangeIndex index) throws IOException {
    for (int bucket = 0; bucket < info.bucketCount(); bucket++) {
      int earliest = (int) index.getHead().earliestOffsets()[bucket];
      int tiered = (int) index.getHead().tiered().offsets()[bucket];
      assertThat(readChanges(index, new OffsetRange(bucket, earliest, tiered)))
          .isEqualTo(changes.get(bucket).subList(earliest, tiered));
      for (int offset : new int[] {earliest, random.nextInt(earliest, tiered + 1), tiered}) {
        assertThat(readRows(index, bucket, offset))
            .as("bucket %d as of offset %d", bucket, offset)
            .isEqualTo(replayChanges(bucket, offset));
      }
    }
  }

  public Map<Integer, Long> replayChanges(int bucket, int endOffset) {
    Map<Integer, Long> rows = new TreeMap<>();
    for (Change change : changes.get(bucket).subList(0, endOffset)) {
      rows.compute(change.key(), (_, _) -> change.value());
    }
    return rows;
  }

  private List<Change> readChanges(RangeIndex index, OffsetRange range) throws IOException {
    List<Change> result = new ArrayList<>();
    var change = new ChangeReader();
    var row = new RowReader(info.schema());
    try (ChangelogReader source = index.openChanges(List.of(range))) {
      for (ChangeBatch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        for (change.wrap(batch); change.next(); ) {
          row.wrapKey(change.getArray(), change.getKeyOffset(), change.getKeyLength());
          row.wrapValue(change.getArray(), change.getValueOffset());
          result.add(
              new Change(
                  change.getOffset(),
                  batch.timestampMicros(),
                  row.getInt(0),
                  change.getType() == ChangeType.DELETE ? null : row.getLong(1),
                  change.getType() == ChangeType.INSERT ? -1 : change.getPreviousOffset()));
        }
      }
    }
    return result;
  }

  public Map<Integer, Long> readRows(RangeIndex index, int bucket, long offset) throws IOException {
    Map<Integer, Long> rows = new TreeMap<>();
    var row = new RowReader(info.schema());
    try (RowCursor cursor = index.openRows(info.schema(), Map.of(bucket, offset))) {
      while (cursor.next()) {
        cursor.readRow(row);
        assertThat(rows.put(row.getInt(0), row.getLong(1))).isNull();
      }
    }
    return rows;
  }

  private ChangeBatch createBatch(int bucket, long timestamp) {
    List<Change> log = changes.get(bucket);
    long baseOffset = log.size();
    var output = new ByteWriter();
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      int key = bucket * KEYS_PER_BUCKET + random.nextInt(KEYS_PER_BUCKET);
      Change before = liveRows.get(bucket).get(key);
      Long value = before != null && random.nextInt(5) == 0 ? null : random.nextLong(1000);
      var change =
          new Change(log.size(), timestamp, key, value, before == null ? -1 : before.offset());
      ChangeWriter.writeChange(
          output,
          info.schema(),
          change.previousOffset(),
          new RowBuilder(info.schema()).set(0, key).toKey(),
          encodeValue(before),
          encodeValue(change));
      log.add(change);
      liveRows.get(bucket).compute(key, (_, _) -> value == null ? null : change);
    }
    int changeCount = (int) (log.size() - baseOffset);
    return new ChangeBatch(
        bucket, baseOffset, timestamp, changeCount, output.toByteArray(), 0, output.getLength());
  }

  private byte[] encodeValue(Change change) {
    if (change == null || change.value() == null) {
      return null;
    }
    return new RowBuilder(info.schema()).set(1, change.value()).toValue();
  }
}
