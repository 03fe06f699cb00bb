package io.lodestar.history.plan;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BaseWriter;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.FileOpener;
import io.lodestar.parquet.RangeSource;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.RowSelection;
import io.lodestar.parquet.ScanMemory;
import io.lodestar.parquet.ScanSource;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One bucket with a base of {@code rowCount} narrow rows, and as many changes since. It is the
 * worst case for a scan's memory: the base's versions are sparse, as after 18 months, and nine in
 * ten changes replace one of them in scattered order. The others replace or delete an earlier
 * change.
 */
final class LargeBucket {
  /** What a scan returned and read. {@code sum} is that of all rows' keys and amounts. */
  record Result(
      long rowCount,
      long sum,
      long readBytes,
      long failureCount,
      long firstRowNanos,
      long endNanos) {}

  private static final Schema SCHEMA = TestTable.SCHEMA;
  private static final int VERSION_STRIDE = 50;
  private static final int FILE_COUNT = 10;
  private static final int BATCH_SIZE = 1000;

  /** A prime, so that multiplying by it permutes the keys. */
  private static final long KEY_MULTIPLIER = 2_654_435_761L;

  private final TestTable table;
  private final int rowCount;
  private final int baseUpdateCount;
  private final long baseEndOffset;
  private final RowBuilder builder = new RowBuilder(SCHEMA);

  /** {@code rowCount} must be a multiple of 100,000. A bucket that {@code blobs} has is reused. */
  LargeBucket(BlobStore blobs, int rowCount) throws IOException {
    this.rowCount = rowCount;
    baseUpdateCount = rowCount / 10 * 9;
    baseEndOffset = (long) rowCount * VERSION_STRIDE;
    table = new TestTable(blobs, 1, 1, Map.of());
    if (table.store.findLatestSequence() > 0) {
      return;
    }
    var names = new ObjectNames(0, 1);
    // No scan reads the changes below the base, so their file does not exist.
    List<ChangelogFile> changes = new ArrayList<>();
    changes.add(
        new ChangelogFile(
            names.newChangelogName(),
            1,
            0,
            List.of(new FileRange(0, 0, baseEndOffset, table.nowMicros, table.nowMicros))));
    List<Base.BaseFile> base = new ArrayList<>();
    for (int start = 0; start < rowCount; start += rowCount / FILE_COUNT) {
      base.add(writeBase(names.newBaseName(), start, start + rowCount / FILE_COUNT));
      changes.add(writeChanges(names.newChangelogName(), start, start + rowCount / FILE_COUNT));
    }
    table.commitUpdate(new HistoryUpdate.AppendFiles(changes));
    table.commitUpdate(
        new HistoryUpdate.AddBases(List.of(Base.of(0, baseEndOffset, table.nowMicros, base))));
  }

  List<List<VersionRange>> splitScan(int splitCount) {
    return new ScanSplitter(table.openIndex())
        .splitScan(new TreeMap<>(Map.of(0, baseEndOffset + rowCount)), splitCount);
  }

