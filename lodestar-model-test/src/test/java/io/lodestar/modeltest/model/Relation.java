package io.lodestar.modeltest.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns and rows that a scan or a SQL engine selects from.
 *
 * @param slotNames see {@link ModelSchema}
 */
public record Relation(
    List<ModelColumn> columns, List<Map<String, Object>> rows, List<String> slotNames) {
  public Relation(List<ModelColumn> columns, List<Map<String, Object>> rows) {
    this(columns, rows, List.of());
  }

  /** The bitmap of changed columns, whose trailing zero bytes are insignificant. */
  public static final ModelColumn CHANGED = ModelColumn.of("_changed", ValueKind.BYTES);

  private static final List<ModelColumn> POSITION_COLUMNS =
      List.of(
          ModelColumn.of("_bucket", ValueKind.INT),
          ModelColumn.of("_offset", ValueKind.BIGINT),
          ModelColumn.of("_timestamp", ValueKind.TIMESTAMP));

  /** Returns the rows as of {@code endOffsets}. */
  public static Relation ofRows(TableModel model, Map<Integer, Long> endOffsets) {
    return new Relation(
        model.getSchema().columns(),
        model.computeSnapshot(endOffsets).stream().map(ModelChange::after).toList());
  }

  /** Returns the rows as of {@code endOffsets}, with the columns of a base file. */
  public static Relation ofSnapshot(TableModel model, Map<Integer, Long> endOffsets) {
    return new Relation(
        Stream.concat(POSITION_COLUMNS.stream(), model.getSchema().columns().stream()).toList(),
        model.computeSnapshot(endOffsets).stream().map(Relation::toPositionedRow).toList());
  }

  /** Returns the changes between two offset vectors, with the columns of a changelog file. */
  public static Relation ofChangelog(
      TableModel model, Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets) {
    ModelSchema schema = model.getSchema();
    List<ModelColumn> valueColumns = schema.getValueColumns();
    List<ModelColumn> columns = new ArrayList<>(POSITION_COLUMNS);
    columns.addAll(
        List.of(
            ModelColumn.of("_op", ValueKind.STRING),
            ModelColumn.of("_previous_offset", ValueKind.BIGINT),
            CHANGED));
    if (model.hasEverHadTtl()) {
      columns.add(ModelColumn.of("_expired", ValueKind.BOOLEAN));
    }
    columns.addAll(schema.columns());
    valueColumns.forEach(column -> columns.add(column.withName("_old_" + column.name())));

    List<Map<String, Object>> rows = new ArrayList<>();
    Map<Map<String, Object>, Long> versions = new HashMap<>();
    for (ModelChange change : model.listChangesBelow(endOffsets)) {
      Long previousOffset =
          versions.put(
              schema.extractKey(change.getRow()), change.after() == null ? null : change.offset());
      if (change.offset() >= startOffsets.get(change.bucket())) {
        Map<String, Object> row = toPositionedRow(change);
        row.put("_op", change.op());
        row.put("_expired", change.expired() ? true : null);
        row.put("_previous_offset", previousOffset);
        if (change.op().equals(ModelChange.UPDATE)) {
          putOldValues(row, schema.slotNames(), change);
        }
        rows.add(row);
      }
    }
    return new Relation(columns, rows, schema.slotNames());
  }

  /**
   * Returns {@code row} with its {@link #CHANGED} bitmap, if any, in the shortest form and without
   * the unspecified bits of dropped columns.
   */
  public Map<String, Object> trimBitmap(Map<String, Object> row) {
    Map<String, Object> trimmed = new LinkedHashMap<>(row);
    trimmed.computeIfPresent(
        CHANGED.name(),
        (_, bitmap) -> {
          BitSet bits = BitSet.valueOf(((ByteString) bitmap).toArray());
          IntStream.range(0, slotNames.size())
              .filter(slot -> slotNames.get(slot).isEmpty())
              .forEach(bits::clear);
          return ByteString.copyOf(bits.toByteArray());
        });
    return trimmed;
  }

  public List<Map<String, Object>> selectRows(Selection selection) {
    return rows.stream()
        .filter(row -> FilterTerm.matchesAll(selection.filter(), row))
        .map(row -> ModelRows.projectRow(row, selection.columns()))
        .toList();
  }

  private static Map<String, Object> toPositionedRow(ModelChange change) {
    Map<String, Object> row = new HashMap<>(change.getRow());
    row.put("_bucket", change.bucket());
    row.put("_offset", change.offset());
    row.put("_timestamp", change.timestamp());
    return row;
  }

  private static void putOldValues(
      Map<String, Object> row, List<String> slotNames, ModelChange update) {
    var changed = new BitSet();
    for (int index = 0; index < slotNames.size(); index++) {
      String name = slotNames.get(index);
      if (!Objects.equals(update.before().get(name), update.after().get(name))) {
        changed.set(index);
        row.put("_old_" + name, update.before().get(name));
      }
    }
    row.put(CHANGED.name(), ByteString.copyOf(changed.toByteArray()));
  }
}
