package io.lodestar.core.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.bytes.RetainedArrays;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RandomRows;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ChangeBlockTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyProjectionOfABlockEqualsTheRowWiseChanges(long seed) {
    var random = new SplittableRandom(seed);
    Schema oldSchema = RandomRows.drawSchema(random);
    Schema schema = oldSchema.withColumn(Column.parse("added STRING"));
    List<ChangeBatch> batches = drawBatches(List.of(oldSchema, schema), random);
    List<ChangeBlock> blocks =
        new BlockEncoder(schema, Compression.ZSTD).encodeBlocks(batches, selectAll(schema));
    var cursor = new BlockCursor(schema);
    for (int round = 0; round < 3; round++) {
      BitSet projection =
          round == 0 ? selectAll(schema) : BitSet.valueOf(new long[] {random.nextLong()});
      var expected = new BatchCursor(schema, batches);
      for (ChangeBlock block : blocks) {
        for (cursor.wrap(toFrame(block, projection)); cursor.next(); ) {
          assertThat(expected.next()).isTrue();
          // Skipping some before-images exercises their lazy decoding.
          boolean includesBefore = random.nextInt(3) > 0;
          assertThat(describeChange(cursor, selectAll(schema), includesBefore))
              .isEqualTo(describeChange(expected, projection, includesBefore));
        }
      }
      assertThat(expected.next()).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void columnValuesEqualThoseOfTheRowCursor(long seed) {
    var values = new ColumnValues();
    var random = new SplittableRandom(seed);
    Schema schema = RandomRows.drawSchema(random);
    List<ChangeBatch> batches = drawBatches(List.of(schema), random);
    for (ChangeBlock block : new BlockEncoder(schema).encodeBlocks(batches, selectAll(schema))) {
      for (int column = 0; column < schema.getColumnCount(); column++) {
        BlockCursor rows = new BlockCursor(schema).wrap(toFrame(block, selectAll(schema)));
        rows.readColumn(column, values);
        int oldIndex = values.getChangeCount();
        for (int index = 0; rows.next(); index++) {
          assertThat(rows.getTypeAt(index)).isEqualTo(rows.getType());
          byte[] value = copyValue(values, index);
          boolean isChanged =
              oldIndex < values.getValueCount() && values.getChangeIndex(oldIndex) == index;
          byte[] oldValue = isChanged ? copyValue(values, oldIndex++) : value;
          if (rows.getType() != ChangeType.DELETE) {
            assertThat(value).isEqualTo(copyValue(rows.getAfter(), column));
          }
          if (rows.getType() != ChangeType.INSERT) {
            assertThat(oldValue).isEqualTo(copyValue(rows.getBefore(), column));
          }
        }
        assertThat(oldIndex).isEqualTo(values.getValueCount());
      }
    }
  }

  private static byte[] copyValue(ColumnValues values, int index) {
    return values.isNull(index)
        ? null
        : copyRange(values.getArray(), values.getOffset(index), values.getLength(index));
  }

  private static byte[] copyValue(RowReader row, int column) {
    if (row.isNull(column)) {
      return null;
    }
    return row.getSchema().getWidth(column) == DataType.VARIABLE_WIDTH
        ? copyRange(
            row.getArray(column), row.getContentOffset(column), row.getContentLength(column))
        : copyRange(row.getArray(column), row.getCellOffset(column), row.getCellLength(column));
  }

  private static byte[] copyRange(byte[] array, int offset, int length) {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void copyingABlockRestoresTheLogEncoding(long seed) {
    var random = new SplittableRandom(seed);
    Schema schema = RandomRows.drawSchema(random);
    List<ChangeBatch> batches = drawBatches(List.of(schema), random);
    var expected = new ByteWriter();
    batches.forEach(batch -> expected.writeBytes(batch.array()));
    var actual = new ByteWriter();
    for (ChangeBlock block : new BlockEncoder(schema).encodeBlocks(batches, selectAll(schema))) {
      ChangeBatches.copyOf(new BlockCursor(schema).wrap(toFrame(block, selectAll(schema))))
          .forEach(batch -> actual.writeBytes(batch.array()));
    }
    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void copyingKeepsEveryProjectedKeyColumn(long seed) {
    var random = new SplittableRandom(seed);
    Schema schema = RandomRows.drawSchema(random);
    List<ChangeBatch> batches = drawBatches(List.of(schema), random);
    BitSet columns = BitSet.valueOf(random.longs(4).toArray());
    var cursor = new BlockCursor(schema, new Projection(columns));
    var expected = new BatchCursor(schema, batches);
    for (ChangeBlock block : new BlockEncoder(schema).encodeBlocks(batches, selectAll(schema))) {
      var actual =
          new BatchCursor(schema, ChangeBatches.copyOf(cursor.wrap(toFrame(block, columns))));
      while (actual.next()) {
        assertThat(expected.next()).isTrue();
        assertThat(describeChange(actual, selectAll(schema), true))
            .isEqualTo(describeChange(expected, columns, true));
      }
    }
    assertThat(expected.next()).isFalse();
  }

  @Test
  void idleEncoderRetainsNeitherItsInputNorThePeakOfEachColumn() throws IllegalAccessException {
    Schema schema =
        Schema.parse(
            IntStream.range(0, 100)
                .mapToObj(column -> "c" + column + " BYTES")
                .collect(Collectors.joining(", ", "id INT, ", "")),
            "id");
    var output = new ByteWriter();
    for (int column = 0; column < 100; column++) {
      RowBuilder row =
          new RowBuilder(schema).set("id", column).set("c" + column, new byte[200_000]);
      ChangeWriter.writeChange(output, schema, 0, row.toKey(), null, row.toValue());
    }
    var batch = new ChangeBatch(0, 0, 0, 100, output.getArray(), 0, output.getLength());
    var encoder = new BlockEncoder(schema);

    assertThat(encoder.encodeBlocks(List.of(batch), selectAll(schema))).isNotEmpty();
    assertThat(RetainedArrays.countBytes(encoder)).isLessThan(5 << 20);
  }

  @Test
  void columnAddedAfterEncodingIsNullInEveryChange() {
    Schema oldSchema = Schema.parse("id INT, stock BIGINT", "id");
    List<ChangeBatch> batches = drawBatches(List.of(oldSchema), new SplittableRandom(1));
    ChangeBlock block =
        new BlockEncoder(oldSchema).encodeBlocks(batches, selectAll(oldSchema)).get(0);
    BitSet columns = BitSet.valueOf(new long[] {0b110});
    var cursor =
        new BlockCursor(oldSchema.withColumn(Column.parse("note STRING")), new Projection(columns));
    var values = new ColumnValues();
    cursor.wrap(toFrame(block, columns)).readColumn(1, values);

    cursor.readColumn(2, values);

    assertThat(values.getValueCount())
        .isEqualTo(batches.stream().mapToInt(ChangeBatch::changeCount).sum());
    assertThat(IntStream.range(0, values.getValueCount())).allMatch(values::isNull);
    assertThatThrownBy(() -> cursor.readColumn(0, values))
        .hasMessage("column 0 is not among the stream's columns");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mutatedFramesDecodeOrAreRejectedAsMalformed(long seed) {
    var random = new SplittableRandom(seed);
    Schema schema = RandomRows.drawSchema(random);
    List<ChangeBatch> batches = drawBatches(List.of(schema), random);
    ChangeBlock block = new BlockEncoder(schema).encodeBlocks(batches, selectAll(schema)).get(0);
    byte[] original = toFrame(block, selectAll(schema));
    var cursor = new BlockCursor(schema);
    int rejectionCount = 0;
    for (int round = 0; round < 100; round++) {
      byte[] frame =
          Arrays.copyOf(
              original, round % 4 == 0 ? random.nextInt(original.length) + 1 : original.length);
      for (int i = random.nextInt(4); i >= 0; i--) {
        frame[random.nextInt(frame.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
      }
      try {
        readAllColumns(cursor.wrap(frame));
        ChangeBatches.copyOf(cursor);
      } catch (MalformedDataException expected) {
        rejectionCount++;
      }
    }
    assertThat(rejectionCount).isPositive();
  }

  private static void readAllColumns(BlockCursor cursor) {
    var values = new ColumnValues();
    for (int column = 0; column < cursor.getSchema().getColumnCount(); column++) {
      cursor.readColumn(column, values);
      IntStream.range(0, values.getValueCount())
          .forEach(
              index ->
                  assertThat(
                          values.isNull(index)
                              || values.getOffset(index) + values.getLength(index)
                                  <= values.getArray().length)
                      .isTrue());
    }
  }

  @Test
  void packsBytesOfEveryBitCountAndMinimum() {
    var random = new SplittableRandom(1);
    for (int bitCount = 0; bitCount < Byte.SIZE; bitCount++) {
      for (int minimum = Byte.MIN_VALUE; minimum + (1 << bitCount) <= 128; minimum++) {
        var values = new ByteWriter();
        random
            .ints(random.nextInt(24, 99), minimum, minimum + (1 << bitCount))
            .forEach(values::writeByte);
        var encoded = new ByteWriter();
        SectionCodec.encodeSection(values, 1, Compression.LZ4, encoded);
        var decoded = new ByteWriter();
        SectionCodec.decodeSection(new ByteReader(encoded.toByteArray()), 99, decoded);
        assertThat(decoded.toByteArray()).isEqualTo(values.toByteArray());
      }
    }
  }

  @Test
  void packsIntegersOfEveryBitCount() {
    var random = new SplittableRandom(1);
    for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
      var values = new ByteWriter();
      long minimum = random.nextLong() >> 2;
      for (int i = 0; i < 300 + bitCount; i++) {
        values.writeLong(minimum + (random.nextLong() & ((1L << bitCount) - 1)));
      }
      var encoded = new ByteWriter();
      SectionCodec.encodeSection(values, Long.BYTES, Compression.LZ4, encoded);
      var decoded = new ByteWriter();
      var input = new ByteReader(encoded.toByteArray());
      SectionCodec.decodeSection(input, values.getLength(), decoded);
      assertThat(decoded.toByteArray()).isEqualTo(values.toByteArray());
      assertThat(input.hasRemaining()).isFalse();
      if (bitCount <= 56) {
        assertThat(encoded.getLength()).isLessThan(values.getLength() * bitCount / Long.SIZE + 24);
      }
    }
  }

  @Test
  void splitsALargeBatchIntoContiguousBlocks() {
    Schema schema = Schema.parse("id INT, data BYTES", "id");
    var output = new ByteWriter();
    for (int id = 0; id < 10; id++) {
      RowBuilder row = new RowBuilder(schema).set(0, id).set(1, new byte[600_000]);
      ChangeWriter.writeChange(output, schema, -1, row.toKey(), null, row.toValue());
    }
    var batch = new ChangeBatch(3, 100, 0, 10, output.getArray(), 0, output.getLength());
    List<OffsetRange> ranges = new ArrayList<>();
    for (ChangeBlock block :
        new BlockEncoder(schema).encodeBlocks(List.of(batch), selectAll(schema))) {
      ranges.addAll(ChangeBlock.readRanges(toFrame(block, selectAll(schema))));
    }
    assertThat(ranges)
        .isEqualTo(
            IntStream.range(0, 5)
                .mapToObj(i -> new OffsetRange(3, 100 + 2 * i, 102 + 2 * i))
                .toList());
  }

  private static List<ChangeBatch> drawBatches(List<Schema> schemas, RandomGenerator random) {
    List<ChangeBatch> batches = new ArrayList<>();
    long offset = 1000;
    int bucket = 0;
    for (int remainingCount = random.nextInt(1, 30); remainingCount > 0; remainingCount--) {
      if (random.nextInt(3) == 0) {
        bucket += random.nextInt(1, 200);
        offset = random.nextLong(1000, 1L << 50);
      }
      Schema schema = schemas.get(random.nextInt(schemas.size()));
      int changeCount = random.nextInt(1, 10);
      var output = new ByteWriter();
      for (int i = 0; i < changeCount; i++) {
        writeRandomChange(schema, offset - random.nextInt(1, 1000), random, output);
      }
      byte[] array = output.toByteArray();
      batches.add(
          new ChangeBatch(
              bucket, offset, random.nextInt(5000), changeCount, array, 0, array.length));
      offset += changeCount;
    }
    return batches;
  }

  private static void writeRandomChange(
      Schema schema, long previousOffset, RandomGenerator random, ByteWriter output) {
    Object[] values = RandomRows.drawRow(schema, random);
    RowBuilder before = RandomRows.buildRow(schema, values);
    for (int column = 0; column < values.length; column++) {
      if (!schema.isKeyColumn(column) && random.nextBoolean()) {
        values[column] = RandomRows.drawValue(schema.getColumn(column), random);
      }
    }
    int choice = random.nextInt(5);
    ChangeWriter.writeChange(
        output,
        schema,
        previousOffset,
        before.toKey(),
        choice == 0 ? null : before.toValue(),
        choice == 1 ? null : RandomRows.buildRow(schema, values).toValue());
  }

  private static List<Object> describeChange(
      ChangeCursor cursor, BitSet projection, boolean includesBefore) {
    ChangeType type = cursor.getType();
    return List.of(
        cursor.getBucket(),
        cursor.getOffset(),
        cursor.getTimestampMicros(),
        cursor.getPreviousOffset(),
        type,
        type == ChangeType.INSERT || !includesBefore
            ? ""
            : describeRow(cursor.getBefore(), projection),
        type == ChangeType.DELETE ? "" : describeRow(cursor.getAfter(), projection));
  }

  private static String describeRow(RowReader row, BitSet projection) {
    Object[] values = RandomRows.decodeRow(row);
    Arrays.setAll(values, column -> projection.get(column) ? values[column] : null);
    return Arrays.deepToString(values);
  }

  private static BitSet selectAll(Schema schema) {
    var columns = new BitSet();
    columns.set(0, schema.getColumnCount());
    return columns;
  }

  private static byte[] toFrame(ChangeBlock block, BitSet projection) {
    var frame = new ByteWriter();
    block.listFrameParts(projection).forEach(frame::writeBytes);
    return frame.toByteArray();
  }
}
