package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.StagingArea;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** A bucket index beside a map of the expected rows. Every read is compared with the map. */
final class ModelBucket implements BucketIndex.Listener {
  /** A key is its bucket key in four bytes, followed by its id. */
  record RowKey(int bucketKey, int id) {
    byte[] encode() {
      byte[] bytes = new byte[8];
      Bytes.putInt(bytes, 0, bucketKey);
      Bytes.putInt(bytes, 4, id);
      return bytes;
    }

    /** Pairs of bucket keys collide, so that scans must compare prefixes. */
    long hashBucketKey() {
      return HashCommon.murmurHash3(bucketKey / 2 + 1L);
    }
  }

  /**
   * A value is generated from its version.
   *
   * @param vocabulary if not 0, selects the words of a compressible value
   */
  record Row(long version, int length, int vocabulary) {
    Row(long version, int length) {
      this(version, length, 0);
    }

    byte[] encodeValue() {
      byte[] value = new byte[length];
      var random = new SplittableRandom(version);
      random.nextBytes(value);
      for (int i = 0; vocabulary != 0 && i + Long.BYTES <= length; i += random.nextInt(6, 10)) {
        Bytes.putLong(value, i, HashCommon.murmurHash3(1000L * vocabulary + random.nextInt(100)));
      }
      return value;
    }
  }

  final long groupId;
  BucketIndex index;
  Map<RowKey, Row> rows = new HashMap<>();
  Throwable corruption;
  int pendingReadCount;
  int failedReadCount;

  /** That of the next rows. */
  int vocabulary;

  /** Null unless the test repairs ranges. */
  List<KeyRange> damagedRanges;

  /** The rows at each call of {@link #captureState}. A state is an index into this list. */
  private final List<Map<RowKey, Row>> capturedRows = new ArrayList<>();

  private int durableCapture = -1;

  /** The first capture after the index was last emptied. */
  private int lastClearCapture = 0;

  private long nextVersion;

  ModelBucket(long groupId, ShardIndex shard) {
    this.groupId = groupId;
    index = shard.openBucket(groupId, this);
  }

  /** Reopens the bucket, checks that no durable state was lost, and adopts the recovered one. */
  void recover(ShardIndex shard, boolean mayBeLost) {
    index = shard.openBucket(groupId, this);
    byte[] state = index.getDurableState();
    pendingReadCount = 0;
    corruption = null;
    if (state == null) {
      assertThat(mayBeLost || durableCapture < lastClearCapture).as("state may be absent").isTrue();
      rows = new HashMap<>();
      durableCapture = -1;
    } else {
      int capture = Bytes.getInt(state, 0);
      assertThat(capture).isGreaterThanOrEqualTo(durableCapture);
      rows = new HashMap<>(capturedRows.get(capture));
      durableCapture = capture;
    }
    lastClearCapture = 0;
  }

  @Override
  public Supplier<byte[]> captureState() {
    capturedRows.add(new HashMap<>(rows));
    byte[] state = new byte[Integer.BYTES];
    Bytes.putInt(state, 0, capturedRows.size() - 1);
    byte[] capturedState = state;
    return () -> capturedState;
  }

  @Override
  public void onStateDurable(byte[] state) {
    assertThat(Bytes.getInt(state, 0))
        .isGreaterThan(durableCapture)
        .isGreaterThanOrEqualTo(lastClearCapture);
    durableCapture = Bytes.getInt(state, 0);
    assertThat(index.getDurableState()).isEqualTo(state);
  }

  @Override
  public void onCorruption(Throwable cause) {
    corruption = cause;
  }

  @Override
  public boolean tryRepairRange(KeyRange range, Throwable cause) {
    if (damagedRanges == null) {
      return false;
    }
    corruption = cause;
    damagedRanges.add(range);
    return true;
  }

  /** Stages those of {@code source} that are in {@code range}, as a peer's snapshot would. */
  void stageRange(KeyRange range, Map<RowKey, Row> source) throws IOException {
    ByteWriter output = new ByteWriter();
    source.keySet().stream()
        .filter(key -> range.contains(getSortKey(key)))
        .sorted(Comparator.comparingLong(ModelBucket::getSortKey))
        .forEach(
            key -> {
              Row row = source.get(key);
              int offset = output.reserve(RowLayout.HEADER_LENGTH);
              RowLayout.writeHeader(
                  output.getArray(), offset, getSortKey(key), row.version(), 8, row.length());
              output.writeBytes(key.encode());
              output.writeBytes(row.encodeValue());
            });
    try (StagingArea.RangeWriter writer =
        index.getStagingArea().openWriter(source.size(), output.getLength())) {
      writer.appendRows(
          new RowBatch(output.getArray(), 0, output.getLength()).iterateRows(),
          /* symbols= */ null);
      writer.commit(range, new byte[] {7});
    }
  }

