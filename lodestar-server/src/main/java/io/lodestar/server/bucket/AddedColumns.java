package io.lodestar.server.bucket;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import java.util.ArrayList;
import java.util.List;

/** The columns that the log has added to the table's initial ones. */
final class AddedColumns implements BucketStateModule {
  /** By their definitions. All replicas of a table share one list, which can take 250 KiB. */
  private static final LoadingCache<String, List<Column>> COLUMN_LISTS =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Column::parseList));

  private List<Column> columns = List.of();

  List<Column> getColumns() {
    return columns;
  }

  TableInfo widenTable(TableInfo table) {
    Schema schema = table.schema();
    if (table.initialColumnCount() + columns.size() <= schema.getColumnCount()) {
      return table;
    }
    List<Column> all = new ArrayList<>(schema.getColumns().subList(0, table.initialColumnCount()));
    all.addAll(columns);
    return table.withSchema(new Schema(all, schema.getPrimaryKey(), schema.getBucketKey()));
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.SCHEMA};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    columns = parseColumns(input.readString());
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeString(Column.formatList(columns));
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    columns = parseColumns(input.readString());
  }

  private static List<Column> parseColumns(String text) {
    return text.isEmpty() ? List.of() : COLUMN_LISTS.getUnchecked(text);
  }
}
