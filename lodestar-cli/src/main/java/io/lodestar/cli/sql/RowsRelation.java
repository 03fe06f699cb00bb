package io.lodestar.cli.sql;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Table;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.history.TableScan;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.FileField;
import io.lodestar.parquet.FileLayout;
import io.lodestar.parquet.ScanMemory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a table that a scan selects. */
record RowsRelation(Table table, Schema schema, Supplier<TableScan> scan) implements Relation {
  @Override
  public List<FileField> getFields() {
    List<FileField> fields = FileLayout.getBaseFields(schema);
    return fields.subList(fields.size() - schema.getColumns().size(), fields.size());
  }

  @Override
  public List<Supplier<Cursor>> planPartitions(int[] fields, int count) {
    List<String> names =
        Arrays.stream(fields)
            .distinct()
            .mapToObj(field -> schema.getColumns().get(field).name())
            .toList();
    List<ScanSplit> splits =
        scan.get().withFixedSchema(schema).selectColumns(names).plan().getSplits(count);
    ScanMemory memory = ScanMemory.divideHeap(Math.clamp(splits.size(), 1, count));
    return splits.stream()
        .<Supplier<Cursor>>map(
            split ->
                () ->
                    new SplitCursor(
                        new ScanReader(table, split, memory), schema.getColumnIndexes()))
        .toList();
  }

  private static final class SplitCursor implements Cursor {
    private final ScanReader reader;
    private final int[] columnsByField;
    private @Nullable RowReader row;

    SplitCursor(ScanReader reader, int[] columnsByField) {
      this.columnsByField = columnsByField;
      this.reader = reader;
    }

    @Override
    public boolean next() {
      row = reader.next() ? reader.getRowReader() : null;
      return row != null;
    }

    @Override
    public @Nullable Object getValue(int field) {
      return requireNonNull(row).getObject(columnsByField[field]);
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
