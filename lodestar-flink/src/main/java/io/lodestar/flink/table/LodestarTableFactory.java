package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import io.lodestar.flink.ClusterAddress;
import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TypeMapping;
import io.lodestar.flink.sink.Buffering;
import io.lodestar.flink.source.Savepoints;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.table.api.TableConfig;
import org.apache.flink.table.api.config.OptimizerConfigOptions;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;
import org.slf4j.LoggerFactory;

/** Creates sources and sinks, after checking the declared columns against the table. */
public final class LodestarTableFactory
    implements DynamicTableSourceFactory, DynamicTableSinkFactory {
  @Override
  public String factoryIdentifier() {
    return ConnectorOptions.IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(ConnectorOptions.SERVERS);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(
        ConnectorOptions.TABLE,
        ConnectorOptions.CREDENTIALS,
        ConnectorOptions.REQUEST_TIMEOUT,
        ConnectorOptions.STARTUP_MODE,
        ConnectorOptions.STARTUP_TIMESTAMP,
        ConnectorOptions.BOUNDED,
        ConnectorOptions.AS_OF,
        ConnectorOptions.KEY_PRUNING,
        ConnectorOptions.WATERMARK_PUSHDOWN,
        ConnectorOptions.LOOKUP_ASYNC,
        ConnectorOptions.DELETE_MODE,
        ConnectorOptions.BUFFERING,
        ConnectorOptions.ROLLBACK,
        ConnectorOptions.SHARED_WRITER);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    ReadableConfig options = validateOptions(context);
    boolean isBatch =
        context.getConfiguration().get(ExecutionOptions.RUNTIME_MODE) == RuntimeExecutionMode.BATCH;
    ScanOptions scan = ScanOptions.parse(options, isBatch);
    TableBinding binding = bindTable(context, options);
    TypeMapping.checkReadable(binding.table().toSchema(), binding.rowType());
    checkArgument(
        context.getCatalogTable().getResolvedSchema().getImmutableColumns().isEmpty(),
        "table '%s' is declared with immutable columns, but any value column can change",
        binding.tableName());
    var source =
        new LodestarTableSource(
            binding,
            scan,
            () ->
                options.getOptional(ConnectorOptions.LOOKUP_ASYNC).orElse(isBatch)
                    && (!isBatch || disableMultipleInput(context)),
            Suppliers.memoize(
                    () ->
                        options
                            .getOptional(ConnectorOptions.KEY_PRUNING)
                            .orElseGet(() -> !resumesWithoutKeyFilters(context)))
                ::get);
    Boolean pushesWatermarks = options.get(ConnectorOptions.WATERMARK_PUSHDOWN);
    if (pushesWatermarks == null && resumesWithUnusedWatermarkAssigners(context)) {
      return new WatermarkFreeTableSource(source);
    }
    return Boolean.FALSE.equals(pushesWatermarks) ? source : new WatermarkedTableSource(source);
  }

  /**
   * Flink 2.3 can merge an asynchronous lookup join into a multiple-input operator, in which it
   * cannot start, and has only a session option against that. Returns false if that stays enabled.
   */
  private static boolean disableMultipleInput(Context context) {
    var option = OptimizerConfigOptions.TABLE_OPTIMIZER_MULTIPLE_INPUT_ENABLED;
    if (context.getConfiguration() instanceof TableConfig config
        && config.getOptional(option).isEmpty()) {
      config.set(option, false);
    }
    return !context.getConfiguration().get(option);
  }

  /**
   * Key pruning separates scans that otherwise share a source. That changes the generated operator
   * ids, so a savepoint that was taken without it, as by release 0.2.0, would not resume.
   */
  private static boolean resumesWithoutKeyFilters(Context context) {
    Collection<OperatorState> operators = readSavepoint(context);
    return !operators.isEmpty()
        && (Savepoints.lacksKeyFilters(operators)
            || Savepoints.hasSingleFinishedSource(
                operators, context.getObjectIdentifier().getObjectName()));
  }

  /**
   * Watermark pushdown changes the operator ids around a shared scan or computed columns. A job
   * keeps the plan of an earlier release unless that plan would drop rows as late.
   */
  private static boolean resumesWithUnusedWatermarkAssigners(Context context) {
    return !context.getCatalogTable().getResolvedSchema().getWatermarkSpecs().isEmpty()
        && Savepoints.hasOnlyUnusedWatermarkAssigners(readSavepoint(context));
  }

  /** Returns no operators if the job has no savepoint, or this process cannot read it. */
  private static Collection<OperatorState> readSavepoint(Context context) {
    String path = context.getConfiguration().get(StateRecoveryOptions.SAVEPOINT_PATH);
    try {
      return path == null ? List.of() : Savepoints.readOperators(path, context.getClassLoader());
    } catch (IOException e) {
      LoggerFactory.getLogger(LodestarTableFactory.class)
          .warn(
              "Cannot read savepoint {}; if Flink refuses it, see 'scan.key-pruning', 'scan.watermark-pushdown' and 'sink.shared-writer'",
              path,
              e);
      return List.of();
    }
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    ReadableConfig options = validateOptions(context);
    TableBinding binding = bindTable(context, options);
    TypeMapping.checkWritable(binding.table().toSchema(), binding.rowType());
    checkArgument(
        context.getPrimaryKeyIndexes().length > 0,
        "a sink needs PRIMARY KEY (%s) NOT ENFORCED",
        String.join(", ", binding.table().primaryKey()));
    checkArgument(
        options.getOptional(ConnectorOptions.AS_OF).isEmpty(),
        "a sink writes the current rows of table '%s', so 'scan.as-of' does not apply",
        binding.tableName());
    Buffering requested = options.get(ConnectorOptions.BUFFERING);
    Buffering resolved = resolveBuffering(context, requested);
    return new LodestarTableSink(
        binding,
        context.getCatalogTable().getResolvedSchema().getColumnNames(),
        options.get(ConnectorOptions.DELETE_MODE),
        resolved,
        resolved != requested,
        options.get(ConnectorOptions.ROLLBACK),
        options
            .getOptional(ConnectorOptions.SHARED_WRITER)
            .orElseGet(() -> !resumesWithSeparateWriters(context)));
  }

  /** A shared writer changes the generated operator ids. */
  private static boolean resumesWithSeparateWriters(Context context) {
    Collection<OperatorState> operators = readSavepoint(context);
    return !operators.isEmpty() && !Savepoints.hasSharedWriter(operators);
  }

  /**
   * With {@code NONE} the planner drops retractions that a join may need, so that level only keeps
   * the plan of a savepoint. {@code RETRACTIONS} adds no operator to a query with only inserts.
   */
  private static Buffering resolveBuffering(Context context, Buffering requested) {
    boolean needsRetractions =
        requested == Buffering.NONE
            && (context.getConfiguration().get(StateRecoveryOptions.SAVEPOINT_PATH) == null
                || Savepoints.hasRetractionBuffer(
                    readSavepoint(context), context.getObjectIdentifier().getObjectName()));
    return needsRetractions ? Buffering.RETRACTIONS : requested;
  }

  private ReadableConfig validateOptions(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    helper.validate();
    return helper.getOptions();
  }

  /** A mismatch fails here, instead of restarting the job forever. */
  private static TableBinding bindTable(Context context, ReadableConfig options) {
    ClusterAddress cluster = ConnectorOptions.getClusterAddress(options);
    PlannedTable table =
        cluster.fetchDefinition(
            options
                .getOptional(ConnectorOptions.TABLE)
                .orElse(context.getObjectIdentifier().getObjectName()));
    var rowType = (RowType) context.getPhysicalRowDataType().getLogicalType();
    List<String> declaredKey =
        Arrays.stream(context.getPrimaryKeyIndexes())
            .mapToObj(rowType.getFieldNames()::get)
            .toList();
    checkArgument(
        declaredKey.isEmpty() || Set.copyOf(declaredKey).equals(Set.copyOf(table.primaryKey())),
        "the declared primary key is %s, but table '%s' has %s",
        declaredKey,
        table.name(),
        table.primaryKey());
    return new TableBinding(cluster, table, rowType);
  }
}