  /**
   * Reads each split on its own thread, and checks the rows.
   *
   * @param expiryInterval a reader's plan expires after this many reads
   */
  Result scanRows(int splitCount, ScanMemory memory, int expiryInterval) throws Exception {
    List<Future<Result>> results = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      splitScan(splitCount)
          .forEach(
              split -> results.add(threads.submit(() -> readSplit(split, memory, expiryInterval))));
    }
    var total = new Result(0, 0, 0, 0, Long.MAX_VALUE, 0);
    for (Future<Result> future : results) {
      Result part = future.get();
      total =
          new Result(
              total.rowCount() + part.rowCount(),
              total.sum() + part.sum(),
              total.readBytes() + part.readBytes(),
              total.failureCount() + part.failureCount(),
              Math.min(total.firstRowNanos(), part.firstRowNanos()),
              Math.max(total.endNanos(), part.endNanos()));
    }
    long expectedCount = rowCount;
    long expectedSum = (long) rowCount * (rowCount - 1);
    for (int change = 0; change < rowCount; change++) {
      expectedCount -= isDelete(change) ? 1 : 0;
      expectedSum +=
          (isDelete(change) ? -getKey(change) : getAmount(change)) - getOldAmount(change);
    }
    assertThat(total.rowCount()).isEqualTo(expectedCount);
    assertThat(total.sum()).isEqualTo(expectedSum);
    return total;
  }

  private Result readSplit(List<VersionRange> split, ScanMemory memory, int expiryInterval)
      throws IOException {
    long startNanos = System.nanoTime();
    var source = new ExpiringSource(table.openIndex(), expiryInterval);
    var row = new RowReader(SCHEMA);
    long count = 0;
    long sum = 0;
    long firstRowNanos = Long.MAX_VALUE;
    long lastVersion = -1;
    try (var rows = new AsOfReader(source, RowSelection.selectAll(SCHEMA), split, source, memory)) {
      while (rows.next()) {
        firstRowNanos = count++ == 0 ? System.nanoTime() - startNanos : firstRowNanos;
        checkState(rows.getVersion() > lastVersion, "the versions do not ascend");
        lastVersion = rows.getVersion();
        rows.readRow(row);
        sum += row.getInt(0) + row.getLong(1);
      }
    }
    return new Result(
        count,
        sum,
        source.readBytes,
        source.failureCount,
        firstRowNanos,
        System.nanoTime() - startNanos);
  }

  private int getKey(int change) {
    return (int) (getFirstUpdate(change) * KEY_MULTIPLIER % rowCount);
  }

  /** Returns the first change of the key of {@code change}. */
  private int getFirstUpdate(int change) {
    return change < baseUpdateCount ? change : (change - baseUpdateCount) * 9;
  }

  private boolean isDelete(int change) {
    return change >= baseUpdateCount && change % 2 == 1;
  }

  private long getAmount(int change) {
    return (long) rowCount + change;
  }

  /** In the base, a row's amount is its key. */
  private long getOldAmount(int change) {
    return change < baseUpdateCount ? getKey(change) : getAmount(getFirstUpdate(change));
  }

  private static long getBaseVersion(int key) {
    return (long) key * VERSION_STRIDE + key * KEY_MULTIPLIER % 47;
  }

  private Base.BaseFile writeBase(String name, int startKey, int endKey) throws IOException {
    long startOffset = (long) startKey * VERSION_STRIDE;
    long endOffset = (long) endKey * VERSION_STRIDE;
    try (OutputStream output = table.store.getBlobStore().create(table.store.getBlobName(name));
        var writer = new BaseWriter(SCHEMA, output)) {
      writer.beginBucket(0, startOffset);
      for (int key = startKey; key < endKey; key++) {
        setRow(key, key);
        writer.append(
            new BaseRow(getBaseVersion(key), Bytes.concat(builder.toKey(), builder.toValue())));
      }
      writer.endBucket(endOffset);
      return new Base.BaseFile(
          name, writer.finish().length(), endKey - startKey, startOffset, endOffset);
    }
  }

  private ChangelogFile writeChanges(String name, int start, int end) throws IOException {
    var output = new ByteWriter();
    var before = new RowReader(SCHEMA);
    var after = new RowReader(SCHEMA);
    try (var writer = new ChangelogFileWriter(table.store, SCHEMA, name)) {
      for (int first = start; first < end; first += BATCH_SIZE) {
        output.clear();
        for (int change = first; change < first + BATCH_SIZE; change++) {
          setRow(getKey(change), getOldAmount(change));
          byte[] key = builder.toKey();
          before.wrap(key, builder.toValue());
          setRow(getKey(change), isDelete(change) ? getOldAmount(change) : getAmount(change));
          byte[] value = builder.toValue();
          ChangeWriter.writeChange(
              output,
              isDelete(change) ? ChangeType.DELETE : ChangeType.UPDATE,
              change < baseUpdateCount
                  ? getBaseVersion(getKey(change))
                  : baseEndOffset + getFirstUpdate(change),
              key,
              0,
              key.length,
              value,
              0,
              value.length);
          if (!isDelete(change)) {
            ChangeWriter.writeUndo(output, before, after.wrap(key, value));
          }
        }
        writer.append(
            new ChangeBatch(
                0,
                baseEndOffset + first,
                table.nowMicros,
                BATCH_SIZE,
                output.getArray(),
                0,
                output.getLength()));
      }
      return writer.finish();
    }
  }

  private void setRow(int key, long amount) {
    builder.clear();
    builder.set(0, key);
    builder.set(1, amount);
  }

  private record BaseRow(long getVersion, byte[] getArray) implements RowCursor {
    @Override
    public boolean next() {
      return false;
    }

    @Override
    public int getBucket() {
      return 0;
    }

    @Override
    public long getTimestampMicros() {
      return TestTable.START_MICROS;
    }

    @Override
    public int getKeyOffset() {
      return 0;
    }

    @Override
    public int getKeyLength() {
      return Integer.BYTES;
    }

    @Override
    public int getValueOffset() {
      return Integer.BYTES;
    }

    @Override
    public int getValueLength() {
      return getArray.length - Integer.BYTES;
    }

    @Override
    public void close() {}
  }

  /** Counts the bytes that are read, and fails as an expired URL does until the next plan. */
  private static final class ExpiringSource implements ScanSource, FileOpener {
    private final RangeIndex index;
    private final int expiryInterval;
    private int remainingReadCount;
    long readBytes;
    long failureCount;

    ExpiringSource(RangeIndex index, int expiryInterval) {
      this.index = index;
      this.expiryInterval = expiryInterval;
    }

    @Override
    public List<BucketHistory> planHistories(List<VersionRange> ranges) {
      remainingReadCount = expiryInterval;
      return new IndexScanSource(index, new BaseFallback()).planHistories(ranges);
    }

    @Override
    public void handleFailure(
        IOException failure, List<BucketHistory> histories, boolean hasProgressed)
        throws IOException {
      if (!hasProgressed || remainingReadCount >= 0) {
        throw failure;
      }
      failureCount++;
    }

    @Override
    public RangeSource open(String location, long fileLength) throws IOException {
      RangeSource file = index.createOpener().open(location, fileLength);
      return (position, array, offset, length) -> {
        if (--remainingReadCount < 0) {
          throw new FileNotFoundException("the URL has expired");
        }
        readBytes += length;
        file.readFully(position, array, offset, length);
      };
    }
  }
}
