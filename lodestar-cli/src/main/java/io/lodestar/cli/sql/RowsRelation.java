package io.lodestar.cli.sql;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Table;
import io.lodestar.client.history.ScanReader;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.FileField;
import io.lodestar.parquet.FileLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a table at an offset vector. */
record RowsRelation(Table table, Schema schema, Supplier<Map<Integer, Long>> endOffsets)
    implements Relation {
  @Override
  public List<FileField> getFields() {
    List<FileField> fields = FileLayout.getBaseFields(schema);
    return fields.subList(fields.size() - schema.getColumnCount(), fields.size());
  }

  @Override
  public List<Supplier<Cursor>> planPartitions(int[] fields, int count) {
    List<String> names =
        Arrays.stream(fields).distinct().mapToObj(field -> schema.getColumn(field).name()).toList();
    return table
        .newScan()
        .selectColumns(names)
        .asOfEndOffsets(endOffsets.get())
        .plan()
        .getSplits(count)
        .stream()
        .<Supplier<Cursor>>map(split -> () -> new SplitCursor(new ScanReader(table, split)))
        .toList();
  }

  private static final class SplitCursor implements Cursor {
    private final ScanReader reader;
    private @Nullable RowReader row;

    SplitCursor(ScanReader reader) {
      this.reader = reader;
    }

    @Override
    public boolean next() {
      row = reader.next() ? reader.getRowReader() : null;
      return row != null;
    }

    @Override
    public @Nullable Object getValue(int field) {
      return requireNonNull(row).getObject(field);
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
