package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.flink.ClusterAddress;
import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TypeMapping;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.TableConfig;
import org.apache.flink.table.api.config.OptimizerConfigOptions;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;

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
        ConnectorOptions.INSERT_ONLY,
        ConnectorOptions.LOOKUP_ASYNC,
        ConnectorOptions.DELETE_MODE,
        ConnectorOptions.BUFFERING,
        ConnectorOptions.ROLLBACK,
        ConnectorOptions.KEEP_EXISTING_ROWS);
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
    // The source finds the consumers of its retractions by their descriptions.
    checkArgument(
        scan.isInsertOnly()
            || context.getConfiguration().get(PipelineOptions.VERTEX_DESCRIPTION_MODE)
                == PipelineOptions.VertexDescriptionMode.TREE,
        "the changes of table '%s' need the default pipeline.vertex-description-mode, TREE",
        binding.tableName());
    return new LodestarTableSource(
        binding,
        scan,
        () ->
            options.getOptional(ConnectorOptions.LOOKUP_ASYNC).orElse(isBatch)
                && (!isBatch || disableMultipleInput(context)));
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
    return new LodestarTableSink(
        binding, context.getCatalogTable().getResolvedSchema().getColumnNames(), options);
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
