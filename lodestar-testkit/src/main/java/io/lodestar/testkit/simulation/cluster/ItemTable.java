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
import io.lodestar.testkit.simulation.check.Item;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.VersionedItem;

/** The table of the simulated workload, and the conversions between its rows and the checkers'. */
final class ItemTable {
  static final String NAME = "items";

  private static final NumericField<Long> SHOP = Field.ofLong("shop");
  private static final NumericField<Long> ITEM = Field.ofLong("item");
  private static final NumericField<Long> WRITE_ID = Field.ofLong("write_id");
  private static final NumericField<Long> STOCK = Field.ofLong("stock");
  private static final Field<String> NOTE = Field.ofString("note");

  private ItemTable() {}

  static TableSpec createSpec(int bucketCount, int replicaCount) {
    return TableSpec.of(NAME, SHOP, ITEM, WRITE_ID, STOCK, NOTE)
        .withPrimaryKey(SHOP, ITEM)
        .withBucketKey(SHOP)
        .withBucketCount(bucketCount)
        .withReplicaCount(replicaCount);
  }

  static Row toRow(ItemKey key) {
    return Row.of(SHOP, key.shop()).withValue(ITEM, key.item());
  }

  static Row toBucketKey(long shop) {
    return Row.of(SHOP, shop);
  }

  static Write toWrite(long writeId, Operation operation) {
    Row key = toRow(operation.key());
    long argument = operation.argument();
    Assignment mark = WRITE_ID.setValue(writeId);
    return switch (operation.kind()) {
      case UPSERT -> toUpsert(writeId, operation);
      case INSERT -> toUpsert(writeId, operation).withGuard(Guard.rowIsAbsent());
      case SET_NOTE -> Write.update(key, mark, NOTE.setValue(operation.note()));
      case ADD_STOCK -> Write.update(key, mark, STOCK.addValue(argument));
      case RESERVE_STOCK ->
          Write.update(key, mark, STOCK.subtractValue(argument))
              .withGuard(STOCK.isAtLeast(argument));
      case SET_NOTE_IF_VERSION ->
          Write.update(key, mark, NOTE.setValue(operation.note()))
              .withGuard(Guard.versionEquals(argument));
      case DELETE -> Write.delete(key);
    };
  }

  static ItemKey toKey(Row row) {
    return new ItemKey(requireNonNull(row.getValue(SHOP)), requireNonNull(row.getValue(ITEM)));
  }

  static Item toItem(Row row) {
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

  private static Write toUpsert(long writeId, Operation operation) {
    return Write.upsert(
        toRow(operation.key())
            .withValue(WRITE_ID, writeId)
            .withValue(STOCK, operation.argument())
            .withValue(NOTE, operation.note()));
  }
}
