package io.lodestar.server.bucket.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the edited images with rows that are encoded whole. */
class ImageWriterTest {
  private final SplittableRandom random = new SplittableRandom(3);

  @Test
  void imagesEqualWholeRowsAcrossAddedColumns() {
    for (int iteration = 0; iteration < 5_000; iteration++) {
      Schema oldSchema = drawSchema();
      Schema schema = oldSchema;
      for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
        schema = schema.withColumn(Column.parseList("added" + remaining + " STRING").getFirst());
      }
      compareWrite(oldSchema, schema, random.nextInt(8) > 0, random.nextBoolean());
    }
  }

  private void compareWrite(Schema oldSchema, Schema schema, boolean exists, boolean isUpsert) {
    RowBuilder oldRow = new RowBuilder(oldSchema).set("id", 1L);
    // A client can still have the old schema.
    Schema writeSchema = random.nextBoolean() ? oldSchema : schema;
    RowBuilder written = new RowBuilder(writeSchema).set("id", 1L);
    RowBuilder expectedRow = new RowBuilder(schema).set("id", 1L);
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      int column = schema.getValueColumn(slot);
      if (exists && column < oldSchema.getColumnCount()) {
        Object value = drawValue(schema, column);
        oldRow.set(column, value);
        expectedRow.set(column, isUpsert ? null : value);
      }
      if (column < writeSchema.getColumnCount() && random.nextInt(3) == 0) {
        Object value = drawValue(schema, column);
        written.set(column, value);
        expectedRow.set(column, value);
      }
    }
    var expected = new ByteWriter();
    expected.writeSizedBytes(expectedRow.toValue());
    var before = new RowImage();
    if (exists) {
      byte[] oldValue = oldRow.toValue();
      before.set(0, oldValue, 0, oldValue.length);
      ChangeWriter.writeUndo(
          expected,
          new RowReader(schema).wrap(oldRow.toKey(), oldValue),
          new RowReader(schema).wrap(oldRow.toKey(), expectedRow.toValue()));
    }

    assertThat(writeImages(schema, written, before, isUpsert)).isEqualTo(expected.toByteArray());
  }

  private static byte[] writeImages(
      Schema schema, RowBuilder written, RowImage before, boolean isUpsert) {
    var write = new ByteWriter();
    if (isUpsert) {
      OperationWriter.writeUpsert(write, written, List.of());
    } else {
      OperationWriter.writeUpdate(write, written, null, List.of());
    }
    var operation = new OperationReader(schema);
    operation.wrap(write.getArray(), 0, write.getLength());
    assertThat(operation.next()).isTrue();
    var output = new ByteWriter();
    if (isUpsert) {
      new ImageWriter(schema, operation).writeUpsert(before, output);
    } else {
      new ImageWriter(schema, operation).writeUpdate(before, output);
    }
    return output.toByteArray();
  }

  private Schema drawSchema() {
    int columnCount = random.nextInt(1, 20);
    int keyColumn = random.nextInt(columnCount);
    return Schema.parse(
        IntStream.range(0, columnCount)
            .mapToObj(
                column ->
                    column == keyColumn
                        ? "id BIGINT"
                        : "c" + column + (random.nextBoolean() ? " BIGINT" : " STRING"))
            .collect(Collectors.joining(", ")),
        "id");
  }

  /** Draws from few values, so that some assignments change nothing. */
  private Object drawValue(Schema schema, int column) {
    int choice = random.nextInt(4);
    if (choice == 3) {
      return null;
    }
    return schema.getType(column).isNumeric() ? (Object) (long) choice : "x".repeat(70 * choice);
  }
}
