package io.lodestar.core.row;

import io.lodestar.core.schema.Schema;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a read returns. In a projected row the key has the cells of exactly the
 * projected key columns, and the other value columns are null. A key has no null bitmap, so its
 * reader needs the projection too.
 *
 * @param columns column indexes, which are never modified; null for all, also those added later
 */
public record Projection(@Nullable BitSet columns) {
  public static final Projection ALL = new Projection(null);

  public boolean contains(int column) {
    return columns == null || columns.get(column);
  }

  /** Returns the indexes of the projected key columns, in primary-key order. */
  public int[] listKeyColumns(Schema schema) {
    return IntStream.range(0, schema.getKeyColumnCount())
        .map(schema::getKeyColumn)
        .filter(this::contains)
        .toArray();
  }

  /** Returns the slots of the projected value columns. */
  public int[] listValueSlots(Schema schema) {
    return IntStream.range(0, schema.getValueColumnCount())
        .filter(slot -> contains(schema.getValueColumn(slot)))
        .toArray();
  }
}
