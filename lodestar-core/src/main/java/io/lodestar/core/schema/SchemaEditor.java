package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies {@link SchemaChange}s in order, and refuses those that are impossible. */
final class SchemaEditor {
  /** Fills the index of a change that adds no column. It is null in every row. */
  private static final Column PLACEHOLDER = new Column("unused", DataType.BOOLEAN, true);

  /** By index, the unused ones included. */
  final List<Column> columns = new ArrayList<>();

  final Map<String, Integer> indexesByName = new HashMap<>();

  /** For each name that a column has given up, the first column that had it. */
  final Map<String, Integer> firstIndexesByFormerName = new HashMap<>();

  final BitSet droppedColumns = new BitSet();
  final List<Schema.Widening> widenings = new ArrayList<>();
  final int[] keyColumns;
  SchemaChange.@Nullable SetTtl lastTtl;

  /** SQL engines ignore letter case, so names that differ only in case would collide there. */
  private final Set<String> foldedNames = new HashSet<>();

  private int nestedFieldCount;

  SchemaEditor(List<Column> initialColumns, List<String> primaryKey) {
    for (Column column : initialColumns) {
      addColumn(
          primaryKey.contains(column.name())
              ? new Column(column.name(), column.type(), false)
              : column);
    }
    keyColumns = primaryKey.stream().mapToInt(this::getColumnIndex).toArray();
  }

  void applyChange(SchemaChange change) {
    checkArgument(
        columns.size() < Limits.MAX_SCHEMA_VERSION,
        "the table is at its limit of %s columns and schema changes in its lifetime",
        Limits.MAX_SCHEMA_VERSION);
    if (change instanceof SchemaChange.AddColumn addition) {
      checkArgument(
          addition.column().nullable(),
          "added column '%s' cannot be NOT NULL, because existing rows have no value for it",
          addition.column().name());
      addColumn(addition.column());
      return;
    }
    if (change instanceof SchemaChange.DropColumn drop) {
      dropColumn(drop.name());
    } else if (change instanceof SchemaChange.RenameColumns renaming) {
      renameColumns(renaming.newNamesByName());
    } else if (change instanceof SchemaChange.WidenColumn widening) {
      widenColumn(widening.name(), widening.type());
    } else if (change instanceof SchemaChange.SetTtl ttl) {
      lastTtl = ttl;
    }
    columns.add(PLACEHOLDER);
  }

  /** Returns the indexes of the columns that exist, in ascending order. */
  int[] listColumnIndexes() {
    return indexesByName.values().stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  private void addColumn(Column column) {
    takeName(column.name(), columns.size());
    if (column.type().isNested()) {
      nestedFieldCount += column.type().countDescendants();
      checkArgument(
          nestedFieldCount <= Limits.MAX_NESTED_FIELD_COUNT,
          "column '%s' takes the table to %s nested fields, dropped ones included; the limit is %s",
          column.name(),
          nestedFieldCount,
          Limits.MAX_NESTED_FIELD_COUNT);
    }
    columns.add(column);
  }

  private void dropColumn(String name) {
    int index = getColumnIndex(name);
    checkArgument(!isKeyColumn(index), "key column '%s' cannot be dropped", name);
    releaseName(name, index);
    droppedColumns.set(index);
    columns.set(index, new Column(name, columns.get(index).type(), true));
  }

  private void renameColumns(Map<String, String> newNamesByName) {
    Map<Integer, String> newNamesByIndex = new TreeMap<>();
    newNamesByName.forEach(
        (name, newName) -> {
          checkArgument(!name.equals(newName), "column '%s' already has that name", name);
          newNamesByIndex.put(getColumnIndex(name), newName);
        });
    newNamesByIndex.keySet().forEach(index -> releaseName(columns.get(index).name(), index));
    newNamesByIndex.forEach(
        (index, newName) -> {
          takeName(newName, index);
          Column column = columns.get(index);
          columns.set(index, new Column(newName, column.type(), column.nullable()));
        });
  }

  private void widenColumn(String name, DataType type) {
    int index = getColumnIndex(name);
    Column column = columns.get(index);
    checkArgument(!isKeyColumn(index), "key column '%s' cannot be widened", name);
    checkArgument(
        column.type().widensTo(type),
        "column '%s' cannot be widened from %s to %s; INT widens to BIGINT, FLOAT to DOUBLE, and DECIMAL to a greater precision with the same scale",
        name,
        column.type(),
        type);
    widenings.add(new Schema.Widening(columns.size(), index, column.type(), type));
    columns.set(index, column.withType(type));
  }

  private void takeName(String name, int index) {
    checkArgument(
        foldedNames.add(name.toLowerCase(Locale.ROOT)), "column '%s' is defined twice", name);
    // A client picks a request's bucket from the names that it knows, which may be outdated.
    Integer firstIndex = firstIndexesByFormerName.get(name);
    checkArgument(
        firstIndex == null
            || firstIndex == index
            || !(isKeyColumn(index) || isKeyColumn(firstIndex)),
        "the name '%s' belonged to another column, and a name cannot pass to or from a key column",
        name);
    indexesByName.put(name, index);
    checkArgument(
        indexesByName.size() <= Limits.MAX_COLUMN_COUNT,
        "%s columns exceed the limit of %s",
        indexesByName.size(),
        Limits.MAX_COLUMN_COUNT);
  }

  private void releaseName(String name, int index) {
    foldedNames.remove(name.toLowerCase(Locale.ROOT));
    indexesByName.remove(name);
    firstIndexesByFormerName.putIfAbsent(name, index);
  }

  private boolean isKeyColumn(int index) {
    return Ints.contains(keyColumns, index);
  }

  private int getColumnIndex(String name) {
    Integer index = indexesByName.get(name);
    if (index == null) {
      throw new UnknownColumnException(
          name, Arrays.stream(listColumnIndexes()).mapToObj(columns::get).toList());
    }
    return index;
  }
}
