package io.lodestar.client.history;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.BucketPruner;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.ComparisonParser;
import io.lodestar.core.row.InList;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.UnknownColumnException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a scan, by default of all rows and columns as they are now. It reads
 * cold history from the blob store and the rest from the hot log, never from an index.
 *
 * <pre>{@code
 * table.newScan().selectColumns("sku").filter("stock < 5").asOfTime(midnight).forEachRow(System.out::println);
 * }</pre>
 */
public final class TableScan {
  /** Finds the scan's end offsets in {@code buckets}. */
  private interface PositionResolver {
    TablePosition findEndOffsets(TableContext table, List<Integer> buckets);
  }

  private final Table table;
  private final @Nullable Schema fixedSchema;
  private final @Nullable List<String> columnNames;
  private final List<Function<Schema, List<ColumnPredicate>>> filters;
  private final PositionResolver position;

  /** Use {@link Table#newScan}. */
  public TableScan(Table table) {
    this(table, null, null, List.of(), TableScan::fetchEndOffsets);
  }

  private TableScan(
      Table table,
      @Nullable Schema fixedSchema,
      @Nullable List<String> columnNames,
      List<Function<Schema, List<ColumnPredicate>>> filters,
      PositionResolver position) {
    this.table = table;
    this.fixedSchema = fixedSchema;
    this.columnNames = columnNames;
    this.filters = filters;
    this.position = position;
  }

  /**
   * Uses the names and types of {@code schema}, a version of the table's, instead of the current
   * ones. The scan fails for a column that was dropped since, or a value that does not fit.
   */
  public TableScan withFixedSchema(Schema schema) {
    checkArgument(
        table.getSchema().hasPrefix(schema.getId()),
        "schema=%s is no version of the schema of table '%s'",
        schema,
        table.getInfo().name());
    return new TableScan(table, schema, columnNames, filters, position);
  }

  public TableScan selectColumns(String... names) {
    return selectColumns(List.of(names));
  }

  /** Reads only these columns, which may be none. */
  public TableScan selectColumns(List<String> names) {
    checkArgument(
        Set.copyOf(names).size() == names.size(), "the columns %s have a duplicate", names);
    return new TableScan(table, fixedSchema, List.copyOf(names), filters, position);
  }

  /** Adds conditions such as {@code stock < 5 AND sku IN ('a', 'b')}. All conditions must hold. */
  public TableScan filter(String expression) {
    return addFilter(schema -> ComparisonParser.parseFilter(schema, expression));
  }

  /** Adds one condition. {@code value} is null exactly for the two null tests. */
  public TableScan filter(String column, Comparison.Operator operator, @Nullable Object value) {
    return addFilter(schema -> List.of(Comparison.of(schema, column, operator, value)));
  }

  /** Adds the condition that {@code column} equals one of {@code values}, none of which is null. */
  public TableScan filterIn(String column, Collection<?> values) {
    List<?> copy = List.copyOf(values);
    return addFilter(schema -> List.of(InList.of(schema, column, copy)));
  }

  /** Reads only {@code bucket}, as it was just after the change at {@code offset}. */
  public TableScan asOfOffset(int bucket, long offset) {
    return asOfOffsets(Map.of(bucket, offset));
  }

  /** Reads only the given buckets, each as it was just after the change at its offset. */
  public TableScan asOfOffsets(Map<Integer, Long> offsets) {
    return asOfOffsets(TablePosition.ofBareOffsets(offsets));
  }

  /** Like {@link #asOfOffsets(Map)}, but fails for another table or a lost epoch. */
  public TableScan asOfOffsets(TablePosition offsets) {
    Map<Integer, Long> endOffsets = new TreeMap<>();
    offsets
        .getOffsets()
        .forEach(
            (bucket, offset) -> {
              checkArgument(
                  offset >= 0 && offset < Long.MAX_VALUE,
                  "offset %s of bucket %s is out of range",
                  offset,
                  bucket);
              endOffsets.put(bucket, offset + 1);
            });
    return asOfEndOffsets(offsets.withOffsets(endOffsets));
  }

  /**
   * Like {@link #asOfOffsets} with exclusive offsets, such as a stream's position or {@link
   * ScanPlan#getEndOffsets}.
   */
  public TableScan asOfEndOffsets(TablePosition endOffsets) {
    return new TableScan(
        table,
        fixedSchema,
        columnNames,
        filters,
        (context, buckets) ->
            checkEndOffsets(context, endOffsets.bindToTable(context.getInfo()), buckets));
  }

  /** Like {@link #asOfEndOffsets(TablePosition)}, for offsets of the table as it is now. */
  public TableScan asOfEndOffsets(Map<Integer, Long> endOffsets) {
    return asOfEndOffsets(TablePosition.ofBareOffsets(endOffsets));
  }

  /**
   * Reads the rows after every change whose timestamp is at most {@code time}, which must have
   * passed.
   */
  public TableScan asOfTime(Instant time) {
    long timestampMicros = Timestamps.toMicros(time);
    return new TableScan(
        table,
        fixedSchema,
        columnNames,
        filters,
        (context, buckets) ->
            context
                .getClient()
                .await(() -> new OffsetFinder(context).findOffsetsAsOf(buckets, timestampMicros)));
  }

