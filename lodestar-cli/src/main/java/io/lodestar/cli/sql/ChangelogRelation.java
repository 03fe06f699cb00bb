package io.lodestar.cli.sql;

import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.common.collect.Lists;
import io.lodestar.client.Table;
import io.lodestar.client.internal.history.KeyLocator;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.BucketPruner;
import io.lodestar.core.row.InList;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.parquet.FileField;
import io.lodestar.parquet.FileLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table from {@code start} to an offset vector, with the columns of a changelog
 * file. It leaves out the changes of keys that {@code keyFilter} rejects.
 */
record ChangelogRelation(
    Table table,
    Schema schema,
    StreamStart start,
    Supplier<TablePosition> endOffsets,
    List<InList> keyFilter)
    implements Relation {
  /** Each stream has its own connections, and decodes cold history on several threads. */
  private static final int MAX_STREAM_COUNT = 8;

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public List<FileField> getFields() {
    return FileLayout.getChangelogFields(schema);
  }

  @Override
  public List<Supplier<Cursor>> planPartitions(int[] fields, int count) {
    Set<String> columns = new LinkedHashSet<>();
    List<Function<ChangeCursor, @Nullable Object>> getters = new ArrayList<>();
    List<FileField> allFields = getFields();
    for (int index = 0; index < allFields.size(); index++) {
      int field = index;
      boolean isRequested = Arrays.stream(fields).anyMatch(requested -> requested == field);
      getters.add(newGetter(allFields.get(field), isRequested ? columns : new HashSet<>()));
    }
    TablePosition ends = endOffsets.get();
    keyFilter.forEach(list -> columns.add(schema.getColumn(list.column()).name()));
    List<Integer> selectedBuckets =
        BucketPruner.findBuckets(schema, table.getInfo().bucketCount(), keyFilter);
    StreamOptions options =
        StreamOptions.DEFAULT
            .withColumns(List.copyOf(columns))
            .withFixedSchema(schema)
            .withPreferHistory(true);
    boolean probesKeys =
        BucketPruner.selectsKeys(schema, keyFilter)
            && selectedBuckets.size() <= MAX_STREAM_COUNT
            && selectedBuckets.stream()
                .anyMatch(bucket -> ends.getOffset(bucket) > 2 * KeyLocator.MAX_GAP);
    return (probesKeys
            ? divideByMatches(options, selectedBuckets, ends)
            : divideByBuckets(options, selectedBuckets, ends, count))
        .<Supplier<Cursor>>map(
            partition -> () -> new StreamCursor(table.openStream(partition), getters, keyFilter))
        .toList();
  }

  private Stream<StreamOptions> divideByBuckets(
      StreamOptions options, List<Integer> buckets, TablePosition ends, int count) {
    int partitionSize =
        Math.max(1, Math.ceilDiv(buckets.size(), Math.min(count, MAX_STREAM_COUNT)));
    return Lists.partition(buckets, partitionSize).stream()
        .map(
            part ->
                options
                    .withStart(start)
                    .withBuckets(part)
                    .withEnd(new StreamEnd.AtOffsets(ends.selectBuckets(part))));
  }

  private Stream<StreamOptions> divideByMatches(
      StreamOptions options, List<Integer> buckets, TablePosition ends) {
    var finder = new OffsetFinder(getContext(table));
    TablePosition starts =
        getContext(table)
            .getClient()
            .await(
                () ->
                    start instanceof StreamStart.AtTime(Instant time)
                        ? finder.findOffsetsAt(buckets, Timestamps.toMicros(time))
                        : finder.findEarliestOffsetsInHistory(buckets));
    List<OffsetRange> ranges = new ArrayList<>();
    starts
        .getOffsets()
        .forEach(
            (bucket, offset) ->
                ranges.add(
                    new OffsetRange(bucket, offset, Math.max(offset, ends.getOffset(bucket)))));
    return KeyLocator.findRanges(table, keyFilter, ranges).stream()
        .map(
            range ->
                options
                    .withBuckets(List.of(range.bucket()))
                    .withStart(
                        new StreamStart.AtOffsets(
                            starts
                                .selectBuckets(List.of(range.bucket()))
                                .withOffset(range.bucket(), range.startOffset())))
                    .withEnd(new StreamEnd.AtOffsets(Map.of(range.bucket(), range.endOffset()))));
  }

  /**
   * Returns the function that computes {@code field}, and adds the table columns that it reads to
   * {@code columns}.
   */
  private Function<ChangeCursor, @Nullable Object> newGetter(FileField field, Set<String> columns) {
    if (field.equals(FileLayout.BUCKET)) {
      return ChangeCursor::getBucket;
    } else if (field.equals(FileLayout.OFFSET)) {
      return ChangeCursor::getOffset;
    } else if (field.equals(FileLayout.TIMESTAMP)) {
      return change -> Timestamps.toInstant(change.getTimestampMicros());
    } else if (field.equals(FileLayout.OPERATION)) {
      return change -> change.getType().getLabel();
    } else if (field.equals(FileLayout.PREVIOUS_OFFSET)) {
      return change -> change.getType() == ChangeType.INSERT ? null : change.getPreviousOffset();
    } else if (field.equals(FileLayout.EXPIRED)) {
      return change -> change.isExpired() ? true : null;
    } else if (field.equals(FileLayout.CHANGED)) {
      schema.getColumns().stream()
          .map(Column::name)
          .filter(name -> !schema.getPrimaryKey().contains(name))
          .forEach(columns::add);
      return change ->
          change.getType() == ChangeType.UPDATE
              ? computeMask(change.getBefore(), change.getAfter())
              : null;
    }
    boolean isOldValue = field.name().startsWith(FileLayout.OLD_VALUE_PREFIX);
    String name =
        isOldValue ? field.name().substring(FileLayout.OLD_VALUE_PREFIX.length()) : field.name();
    int column = schema.getColumnIndex(name);
    columns.add(name);
    if (isOldValue) {
      return change ->
          change.getType() != ChangeType.UPDATE
                  || change.getBefore().hasSameCell(column, change.getAfter())
              ? null
              : change.getBefore().getObject(column);
    }
    return change -> getRow(change).getObject(column);
  }

  private static RowReader getRow(ChangeCursor change) {
    return change.getType() == ChangeType.DELETE ? change.getBefore() : change.getAfter();
  }

  private byte[] computeMask(RowReader before, RowReader after) {
    byte[] mask = new byte[Bytes.getBitmapLength(schema.getValueColumnCount())];
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      if (!before.hasSameCell(schema.getValueColumn(slot), after)) {
        Bytes.setBit(mask, 0, slot);
      }
    }
    return mask;
  }

  private static final class StreamCursor implements Cursor {
    private final ChangeStream stream;
    private final List<Function<ChangeCursor, @Nullable Object>> getters;
    private final List<InList> keyFilter;
    private ChangeCursor change;

    StreamCursor(
        ChangeStream stream,
        List<Function<ChangeCursor, @Nullable Object>> getters,
        List<InList> keyFilter) {
      this.keyFilter = keyFilter;
      this.stream = stream;
      this.getters = getters;
      change = stream.poll(Duration.ZERO);
    }

    @Override
    public boolean next() {
      do {
        while (!change.next()) {
          if (stream.isFinished()) {
            return false;
          }
          change = stream.poll(POLL_TIMEOUT);
        }
      } while (!matchesFilter());
      return true;
    }

    private boolean matchesFilter() {
      for (InList list : keyFilter) {
        if (!list.test(getRow(change))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public @Nullable Object getValue(int field) {
      return getters.get(field).apply(change);
    }

    @Override
    public void close() {
      stream.close();
    }
  }
}
