package io.lodestar.flink.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lodestar.client.Table;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.internal.history.KeyValues;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.row.BucketPruner;
import io.lodestar.core.row.InList;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import io.lodestar.flink.TypeMapping;
import io.lodestar.flink.plan.JobOperator;
import java.io.Serial;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.flink.annotation.Internal;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.java.typeutils.ResultTypeQueryable;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table exactly once, across restarts and rescaling. Each record's timestamp is that of its
 * change.
 *
 * <pre>{@code
 * TableBinding stock = ClusterAddress.of("localhost:7400").bindTable("inventory", "sku", "stock");
 * env.fromSource(LodestarSource.forChanges(stock, StartupMode.SNAPSHOT), WatermarkStrategy.noWatermarks(), "stock");
 * }</pre>
 */
public final class LodestarSource
    implements Source<RowData, BucketSplit, EnumeratorState>, ResultTypeQueryable<RowData> {
  private static final long serialVersionUID = 6L;

  private final TableBinding binding;
  private final StartupMode mode;
  private final @Nullable Instant time;
  private final boolean followsChanges;
  private final boolean emitsProgressMarkers;
  private final KeyValues keys;
  private final @Nullable WatermarkStrategy<RowData> watermarks;
  private final ImmutableList<MetadataColumn> metadata;
  private boolean isInsertOnly;

  /**
   * Part of the job graph, for each restart before the first checkpoint. A newer start would skip
   * changes, among them the deletes of rows that the job has already written.
   */
  private @Nullable ImmutableList<BucketSplit> plannedSplits;

  private LodestarSource(
      TableBinding binding,
      StartupMode mode,
      @Nullable Instant time,
      boolean followsChanges,
      boolean emitsProgressMarkers,
      KeyValues keys,
      List<MetadataColumn> metadata,
      @Nullable WatermarkStrategy<RowData> watermarks) {
    this.watermarks = watermarks;
    this.metadata = ImmutableList.copyOf(metadata);
    this.keys = keys;
    TypeMapping.checkReadable(binding.table().toSchema(), binding.rowType());
    this.binding = binding;
    this.mode = mode;
    this.time = time;
    this.followsChanges = followsChanges;
    this.emitsProgressMarkers = emitsProgressMarkers;
  }

  /** Follows the changes. An update is an {@code UPDATE_BEFORE} and an {@code UPDATE_AFTER}. */
  public static LodestarSource forChanges(TableBinding binding, StartupMode mode) {
    checkArgument(mode != StartupMode.TIMESTAMP, "to start at a time, use forChangesSince");
    return new LodestarSource(binding, mode, null, true, false, KeyValues.ANY, List.of(), null);
  }

  /** Follows the changes from the first one at or after {@code time}. */
  public static LodestarSource forChangesSince(TableBinding binding, Instant time) {
    return new LodestarSource(
        binding, StartupMode.TIMESTAMP, time, true, false, KeyValues.ANY, List.of(), null);
  }

  /** Reads the rows as of {@code time}, or as of the job's start for null, and ends. */
  public static LodestarSource forRows(TableBinding binding, @Nullable Instant time) {
    return new LodestarSource(
        binding, StartupMode.SNAPSHOT, time, false, false, KeyValues.ANY, List.of(), null);
  }

  /**
   * Emits {@link ProgressMarkers}, with which a Lodestar sink resolves retractions promptly and
   * exactly. Use it with {@code WatermarkStrategy.noWatermarks()}.
   */
  public LodestarSource withProgressMarkers() {
    return new LodestarSource(binding, mode, time, followsChanges, true, keys, metadata, null);
  }

  /**
   * Emits the watermarks of {@code strategy} instead of progress markers, each once the subtask has
   * read all that was written before it. Use it with {@code WatermarkStrategy.noWatermarks()}.
   */
  public LodestarSource withWatermarks(WatermarkStrategy<RowData> strategy) {
    return new LodestarSource(binding, mode, time, followsChanges, false, keys, metadata, strategy);
  }

  /**
   * Reads only the buckets of some values of every column of the bucket key. They hold other keys
   * too, which the job must filter. A job cannot resume from its state with other values.
   */
  public LodestarSource withBucketKeys(Map<String, List<Object>> values) {
    return new LodestarSource(
        binding,
        mode,
        time,
        followsChanges,
        emitsProgressMarkers,
        new KeyValues(new TreeMap<>(values)),
        metadata,
        watermarks);
  }

  /** Appends a field to each record for each of {@code columns}, such as {@code _offset}. */
  public LodestarSource withMetadata(List<MetadataColumn> columns) {
    return new LodestarSource(
        binding, mode, time, followsChanges, emitsProgressMarkers, keys, columns, watermarks);
  }

  /** Makes the job fail at an update or delete. The other {@code with} methods reset this. */
  @Internal
  public LodestarSource withInsertsOnly() {
    LodestarSource copy = withMetadata(metadata);
    copy.isInsertOnly = true;
    return copy;
  }

  @Internal
  public boolean emitsRetractions() {
    return followsChanges && !isInsertOnly;
  }

  /** Returns whether a retraction has another value in this field than the row that it retracts. */
  @Internal
  public boolean differsInRetraction(int field) {
    int index = field - binding.rowType().getFieldCount();
    return followsChanges
        && index >= 0
        && index < metadata.size()
        && metadata.get(index) != MetadataColumn.BUCKET;
  }

  public boolean emitsProgressMarkers() {
    return emitsProgressMarkers;
  }

  @Override
  public Boundedness getBoundedness() {
    return followsChanges ? Boundedness.CONTINUOUS_UNBOUNDED : Boundedness.BOUNDED;
  }

  @Override
  public SourceReader<RowData, BucketSplit> createReader(SourceReaderContext context) {
    var emitter =
        new BucketSourceReader.Emitter(
            watermarks == null ? null : new EventTimeWatermarks(watermarks, context.metricGroup()),
            followsChanges);
    Runnable roundListener = watermarks == null ? null : emitter::endRound;
    return new BucketSourceReader(
        () -> new BucketFetcher(binding, followsChanges, metadata, roundListener),
        emitter,
        emitsProgressMarkers,
        context);
  }

  @Override
  public SplitEnumerator<BucketSplit, EnumeratorState> createEnumerator(
      SplitEnumeratorContext<BucketSplit> context) {
    return restoreEnumerator(context, new EnumeratorState(false, List.of(), ""));
  }

  @Override
  public SplitEnumerator<BucketSplit, EnumeratorState> restoreEnumerator(
      SplitEnumeratorContext<BucketSplit> context, EnumeratorState state) {

    String keyDigest = computeKeyDigest();
    if (!state.planned()) {
      return new BucketEnumerator(
          context,
          this::planSplits,
          new EnumeratorState(false, List.of(), keyDigest),
          () -> analyzeJob(context),
          () -> analyzeStateColumns(context, state));
    }
    if (!state.keyDigest().isEmpty() && !state.keyDigest().equals(keyDigest)) {
      throw new InvalidJobStateException(
          "the job's state has only the buckets of table '%s' that another filter on %s selected; restore that filter, or start the job without its state"
              .formatted(binding.tableName(), binding.table().bucketKey()),
          null);
    }
    return new BucketEnumerator(
        context,
        this::planSplits,
        state,
        () -> analyzeJob(context),
        () -> analyzeStateColumns(context, state));
  }

  @Override
  public SimpleVersionedSerializer<BucketSplit> getSplitSerializer() {
    return CheckpointSerializers.SPLIT;
  }

  @Override
  public SimpleVersionedSerializer<EnumeratorState> getEnumeratorCheckpointSerializer() {
    return CheckpointSerializers.ENUMERATOR;
  }

  @Override
  public TypeInformation<RowData> getProducedType() {
    List<RowType.RowField> fields = new ArrayList<>(binding.rowType().getFields());
    for (MetadataColumn column : metadata) {
      fields.add(
          new RowType.RowField("_" + column.getKey(), column.getDataType().getLogicalType()));
    }
    return InternalTypeInfo.of(new RowType(binding.rowType().isNullable(), fields));
  }

  synchronized List<BucketSplit> planSplits() {
    if (plannedSplits == null) {
      plannedSplits = ImmutableList.copyOf(fetchSplits());
    }
    return plannedSplits;
  }

  /**
   * Fixes the start offsets when a job is submitted. Before the first checkpoint, only the
   * serialized job graph survives the adaptive scheduler's restarts and a JobManager failover. A
   * time always gives the same offsets, and may have expired for a job that resumes.
   */
  @Serial
  private synchronized Object writeReplace() {
    if (plannedSplits != null || time != null) {
      return this;
    }
    LodestarSource copy = withMetadata(metadata);
    copy.isInsertOnly = isInsertOnly;
    var unused = copy.planSplits();
    return copy;
  }

  /** Returns no rules for a bounded source, which retracts nothing. */
  private Optional<RetractionRules> analyzeJob(SplitEnumeratorContext<BucketSplit> context) {
    if (!followsChanges) {
      return Optional.empty();
    }
    if (isInsertOnly) {
      return Optional.of(RetractionRules.forInsertOnlyTable(binding.tableName()));
    }
    // A job can resume with another startup mode than the one that planned its splits.
    return Optional.of(
        JobOperator.findSource(context)
            .map(
                source ->
                    RetractionRules.analyzeJob(
                        source, binding.tableName(), this::differsInRetraction))
            .orElse(RetractionRules.NONE));
  }

  private StateColumns analyzeStateColumns(
      SplitEnumeratorContext<BucketSplit> context, EnumeratorState restored) {
    StateColumns columns =
        JobOperator.findSource(context).map(StateColumns::analyzeJob).orElse(StateColumns.NONE);
    columns.checkSameOrder(restored.stateColumns(), binding.tableName());
    return columns;
  }

  /** Returns an empty string if there is no filter. */
  private String computeKeyDigest() {
    List<InList> filter = keys.toFilter(binding.table().toSchema());
    Hasher hasher = Hashing.sha256().newHasher();
    for (InList list : filter) {
      hasher.putInt(list.column()).putInt(list.cells().size());
      list.cells().forEach(hasher::putBytes);
    }
    return filter.isEmpty() ? "" : hasher.hash().toString();
  }

  private List<BucketSplit> fetchSplits() {
    try (TableConnection connection = binding.connect()) {
      Table table = connection.table();
      UUID uuid = table.getInfo().uuid();
      TablePosition start = resolveOffsets(table, connection.codec().getSchema());
      Map<Integer, Integer> epochs = start.getEpochs();
      return start.getOffsets().entrySet().stream()
          .map(
              offset ->
                  new BucketSplit(
                      uuid,
                      offset.getKey(),
                      requireNonNull(epochs.get(offset.getKey())),
                      start.getTerms().getOrDefault(offset.getKey(), TermLog.UNKNOWN),
                      mode == StartupMode.SNAPSHOT ? 0 : offset.getValue(),
                      mode == StartupMode.SNAPSHOT ? offset.getValue() : 0,
                      mode == StartupMode.SNAPSHOT ? 0 : offset.getValue()))
          .toList();
    }
  }

  /** Returns each bucket's first offset to stream, which is also where its snapshot ends. */
  private TablePosition resolveOffsets(Table table, Schema schema) {
    TableScan scan =
        table.newScan().withFixedSchema(schema).selectColumns(binding.rowType().getFieldNames());
    return switch (mode) {
      case SNAPSHOT ->
          keys.applyTo(time == null ? scan : scan.asOfTime(time)).plan().getSelectedEndOffsets();
      case EARLIEST -> resolveStart(table, schema, StreamStart.EARLIEST);
      case LATEST -> resolveStart(table, schema, StreamStart.LATEST);
      case TIMESTAMP -> resolveStart(table, schema, new StreamStart.AtTime(requireNonNull(time)));
    };
  }

  private TablePosition resolveStart(Table table, Schema schema, StreamStart start) {
    List<Integer> buckets =
        BucketPruner.findBuckets(schema, table.getInfo().bucketCount(), keys.toFilter(schema));
    if (buckets.isEmpty()) {
      return TablePosition.ofBareOffsets(Map.of());
    }
    try (ChangeStream stream =
        table.openStream(
            StreamOptions.DEFAULT.withBuckets(buckets).withStart(start).withColumns(List.of()))) {
      return stream.getStartOffsets();
    }
  }
}
