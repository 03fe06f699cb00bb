package io.lodestar.testkit.event;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.Row;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.schema.DerivedColumns;
import io.lodestar.testkit.schema.RandomItemSchema;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between the model's items and the rows of a random schema. */
public final class ItemRows {
  public static final Schema PLAIN_SCHEMA =
      Schema.parse(
              "owner BIGINT, item BIGINT, write_id BIGINT NOT NULL, stock BIGINT, note STRING",
              "owner",
              "item")
          .withBucketKey("owner");

  private ItemRows() {}

  /** Returns the model's columns with random types and order, among columns derived from them. */
  public static Schema drawSchema(long seed) {
    var random = new SplittableRandom(seed);
    // Few runs are made, so every fourth seed gets a table that is wider than a 64-bit mask.
    int minValueColumnCount = seed % 4 == 0 ? Long.SIZE + 1 : 0;
    return Stream.generate(
            () -> RandomItemSchema.drawVariant(PLAIN_SCHEMA, List.of("write_id", "note"), random))
        .filter(schema -> schema.getValueColumnCount() >= minValueColumnCount)
        .findFirst()
        .orElseThrow();
  }

  public static Row toBucketKey(Schema schema, long owner) {
    return DerivedColumns.extendRow(schema, Row.of("owner", owner));
  }

  public static Row toRow(Schema schema, Key key) {
    return DerivedColumns.extendRow(
        schema, Row.of("owner", key.owner()).withValue("item", key.item()));
  }

  public static Row toRow(Schema schema, Item item) {
    return DerivedColumns.extendRow(
        schema,
        toRow(PLAIN_SCHEMA, item.key())
            .withValue("write_id", item.writeId())
            .withValue("stock", item.stock())
            .withValue("note", item.note()));
  }

  /** Returns the whole row of an upsert, or the columns that an update sets. */
  public static Row getWrittenColumns(Schema schema, long writeId, Operation operation) {
    if (operation.kind() == Operation.Kind.UPSERT) {
      return toRow(schema, new Item(operation.key(), writeId, operation.amount(), null));
    }
    Row row = Row.of("write_id", writeId);
    return DerivedColumns.extendRow(
        schema,
        operation.kind() == Operation.Kind.SET_NOTE
            ? row.withValue("note", Operation.createNote(writeId))
            : row);
  }

  /** Throws unless the result determines every column of {@code row}. */
  public static Item toItem(Schema schema, Row row) {
    Map<String, @Nullable Object> values = row.toMap();
    checkState(
        schema.getColumns().stream().map(Column::name).allMatch(values::containsKey),
        "row %s lacks a column of %s",
        row,
        schema);
    values.forEach(
        (column, value) ->
            checkState(
                value == null || schema.hasColumn(column),
                "column %s was never written: %s",
                column,
                row));
    checkState(
        DerivedColumns.recomputeRow(row).equals(row),
        "a derived column was not written with its source: %s",
        row);
    return new Item(
        new Key(getLong(row, "owner"), getLong(row, "item")),
        getLong(row, "write_id"),
        values.get("stock") == null ? null : getLong(row, "stock"),
        (String) values.get("note"));
  }

  private static long getLong(Row row, String column) {
    return Long.parseLong(
        CellValues.formatValue(
            requireNonNull(row.getValue(column), () -> "column " + column + " is null in " + row)));
  }
}
