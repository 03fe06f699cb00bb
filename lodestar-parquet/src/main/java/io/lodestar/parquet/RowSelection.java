package io.lodestar.parquet;

import io.lodestar.core.row.Comparison;
import io.lodestar.core.schema.Schema;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows and columns that a scan returns.
 *
 * @param schema the schema to which the column indexes refer
 * @param columns the columns to read, or null for all that the files have. The others may be null.
 * @param filter comparisons that must all hold
 */
public record RowSelection(Schema schema, @Nullable BitSet columns, List<Comparison> filter) {
  public static RowSelection selectAll(Schema schema) {
    return new RowSelection(schema, null, List.of());
  }

  /** Returns the selected columns and those of the filter, or null for all. */
  @Nullable BitSet getReferencedColumns() {
    if (columns == null) {
      return null;
    }
    BitSet referenced = (BitSet) columns.clone();
    filter.forEach(comparison -> referenced.set(comparison.column()));
    return referenced;
  }
}