  /**
   * Fixes the scan's position. By default it covers every write that was acknowledged before this
   * call.
   *
   * @throws IllegalArgumentException for an invalid column, filter or bucket, or a position in the
   *     future
   */
  public ScanPlan plan() {
    Schema schema = fixedSchema != null ? fixedSchema : fetchSchema();
    while (true) {
      List<ColumnPredicate> filter = bindFilter(schema);
      List<Integer> buckets =
          BucketPruner.findBuckets(schema, table.getInfo().bucketCount(), filter);
      TablePosition endOffsets = position.findEndOffsets(getContext(table), buckets);
      // The changes below endOffsets may use a schema change that was made meanwhile.
      Schema current = fetchSchema();
      if (fixedSchema != null || !current.isAlteredAfter(schema.getVersion())) {
        Schema planned = fixedSchema != null ? fixedSchema : current;
        List<Integer> columns = findColumnIndexes(planned);
        checkNotDropped(
            planned,
            current,
            Stream.concat(columns.stream(), filter.stream().map(ColumnPredicate::column)));
        return new ScanPlan(
            table,
            planned,
            columns,
            filter,
            endOffsets,
            Suppliers.memoize(() -> addExcludedBuckets(endOffsets, Set.copyOf(buckets))));
      }
      schema = current;
    }
  }

  /** Plans the scan and passes every row to {@code action}, on the calling thread. */
  public void forEachRow(Consumer<Row> action) {
    plan().forEachRow(action);
  }

  private Schema fetchSchema() {
    boolean usesColumns = columnNames == null || !columnNames.isEmpty() || !filters.isEmpty();
    return usesColumns ? table.refreshInfo().schema() : table.getSchema();
  }

  private static void checkNotDropped(Schema planned, Schema current, Stream<Integer> columns) {
    columns
        .filter(current::isDropped)
        .findFirst()
        .ifPresent(
            column -> {
              throw new LodestarException(
                  ErrorCode.FAILED_PRECONDITION,
                  "column '"
                      + planned.getColumn(column).name()
                      + "', which the scan reads, was dropped");
            });
  }

  /** Also checks the selected columns, so that a scan fails before the wait for the leaders. */
  private List<ColumnPredicate> bindFilter(Schema schema) {
    try {
      var unused = findColumnIndexes(schema);
      return filters.stream().flatMap(parser -> parser.apply(schema).stream()).toList();
    } catch (UnknownColumnException e) {
      throw getContext(table).getDefinition().toUnknownColumnFailure(e);
    }
  }

  private List<Integer> findColumnIndexes(Schema schema) {
    return columnNames == null
        ? IntStream.of(schema.getColumnIndexes()).boxed().toList()
        : columnNames.stream().map(schema::getColumnIndex).toList();
  }

  private TableScan addFilter(Function<Schema, List<ColumnPredicate>> filter) {
    return new TableScan(
        table,
        fixedSchema,
        columnNames,
        ImmutableList.<Function<Schema, List<ColumnPredicate>>>builder()
            .addAll(filters)
            .add(filter)
            .build(),
        position);
  }

  private static TablePosition fetchEndOffsets(TableContext table, List<Integer> buckets) {
    return buckets.isEmpty()
        ? TablePosition.ofBareOffsets(Map.of())
        : table.getClient().await(() -> new OffsetFinder(table).findEndOffsets(buckets));
  }

  private TablePosition addExcludedBuckets(TablePosition endOffsets, Set<Integer> buckets) {
    List<Integer> excluded =
        IntStream.range(0, table.getInfo().bucketCount())
            .boxed()
            .filter(bucket -> !buckets.contains(bucket))
            .toList();
    return excluded.isEmpty()
        ? endOffsets
        : position.findEndOffsets(getContext(table), excluded).merge(endOffsets);
  }

  /**
   * Requires the leaders only for offsets beyond cold history, so a scan of old data needs none of
   * them.
   */
  private static TablePosition checkEndOffsets(
      TableContext table, TablePosition allEndOffsets, List<Integer> buckets) {
    TableInfo info = table.getInfo();
    allEndOffsets
        .getOffsets()
        .forEach(
            (bucket, endOffset) -> {
              checkArgument(
                  bucket >= 0 && bucket < info.bucketCount(),
                  "bucket %s is outside 0..%s",
                  bucket,
                  info.bucketCount() - 1);
              checkArgument(
                  endOffset >= 0, "end offset %s of bucket %s is negative", endOffset, bucket);
            });
    TablePosition endOffsets = allEndOffsets.selectBuckets(Set.copyOf(buckets));
    ClientContext client = table.getClient();
    HistoryRpcs.HistoryOffsets history =
        client.await(
            () -> client.call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(info)));
    long[] tieredOffsets = history.tieredOffsets();
    List<Integer> hotBuckets =
        endOffsets.getBuckets().stream()
            .filter(bucket -> endOffsets.getOffset(bucket) > tieredOffsets[bucket])
            .toList();
    TablePosition hotEnd = fetchEndOffsets(table, hotBuckets);
    TablePosition verified =
        client.await(() -> PositionVerifier.verifyWithLeaders(table, endOffsets, hotBuckets));
    hotEnd
        .getOffsets()
        .forEach(
            (bucket, changeCount) -> {
              long endOffset = endOffsets.getOffset(bucket);
              checkArgument(
                  endOffset <= changeCount,
                  "bucket %s has no change at offset %s; its end offset is %s",
                  bucket,
                  endOffset - 1,
                  changeCount);
            });
    TablePosition result = PositionVerifier.verifyScanEnd(table, verified, history.epochs());
    List<Integer> coldBuckets = new ArrayList<>(result.getBuckets());
    coldBuckets.removeAll(Set.copyOf(hotBuckets));
    TablePosition coldEnd = result.selectBuckets(coldBuckets);
    PositionVerifier.verifyTieredTerms(table, coldEnd, history.terms());
    return result.merge(PositionVerifier.markPublished(coldEnd));
  }
}
