package io.lodestar.parquet;

import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.schema.Schema;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows and columns that a scan returns.
 *
 * @param schema the schema to which the column indexes refer
 * @param columns the columns to read, or null for all that the files have. The others may be null.
 * @param filter predicates that must all hold
 */
public record RowSelection(
    Schema schema, @Nullable BitSet columns, List<? extends ColumnPredicate> filter) {
  public static RowSelection selectAll(Schema schema) {
    return new RowSelection(schema, null, List.of());
  }

  /** Returns the selected columns and those of the filter, or null for all. */
  @Nullable BitSet getReferencedColumns() {
    if (columns == null) {
      return null;
    }
    BitSet referenced = (BitSet) columns.clone();
    filter.forEach(predicate -> referenced.set(predicate.column()));
    return referenced;
  }

  /** Returns the filter's predicates on {@code filteredColumns}, for files with {@code layout}. */
  List<ColumnFilter> createFilters(FileLayout layout, IntPredicate filteredColumns) {
    return filter.stream()
        .filter(predicate -> filteredColumns.test(predicate.column()))
        .map(predicate -> new ColumnFilter(predicate, schema.getType(predicate.column()), layout))
        .toList();
  }

  /**
   * Throws unless {@code fileSchema} still has the columns that are selected or filtered by name.
   */
  void checkNoDroppedColumn(Schema fileSchema) {
    BitSet referenced = getReferencedColumns();
    if (referenced == null || fileSchema.getVersion() <= schema.getVersion()) {
      return;
    }
    referenced.stream()
        .filter(column -> schema.hasColumn(column) && fileSchema.isDropped(column))
        .findFirst()
        .ifPresent(
            column -> {
              throw new DroppedColumnException(schema.getColumn(column).name());
            });
  }
}
