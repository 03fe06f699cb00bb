package io.lodestar.client.internal.query;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table, with one field per column.
 *
 * @param asOf a time, a stream's position, or the last offset to include of each bucket to read;
 *     null for now
 * @param columns null for all
 * @param where a conjunction such as {@code stock < 5}; null for all rows
 * @param buckets null for all, or for those that {@code asOf} names
 */
public record ScanQuery(
    @Nullable String asOf,
    @Nullable List<String> columns,
    @Nullable String where,
    @Nullable List<Integer> buckets) {
  public void run(Table table, ResultSink sink, ScanAdmission admission) {
    ScanPlan plan = plan(table);
    List<String> names = plan.getColumns().stream().map(Column::name).toList();
    int[] indexes = names.stream().mapToInt(table.getSchema()::getColumnIndex).toArray();
    @Nullable Object[] values = new Object[indexes.length];
    forEachRow(
        plan,
        admission,
        () -> sink.begin(names),
        reader -> {
          RowReader row = reader.getRowReader();
          for (int i = 0; i < indexes.length; i++) {
            values[i] = row.getObject(indexes[i]);
          }
          sink.accept(values);
        });
  }

  ScanPlan plan(Table table) {
    TableScan scan = table.newScan();
    if (columns != null) {
      checkArgument(!columns.isEmpty(), "the column list is empty");
      scan = scan.selectColumns(columns);
    }
    if (where != null) {
      scan = scan.filter(where);
    }
    if (buckets == null) {
      return applyPosition(scan).plan();
    }
    buckets.forEach(table.getInfo()::checkBucket);
    TablePosition end = applyPosition(table.newScan()).plan().getEndOffsets();
    buckets.forEach(
        bucket ->
            checkArgument(end.containsKey(bucket), "position '%s' lacks bucket %s", asOf, bucket));
    return scan.asOfEndOffsets(end.selectBuckets(buckets)).plan();
  }

  private TableScan applyPosition(TableScan scan) {
    if (asOf == null) {
      return scan;
    }
    if (Positions.isTime(asOf)) {
      return scan.asOfTime(Timestamps.parseArgument(asOf));
    }
    TablePosition position = Positions.parseOffsets(asOf, "an ISO 8601 time");
    // A position that a stream returned names its table, and its offsets are exclusive.
    return scan.asOfEndOffsets(
        position.getTableUuid() != null
            ? position
            : position.withOffsets(Maps.transformValues(position, offset -> offset + 1)));
  }

  /** {@code onStart} runs once the scan is admitted. */
  static void forEachRow(
      ScanPlan plan, ScanAdmission admission, Runnable onStart, Consumer<ScanReader> action) {
    admission.runWithMemory(
        memory -> {
          onStart.run();
          try (ScanReader reader = plan.openReader(memory)) {
            while (reader.next()) {
              action.accept(reader);
            }
          }
        });
  }
}
