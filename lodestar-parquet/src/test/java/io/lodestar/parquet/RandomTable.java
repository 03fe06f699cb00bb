package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/** A seeded history of a table with every type, and the reference model of its rows. */
final class RandomTable {
  record Change(
      int bucket,
      long offset,
      long timestampMicros,
      ChangeType type,
      long previousOffset,
      List<Object> before,
      List<Object> after) {
    List<Object> getRow() {
      return after == null ? before : after;
    }
  }

  static final Schema SCHEMA =
      Schema.parse(
          "flag BOOLEAN, region STRING, count INT, id BIGINT, total BIGINT, ratio FLOAT, score DOUBLE, cents DECIMAL(9,2), price DECIMAL(18,4), "
              + "wide DECIMAL(38,10), state STRING, note STRING, payload BYTES, due DATE, seen TIMESTAMP, token UUID, unused STRING, spare INT",
          "id",
          "region");

  /** The 17th value column lengthens the null bitmap and the changed mask. */
  static final Schema EXTENDED_SCHEMA = SCHEMA.withColumn(Column.parse("added BIGINT"));

  private record LiveRow(long version, byte[] value, List<Object> row) {}

  private final SplittableRandom random;
  private final int keyCount;
  private final List<List<ChangeBatch>> batches = new ArrayList<>();
  private final List<List<Change>> changes = new ArrayList<>();
  private final Map<Long, LiveRow> liveRows = new HashMap<>();
  private final Map<String, byte[]> files = new HashMap<>();
  private Schema schema = SCHEMA;
  private long timestampMicros = 1_700_000_000_000_000L;
  long readByteCount;

