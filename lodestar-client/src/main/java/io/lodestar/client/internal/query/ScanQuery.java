package io.lodestar.client.internal.query;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.common.collect.Maps;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.OffsetFinder;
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
    int[] indexes = plan.getColumnIndexes();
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
    buckets.forEach(table.refreshInfo()::checkBucket);
    return scan.asOfEndOffsets(findEndOffsets(getContext(table), buckets)).plan();
  }

  /** Needs no leader of another bucket than {@code selected}. */
  private TablePosition findEndOffsets(TableContext table, List<Integer> selected) {
    if (asOf != null && !Positions.isTime(asOf)) {
      TablePosition end = parseEndOffsets(asOf).bindToTable(table.getInfo());
      end.getOffsets().keySet().forEach(table.getInfo()::checkBucket);
      selected.forEach(
          bucket ->
              checkArgument(
                  end.getOffsets().containsKey(bucket),
                  "position '%s' lacks bucket %s",
                  asOf,
                  bucket));
      return end.selectBuckets(selected);
    }
    var finder = new OffsetFinder(table);
    List<Integer> distinct = selected.stream().distinct().toList();
    return table
        .getClient()
        .await(
            () ->
                asOf == null
                    ? finder.findEndOffsets(distinct)
                    : finder.findOffsetsAsOf(
                        distinct, Timestamps.toMicros(Timestamps.parseArgument(asOf))));
  }

  private TableScan applyPosition(TableScan scan) {
    if (asOf == null) {
      return scan;
    }
    return Positions.isTime(asOf)
        ? scan.asOfTime(Timestamps.parseArgument(asOf))
        : scan.asOfEndOffsets(parseEndOffsets(asOf));
  }

  private static TablePosition parseEndOffsets(String text) {
    TablePosition position = Positions.parseOffsets(text, "an ISO 8601 time");
    // A position that a stream returned names its table, and its offsets are exclusive.
    return position.getTableUuid() != null
        ? position
        : position.withOffsets(Maps.transformValues(position.getOffsets(), offset -> offset + 1));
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