  void putRow(RowKey key, int valueLength) {
    Row row = new Row(nextVersion++, valueLength, vocabulary);
    rows.put(key, row);
    index.put(
        key.encode(), 0, 8, key.hashBucketKey(), row.encodeValue(), 0, valueLength, row.version());
  }

  void deleteRow(RowKey key) {
    rows.remove(key);
    index.delete(key.encode(), 0, 8, key.hashBucketKey());
  }

  void clear() {
    index.clear();
    clearModel();
  }

  void dropAndCreate(ShardIndex shard) {
    shard.dropBucket(groupId);
    index = shard.openBucket(groupId, this);
    clearModel();
  }

  /** Checks a key now if it is in memory, or else when its read completes. */
  void checkKey(RowKey key) {
    IndexRow row = new IndexRow();
    index.prefetch(key.encode(), 0, 8, key.hashBucketKey());
    switch (index.probe(key.encode(), 0, 8, key.hashBucketKey(), row)) {
      case FOUND -> checkRow(rows.get(key), row);
      case ABSENT -> assertThat(rows.get(key)).as("row of %s", key).isNull();
      case NEEDS_IO -> checkKeyAsynchronously(key);
    }
  }

  void checkKeyAsynchronously(RowKey key) {
    pendingReadCount++;
    Map<RowKey, Row> rowsAtStart = rows;
    index.read(
        key.encode(),
        0,
        8,
        key.hashBucketKey(),
        key.id() % 2 == 0 ? BucketIndex.ReadPurpose.LOOKUP : BucketIndex.ReadPurpose.WRITE,
        new BucketIndex.ReadCallback() {
          @Override
          public void onRow(IndexRow row) {
            if (row == null) {
              assertThat(rows.get(key)).as("row of %s", key).isNull();
            } else {
              checkRow(rows.get(key), row);
            }
            pendingReadCount--;
          }

          @Override
          public void onFailure(Throwable cause) {
            checkFailure(rowsAtStart, cause);
          }
        });
  }

  void checkSnapshot(int batchLength) {
    checkCursor(index.openSnapshot(Long.MIN_VALUE), new HashMap<>(rows), batchLength);
  }

  void checkScan(int bucketKey, long startSortKey, int batchLength) {
    RowKey first = new RowKey(bucketKey, 0);
    Map<RowKey, Row> expected = new HashMap<>(rows);
    expected
        .keySet()
        .removeIf(key -> key.bucketKey() != bucketKey || getSortKey(key) < startSortKey);
    checkCursor(
        index.openScan(first.encode(), 0, 4, first.hashBucketKey(), startSortKey),
        expected,
        batchLength);
  }

  static long getSortKey(RowKey key) {
    return RowLayout.computeSortKey(key.encode(), 0, 8, key.hashBucketKey());
  }

  void clearModel() {
    rows = new HashMap<>();
    corruption = null;
    lastClearCapture = capturedRows.size();
  }

  private void checkCursor(IndexCursor cursor, Map<RowKey, Row> expected, int batchLength) {
    pendingReadCount++;
    Map<RowKey, Row> rowsAtStart = rows;
    cursor.readBatch(
        batchLength,
        new IndexCursor.Callback() {
          private Long lastSortKey;

          @Override
          public void onBatch(RowBatch batch, boolean isLast) {
            IndexRow row = new IndexRow();
            for (boolean isFirst = true; batch.readRow(row); isFirst = false) {
              if (lastSortKey != null) {
                assertThat(row.getSortKey())
                    .isGreaterThanOrEqualTo(lastSortKey + (isFirst ? 1 : 0));
              }
              lastSortKey = row.getSortKey();
              int offset = row.getKeyOffset();
              RowKey key =
                  new RowKey(
                      Bytes.getInt(row.getArray(), offset),
                      Bytes.getInt(row.getArray(), offset + 4));
              checkRow(expected.remove(key), row);
            }
            if (isLast) {
              assertThat(expected).as("rows that the cursor skipped").isEmpty();
              cursor.close();
              pendingReadCount--;
            } else {
              cursor.readBatch(batchLength, this);
            }
          }

          @Override
          public void onFailure(Throwable cause) {
            cursor.close();
            checkFailure(rowsAtStart, cause);
          }
        });
  }

  @SuppressWarnings("ReferenceEquality") // Clearing replaces the map.
  private void checkFailure(Map<RowKey, Row> rowsAtStart, Throwable cause) {
    pendingReadCount--;
    failedReadCount++;
    if (corruption == null && rowsAtStart == rows) {
      throw new AssertionError("a read failed without corruption or clearing", cause);
    }
  }

  private static void checkRow(Row expected, IndexRow actual) {
    int start = actual.getValueOffset();
    byte[] value = Arrays.copyOfRange(actual.getArray(), start, start + actual.getValueLength());
    if (expected == null
        || expected.version() != actual.getVersion()
        || !Arrays.equals(expected.encodeValue(), value)) {
      throw new AssertionError(
          "expected " + expected + ", found " + new Row(actual.getVersion(), value.length));
    }
  }
}
