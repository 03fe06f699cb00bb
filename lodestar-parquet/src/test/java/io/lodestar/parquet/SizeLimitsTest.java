package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Round trips at the limits on key length, row length and column count. */
class SizeLimitsTest {
  private final SplittableRandom random = new SplittableRandom(5);

  @Test
  void keepsLongKeysAndLargeRowsByteForByte() throws IOException {
    Schema schema = Schema.parse("id BYTES, payload BYTES", "id");
    FileSummary summary =
        checkRoundTrip(
            schema,
            200,
            row ->
                row.set(0, generateBytes(Limits.MAX_KEY_BYTES - 2))
                    .set(1, generateBytes(Limits.MAX_ROW_BYTES - 2 * Limits.MAX_KEY_BYTES)));
    assertThat(summary.rowGroupOffsets()).as("row groups, which end by size").hasSizeGreaterThan(1);
  }

  @Test
  void keepsTheGreatestColumnCountByteForByte() throws IOException {
    Schema schema =
        Schema.parse(
            IntStream.range(0, Limits.MAX_COLUMN_COUNT)
                .mapToObj(column -> "c" + column + (column % 2 == 0 ? " BIGINT" : " BYTES"))
                .collect(Collectors.joining(",")),
            "c0");
    FileSummary summary =
        checkRoundTrip(
            schema,
            500,
            row -> {
              row.setLong(0, random.nextLong());
              for (int column = 1;
                  column < Limits.MAX_COLUMN_COUNT;
                  column += 1 + random.nextInt(3)) {
                row.set(column, column % 2 == 0 ? (Object) random.nextLong() : generateBytes(100));
              }
            });
    assertThat(summary.columns()).hasSize(6 + 2 * Limits.MAX_COLUMN_COUNT - 1);
  }

  /** Writes updates between random rows, each in its own batch, and expects the same bytes back. */
  private FileSummary checkRoundTrip(Schema schema, int changeCount, Consumer<RowBuilder> fillRow)
      throws IOException {
    List<byte[]> changes = new ArrayList<>();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    ChangelogWriter writer = new ChangelogWriter(schema, file);
    for (int offset = 0; offset < changeCount; offset++) {
      RowBuilder before = new RowBuilder(schema);
      RowBuilder after = new RowBuilder(schema);
      fillRow.accept(before);
      fillRow.accept(after);
      ByteWriter change = new ByteWriter();
      ChangeWriter.writeChange(
          change, schema, offset, after.toKey(), before.toValue(), after.toValue());
      changes.add(change.toByteArray());
      writer.append(
          new ChangeBatch(0, offset, offset, 1, change.getArray(), 0, change.getLength()));
    }
    FileSummary summary = writer.finish();
    List<FileSlice> slices = List.of(new FileSlice("file", summary.length(), 0, 0, changeCount));
    try (ChangelogReader reader =
        new ChangelogReader(
            (location, length) -> RangeSource.wrap(file.toByteArray()), null, slices)) {
      for (byte[] expected : changes) {
        ChangeBatch batch = reader.readBatch();
        assertThat(
                Arrays.copyOfRange(
                    batch.array(), batch.arrayOffset(), batch.arrayOffset() + batch.byteCount()))
            .isEqualTo(expected);
      }
      assertThat(reader.readBatch()).isNull();
    }
    return summary;
  }

  /** Returns an array whose length has a random order of magnitude. */
  private byte[] generateBytes(int maxLength) {
    byte[] bytes = new byte[maxLength >> random.nextInt(16)];
    random.nextBytes(bytes);
    return bytes;
  }
}