  RandomTable(long seed, int bucketCount, int keyCount) {
    random = new SplittableRandom(seed);
    this.keyCount = keyCount;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      batches.add(new ArrayList<>());
      changes.add(new ArrayList<>());
    }
  }

  void addColumn() {
    schema = EXTENDED_SCHEMA;
  }

  List<Change> getChanges(int bucket) {
    return changes.get(bucket);
  }

  List<Change> getChanges(List<FileSlice> slices) {
    return slices.stream()
        .flatMap(
            slice ->
                getChanges(slice.bucket())
                    .subList((int) slice.startOffset(), (int) slice.endOffset())
                    .stream())
        .toList();
  }

  /** Limits each slice to {@code [startOffset, endOffset)}, which it must overlap or touch. */
  static List<FileSlice> clipSlices(List<FileSlice> slices, long startOffset, long endOffset) {
    return slices.stream()
        .map(
            slice ->
                slice.withOffsets(
                    Math.max(startOffset, slice.startOffset()),
                    Math.min(endOffset, slice.endOffset())))
        .toList();
  }

  byte[] getFile(String location) {
    return files.get(location);
  }

  FileOpener getOpener() {
    return (location, length) ->
        new RangeSource() {
          @Override
          public void readFully(long position, byte[] array, int offset, int count)
              throws IOException {
            readByteCount += count;
            RangeSource.wrap(files.get(location)).readFully(position, array, offset, count);
          }

          @Override
          public int getMaxGapBytes() {
            return 100;
          }
        };
  }

  /** Appends exactly {@code changeCount} changes to {@code bucket}. */
  void appendChanges(int bucket, int changeCount) {
    while (changeCount > 0) {
      int count = Math.min(changeCount, 1 + random.nextInt(20));
      timestampMicros += random.nextInt(3);
      long baseOffset = changes.get(bucket).size();
      ByteWriter output = new ByteWriter();
      for (int index = 0; index < count; index++) {
        appendChange(bucket, output);
      }
      batches
          .get(bucket)
          .add(
              new ChangeBatch(
                  bucket,
                  baseOffset,
                  timestampMicros,
                  count,
                  output.getArray(),
                  0,
                  output.getLength()));
      changeCount -= count;
    }
  }

  List<ChangeBatch> getBatches(OffsetRange range) {
    return batches.get(range.bucket()).stream()
        .map(batch -> batch.slice(range.startOffset(), range.endOffset()))
        .filter(batch -> batch.changeCount() > 0)
        .toList();
  }

  /**
   * Appends {@code changeCount} changes to each of {@code buckets}, and writes them to a new file.
   */
  List<FileSlice> appendFile(int changeCount, int... buckets) throws IOException {
    List<OffsetRange> ranges = new ArrayList<>();
    for (int bucket : buckets) {
      long startOffset = changes.get(bucket).size();
      appendChanges(bucket, changeCount);
      ranges.add(new OffsetRange(bucket, startOffset, startOffset + changeCount));
    }
    return writeFile(ranges);
  }

  List<FileSlice> writeFile(List<OffsetRange> ranges) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ChangelogWriter writer = new ChangelogWriter(schema, output);
    for (OffsetRange range : ranges) {
      for (ChangeBatch batch : getBatches(range)) {
        writer.append(batch);
      }
    }
    return storeFile(writer.finish(), output);
  }

  List<FileSlice> storeFile(FileSummary summary, ByteArrayOutputStream output) {
    assertThat(summary.length()).isEqualTo(output.size());
    String location = "file-" + files.size();
    files.put(location, output.toByteArray());
    return summary.ranges().stream()
        .map(
            range ->
                new FileSlice(
                    location,
                    summary.length(),
                    range.bucket(),
                    range.startOffset(),
                    range.endOffset()))
        .toList();
  }

  /**
   * Replays the changes below {@code endOffset} by key, and returns the surviving ones in offset
   * order.
   */
  List<Change> replayChanges(int bucket, long endOffset) {
    Map<Object, Change> rows = new HashMap<>();
    for (Change change : changes.get(bucket).subList(0, (int) endOffset)) {
      rows.put(change.getRow().get(SCHEMA.getColumnIndex("id")), change);
    }
    return rows.values().stream()
        .filter(change -> change.after() != null)
        .sorted(Comparator.comparingLong(Change::offset))
        .toList();
  }

  /**
   * Decodes all columns of {@link #EXTENDED_SCHEMA} to values that have a useful {@code equals}.
   */
  static List<Object> decodeRow(RowReader row) {
    List<Object> values = new ArrayList<>();
    for (int column = 0; column < EXTENDED_SCHEMA.getColumnCount(); column++) {
      Object value = row.getObject(column);
      values.add(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
    }
    return values;
  }

  static List<Change> decodeChanges(ChangeSource source) throws IOException {
    List<Change> decoded = new ArrayList<>();
    RowReader row = new RowReader(EXTENDED_SCHEMA);
    try (source) {
      for (ChangeBatch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        ChangeReader change = new ChangeReader().wrap(batch);
        while (change.next()) {
          change.readRow(row);
          List<Object> after = change.getType() == ChangeType.DELETE ? null : decodeRow(row);
          List<Object> before = null;
          if (change.getType() != ChangeType.INSERT) {
            change.readBefore(row);
            before = decodeRow(row);
          }
          decoded.add(
              new Change(
                  batch.bucket(),
                  change.getOffset(),
                  batch.timestampMicros(),
                  change.getType(),
                  change.getPreviousOffset(),
                  before,
                  after));
        }
      }
    }
    return decoded;
  }

  private void appendChange(int bucket, ByteWriter output) {
    long id = (long) random.nextInt(keyCount) * changes.size() + bucket;
    LiveRow before = liveRows.get(id);
    RowBuilder builder = new RowBuilder(schema).set("id", id).set("region", "région-" + id % 7);
    byte[] key = builder.toKey();
    RowReader oldRow = before == null ? null : new RowReader(schema).wrap(key, before.value());
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      int column = schema.getValueColumn(slot);
      builder.set(
          column,
          oldRow != null && random.nextInt(4) > 0
              ? oldRow.getObject(column)
              : generateValue(schema.getColumn(column)));
    }
    long offset = changes.get(bucket).size();
    ChangeType type =
        before == null
            ? ChangeType.INSERT
            : random.nextInt(8) == 0 ? ChangeType.DELETE : ChangeType.UPDATE;
    byte[] value = type == ChangeType.DELETE ? null : builder.toValue();
    List<Object> after =
        value == null ? null : decodeRow(new RowReader(EXTENDED_SCHEMA).wrap(key, value));
    long previousOffset = before == null ? ChangeReader.NO_OFFSET : before.version();
    ChangeWriter.writeChange(
        output, schema, previousOffset, key, before == null ? null : before.value(), value);
    changes
        .get(bucket)
        .add(
            new Change(
                bucket,
                offset,
                timestampMicros,
                type,
                previousOffset,
                before == null ? null : before.row(),
                after));
    liveRows.compute(id, (unused, old) -> value == null ? null : new LiveRow(offset, value, after));
  }

  private Object generateValue(Column column) {
    if (random.nextInt(6) == 0) {
      return null;
    }
    return switch (column.name()) {
      case "flag" -> random.nextBoolean();
      case "count" -> random.nextInt() >> random.nextInt(32);
      case "total", "added" -> random.nextLong() >> random.nextInt(64);
      case "ratio" -> random.nextInt(50) == 0 ? Float.NaN : (float) random.nextGaussian();
      case "score" -> random.nextGaussian();
      case "cents" -> BigDecimal.valueOf(random.nextLong(-999_999_999, 1_000_000_000), 2);
      case "price" -> BigDecimal.valueOf(random.nextLong() / 10, 4);
      case "wide" ->
          new BigDecimal(
              BigInteger.valueOf(random.nextLong()).multiply(BigInteger.valueOf(random.nextLong())),
              10);
      // Most pages fit a dictionary, which then overflows in the middle of a long column chunk.
      case "state" ->
          random.nextInt(6) == 0
              ? "rare-" + random.nextInt()
              : List.of("open", "paid", "").get(random.nextInt(3));
      case "note" -> "n€".repeat(random.nextInt(50)) + random.nextInt();
      case "payload" -> BigInteger.valueOf(random.nextLong() >> random.nextInt(64)).toByteArray();
      case "due" -> LocalDate.ofEpochDay(random.nextInt(-10_000, 30_000));
      case "seen" -> Timestamps.toInstant(timestampMicros);
      case "token" -> new UUID(random.nextLong(), random.nextLong());
      default -> null;
    };
  }
}
