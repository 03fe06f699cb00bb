package io.lodestar.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Assignment;
import io.lodestar.client.Field;
import io.lodestar.client.Guard;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.Change;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.schema.DerivedColumns;
import io.lodestar.testkit.simulation.check.Item;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.check.VersionedItem;
import java.util.List;
import java.util.stream.Stream;

/** The table of the simulated workload, and the conversions between its rows and the checkers'. */
final class ItemTable {
  static final String NAME = "items";

  private static final NumericField<Long> SHOP = Field.ofLong("shop");
  private static final NumericField<Long> ITEM = Field.ofLong("item");
  private static final NumericField<Long> WRITE_ID = Field.ofLong("write_id");
  private static final NumericField<Long> STOCK = Field.ofLong("stock");
  private static final Field<String> NOTE = Field.ofString("note");

  static final Schema PLAIN_SCHEMA =
      TableSpec.of(NAME, SHOP, ITEM, WRITE_ID, STOCK, NOTE)
          .withPrimaryKey(SHOP, ITEM)
          .withBucketKey(SHOP)
          .toSchema();

  static final List<String> ASSIGNED_COLUMNS = List.of(WRITE_ID.getName(), NOTE.getName());

  private ItemTable() {}

  static Row toRow(Schema schema, ItemKey key) {
    return DerivedColumns.extendRow(schema, Row.of(SHOP, key.shop()).withValue(ITEM, key.item()));
  }

  static Row toRow(Schema schema, ItemKey key, Item item) {
    return DerivedColumns.extendRow(
        schema,
        toRow(schema, key)
            .withValue(WRITE_ID, item.writeId())
            .withValue(STOCK, item.stock())
            .withValue(NOTE, item.note()));
  }

  static Row toBucketKey(Schema schema, long shop) {
    return DerivedColumns.extendRow(schema, Row.of(SHOP, shop));
  }

  static Write toWrite(Schema schema, long writeId, Operation operation) {
    Row key = toRow(schema, operation.key());
    long argument = operation.argument();
    Row mark = Row.of(WRITE_ID, writeId);
    Row markAndNote = mark.withValue(NOTE, operation.note());
    return switch (operation.kind()) {
      case UPSERT -> toUpsert(schema, writeId, operation);
      case INSERT -> toUpsert(schema, writeId, operation).withGuard(Guard.rowIsAbsent());
      case SET_NOTE -> toUpdate(schema, key, markAndNote);
      case ADD_STOCK -> toUpdate(schema, key, mark, STOCK.addValue(argument));
      case RESERVE_STOCK ->
          toUpdate(schema, key, mark, STOCK.subtractValue(argument))
              .withGuard(STOCK.isAtLeast(argument));
      case SET_NOTE_IF_VERSION ->
          toUpdate(schema, key, markAndNote).withGuard(Guard.versionEquals(argument));
      case DELETE -> Write.delete(key);
    };
  }

  static ItemKey toKey(Row row) {
    return new ItemKey(requireNonNull(row.getValue(SHOP)), requireNonNull(row.getValue(ITEM)));
  }

  static Item toItem(Row row) {
    if (!DerivedColumns.recomputeRow(row).equals(row)) {
      throw new PromiseViolation("row %s was written as %s", row, DerivedColumns.recomputeRow(row));
    }
    // The untyped getter does not validate the long strings again.
    return new Item(
        requireNonNull(row.getValue(WRITE_ID)),
        row.getValue(STOCK),
        (String) row.getValue(NOTE.getName()));
  }

  static VersionedItem toVersionedItem(StoredRow stored) {
    return new VersionedItem(toItem(stored.row()), stored.version());
  }

  static ItemChange toChange(Change change) {
    Row before = change.before();
    Row after = change.after();
    return new ItemChange(
        change.bucket(),
        change.offset(),
        Timestamps.toMicros(change.timestamp()),
        toKey(after != null ? after : requireNonNull(before)),
        before == null ? null : toItem(before),
        after == null ? null : toItem(after));
  }

  private static Write toUpsert(Schema schema, long writeId, Operation operation) {
    return Write.upsert(
        toRow(schema, operation.key(), new Item(writeId, operation.argument(), operation.note())));
  }

  private static Write toUpdate(Schema schema, Row key, Row values, Assignment... increments) {
    Stream<Assignment> assignments =
        DerivedColumns.extendRow(schema, values).toMap().entrySet().stream()
            .map(entry -> Assignment.setValue(entry.getKey(), entry.getValue()));
    return Write.update(
        key, Stream.concat(assignments, Stream.of(increments)).toArray(Assignment[]::new));
  }
}
