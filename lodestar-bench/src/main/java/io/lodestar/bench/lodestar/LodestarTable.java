package io.lodestar.bench.lodestar;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.lodestar.bench.store.BucketOffsets;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.LookupListener;
import io.lodestar.bench.store.ReplicaSummary;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.TableDefinition;
import io.lodestar.bench.store.Threshold;
import io.lodestar.bench.store.Update;
import io.lodestar.bench.store.WriteListener;
import io.lodestar.client.BulkLoad;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.TraceListener;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.server.audit.AuditRpcs;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link StoreTable} on a Lodestar {@link Table}. */
final class LodestarTable implements StoreTable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(30);

  /** The parts of an {@link Update} that are the same for every row. */
  private record PreparedUpdate(RowBuilder increments, List<Comparison> conditions) {}

  private final Table table;
  private final TableDefinition definition;
  private final RowConverter converter;
  private final RequestBuffer requests;
  private final TransactionCollector transaction;
  private final RowBuilder builder;
  private final OffsetFinder offsetFinder;
  private final int[] allColumns;
  private final int[] keyColumns;
  private final List<Integer> buckets;
  private final Map<Integer, PreparedUpdate> preparedUpdates = new HashMap<>();

  /** Used on the client's event loop. */
  private final Row lookupResult;

  LodestarTable(Table table, TableDefinition definition, TransactionCollector transaction) {
    this.table = table;
    this.transaction = transaction;
    this.definition = definition;
    converter = new RowConverter(definition);
    requests = table.newRequestBuffer();
    builder = new RowBuilder(table.getSchema());
    offsetFinder = new OffsetFinder(getContext(table));
    allColumns = IntStream.range(0, definition.getColumnCount()).toArray();
    keyColumns = Arrays.copyOf(allColumns, definition.keyColumnCount());
    buckets = IntStream.range(0, definition.bucketCount()).boxed().toList();
    lookupResult = new Row(allColumns.length);
  }

  @Override
  public void upsertRow(Row row, WriteListener listener) {
    converter.encodeColumns(row, allColumns, builder.clear());
    if (transaction.isCollecting()) {
      transaction.addOperation(
          table, output -> OperationWriter.writeUpsert(output, builder, List.of()), listener);
    } else {
      requests.addUpsert(builder, List.of(), createCallback(listener));
    }
  }

  @Override
  public void insertRow(Row row, WriteListener listener) {
    converter.encodeColumns(row, allColumns, builder.clear());
    transaction.addOperation(
        table,
        output -> OperationWriter.writeUpsert(output, builder, List.of(Condition.ROW_ABSENT)),
        listener);
  }

  @Override
  public void updateRow(Row row, Update update, WriteListener listener) {
    PreparedUpdate prepared =
        preparedUpdates.computeIfAbsent(update.id(), _ -> prepareUpdate(update));
    converter.encodeColumns(row, keyColumns, builder.clear());
    converter.encodeColumns(row, update.setColumns(), builder);
    if (transaction.isCollecting()) {
      transaction.addOperation(
          table,
          output ->
              OperationWriter.writeUpdate(
                  output, builder, prepared.increments(), prepared.conditions()),
          listener);
    } else {
      requests.addUpdate(
          builder, prepared.increments(), prepared.conditions(), createCallback(listener));
    }
  }

  private PreparedUpdate prepareUpdate(Update update) {
    RowBuilder increments = new RowBuilder(table.getSchema());
    for (int i = 0; i < update.addColumns().length; i++) {
      increments.setLong(update.addColumns()[i], update.addAmounts()[i]);
    }
    Threshold condition = update.condition();
    if (condition == null) {
      return new PreparedUpdate(increments, List.of());
    }
    String columnName = definition.columnNames().get(condition.column());
    return new PreparedUpdate(
        increments,
        List.of(
            Comparison.of(
                table.getSchema(),
                columnName,
                Comparison.Operator.GREATER_OR_EQUAL,
                condition.minimum())));
  }

  @Override
  public void deleteRow(Row key, WriteListener listener) {
    converter.encodeColumns(key, keyColumns, builder.clear());
    if (transaction.isCollecting()) {
      transaction.addOperation(
          table, output -> OperationWriter.writeDelete(output, builder, List.of()), listener);
    } else {
      requests.addDelete(builder, List.of(), createCallback(listener));
    }
  }

  @Override
  public void lookupRow(Row key, LookupListener listener) {
    converter.encodeColumns(key, keyColumns, builder.clear());
    requests.addLookup(
        builder,
        listener.isTraced() ? new TracedLookupForwarder(listener) : new LookupForwarder(listener));
  }

  @Override
  public long computeLoadOrder(Row key) {
    converter.encodeColumns(key, keyColumns, builder.clear());
    return BulkLoad.computeSortKey(builder);
  }

  @Override
  public void flushRequests() {
    requests.submit();
  }

  @Override
  public List<BucketOffsets> getBucketOffsets() {
    Map<Integer, Long> earliestOffsets =
        waitForResult(
                table.getInfo().options().containsKey("retention")
                    ? offsetFinder.findEarliestOffsetsInHistory(buckets)
                    : offsetFinder.findEarliestOffsets(buckets))
            .getOffsets();
    Map<Integer, BucketStatus> statuses =
        waitForResult(offsetFinder.findStatuses(buckets, STATUS_TIMEOUT));
    checkState(
        statuses.size() == buckets.size(),
        "%s buckets of table %s have no leader",
        buckets.size() - statuses.size(),
        definition.name());
    return statuses.values().stream()
        .map(
            status ->
                new BucketOffsets(
                    requireNonNull(earliestOffsets.get(status.bucket())),
                    status.tieredOffset(),
                    status.endOffset()))
        .toList();
  }

  @Override
  public long[] getEndOffsets() {
    return getEndOffsets(Ints.toArray(buckets));
  }

  @Override
  public long[] getEndOffsets(int[] selectedBuckets) {
    long[] endOffsets = new long[buckets.size()];
    waitForResult(offsetFinder.findEndOffsets(Ints.asList(selectedBuckets)))
        .getOffsets()
        .forEach((bucket, offset) -> endOffsets[bucket] = offset);
    return endOffsets;
  }

  @Override
  public List<ReplicaSummary> summarizeReplicas(int bucket) {
    TableContext context = getContext(table);
    List<CompletableFuture<ReplicaSummary>> summaries =
        waitForResult(
            context
                .fetchShards(bucket)
                .thenApply(
                    shards ->
                        shards.stream()
                            .map(shard -> summarizeReplica(context, bucket, shard))
                            .toList()));
    try {
      return summaries.stream().map(this::waitForResult).toList();
    } catch (RuntimeException e) {
      // The replica may have moved to another node.
      context.getClient().getLoop().execute(context::requestRoutingRefresh);
      throw e;
    }
  }

  private static CompletableFuture<ReplicaSummary> summarizeReplica(
      TableContext context, int bucket, ShardAddress shard) {
    return AuditRpcs.callWhileAlive(
            context.getClient().getRpc(),
            context.getClient().getLoop(),
            shard.address(),
            shard.shard(),
            AuditRpcs.SUMMARIZE_INDEX,
            new AuditRpcs.SummaryRequest(context.getInfo().getGroupId(bucket)))
        .thenApply(
            index ->
                new ReplicaSummary(
                    shard.nodeId(), index.endOffset(), index.rowCount(), index.hashSum()));
  }

  @Override
  public ChangeStream openStream(Map<Integer, Long> startOffsets, int[] columns) {
    return openStream(StreamOptions.DEFAULT, startOffsets, columns);
  }

  private ChangeStream openStream(
      StreamOptions options, Map<Integer, Long> startOffsets, int[] columns) {
    return new LodestarStream(
        table.openStream(
            options
                .withStart(
                    new StreamStart.AtOffsets(
                        TablePosition.ofBareOffsets(startOffsets).bindToTable(table.getInfo())))
                .withColumns(columns.length == allColumns.length ? null : getNames(columns))),
        converter,
        columns);
  }

  @Override
  public ChangeStream openHistoryStream(
      Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, int[] columns) {
    return openStream(
        StreamOptions.DEFAULT.withEnd(new StreamEnd.AtOffsets(endOffsets)).withPreferHistory(true),
        startOffsets,
        columns);
  }

  @Override
  public void scanRows(
      long[] endOffsets, int[] columns, @Nullable Threshold filter, Consumer<Row> consumer) {
    if (Arrays.stream(endOffsets).allMatch(offset -> offset == 0)) {
      return;
    }
    TableScan scan =
        table
            .newScan()
            .selectColumns(getNames(columns))
            .asOfEndOffsets(
                buckets.stream()
                    .filter(b -> endOffsets[b] > 0)
                    .collect(Collectors.toMap(b -> b, b -> endOffsets[b])));
    if (filter != null) {
      String columnName = definition.columnNames().get(filter.column());
      scan = scan.filter(columnName, Comparison.Operator.GREATER_OR_EQUAL, filter.minimum());
    }
    Row row = new Row(allColumns.length);
    for (ScanSplit split : scan.plan().getSplits(1)) {
      try (ScanReader reader = new ScanReader(table, split)) {
        while (reader.next()) {
          converter.decodeColumns(reader.getRowReader(), columns, row);
          consumer.accept(row);
        }
      }
    }
  }

  private List<String> getNames(int[] columns) {
    return Arrays.stream(columns).mapToObj(definition.columnNames()::get).toList();
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    return getContext(table).getClient().await(() -> future);
  }

  private static WriteCallback createCallback(WriteListener listener) {
    return listener.isTraced() ? new TracedWriteForwarder(listener) : new WriteForwarder(listener);
  }

  private static final class TracedWriteForwarder extends WriteForwarder implements TraceListener {
    TracedWriteForwarder(WriteListener listener) {
      super(listener);
    }

    @Override
    public void onTrace(RequestTrace trace) {
      listener.onTrace(trace);
    }
  }

  private final class TracedLookupForwarder extends LookupForwarder implements TraceListener {
    TracedLookupForwarder(LookupListener listener) {
      super(listener);
    }

    @Override
    public void onTrace(RequestTrace trace) {
      listener.onTrace(trace);
    }
  }

  private static class WriteForwarder implements WriteCallback {
    final WriteListener listener;

    WriteForwarder(WriteListener listener) {
      this.listener = listener;
    }

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      switch (status) {
        case APPLIED -> listener.onApplied(bucket, offset);
        case CONDITION_FAILED -> listener.onConditionFailed();
        case NOT_FOUND -> listener.onNotFound();
        case REJECTED, EXPIRED -> listener.onRejected("rejected by the server");
      }
    }

    @Override
    public void onFailure(LodestarException failure) {
      if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        listener.onUnknown(failure.getMessage());
      } else {
        listener.onRejected(failure.getMessage());
      }
    }
  }

  private class LookupForwarder implements LookupCallback {
    final LookupListener listener;

    LookupForwarder(LookupListener listener) {
      this.listener = listener;
    }

    @Override
    public void onRow(RowReader row, int bucket, long version) {
      converter.decodeColumns(row, allColumns, lookupResult);
      listener.onFound(bucket, version, lookupResult);
    }

    @Override
    public void onNoRow(int bucket) {
      listener.onAbsent();
    }

    @Override
    public void onFailure(LodestarException failure) {
      listener.onFailed(failure.getMessage());
    }
  }
}
