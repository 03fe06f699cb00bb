package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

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
        ConnectorOptions.AS_OF);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    ReadableConfig options = validateOptions(context);
    StartupMode mode = options.get(ConnectorOptions.STARTUP_MODE);
    Instant since = parseTime(options, ConnectorOptions.STARTUP_TIMESTAMP);
    Instant asOf = parseTime(options, ConnectorOptions.AS_OF);
    boolean bounded =
        asOf != null
            || options.get(ConnectorOptions.BOUNDED)
            || context.getConfiguration().get(ExecutionOptions.RUNTIME_MODE)
                == RuntimeExecutionMode.BATCH;
    checkArgument(
        (mode == StartupMode.TIMESTAMP) == (since != null),
        "'scan.startup.mode' = 'timestamp' and 'scan.startup.timestamp' go together");
    checkArgument(
        !bounded || mode == StartupMode.SNAPSHOT,
        "a bounded read returns rows, not changes, so 'scan.startup.mode' = '%s' does not apply",
        mode.name().toLowerCase(Locale.ROOT));
    TableBinding binding = bindTable(context, options);
    return new LodestarTableSource(
        binding,
        validateColumns(context, binding),
        bounded,
        projected -> {
          if (bounded) {
            return LodestarSource.forRows(projected, asOf);
          }
          return since == null
              ? LodestarSource.forChanges(projected, mode)
              : LodestarSource.forChangesSince(projected, since);
        });
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    TableBinding binding = bindTable(context, validateOptions(context));
    List<String> primaryKey = validateColumns(context, binding).getPrimaryKey();
    checkArgument(
        context.getPrimaryKeyIndexes().length > 0,
        "a sink needs PRIMARY KEY (%s) NOT ENFORCED",
        String.join(", ", primaryKey));
    return new LodestarTableSink(binding, primaryKey);
  }

  private ReadableConfig validateOptions(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    helper.validate();
    return helper.getOptions();
  }

  private static TableBinding bindTable(Context context, ReadableConfig options) {
    return new TableBinding(
        ConnectorOptions.getClusterAddress(options),
        options
            .getOptional(ConnectorOptions.TABLE)
            .orElse(context.getObjectIdentifier().getObjectName()),
        (RowType) context.getPhysicalRowDataType().getLogicalType());
  }

  /** Returns the table's schema. A mismatch fails here, instead of restarting the job forever. */
  private static Schema validateColumns(Context context, TableBinding binding) {
    try (TableConnection connection = binding.connect()) {
      Schema schema = connection.table().getSchema();
      List<String> declaredKey =
          Arrays.stream(context.getPrimaryKeyIndexes())
              .mapToObj(binding.rowType().getFieldNames()::get)
              .toList();
      checkArgument(
          declaredKey.isEmpty()
              || Set.copyOf(declaredKey).equals(Set.copyOf(schema.getPrimaryKey())),
          "the declared primary key is %s, but table '%s' has %s",
          declaredKey,
          binding.tableName(),
          schema.getPrimaryKey());
      return schema;
    }
  }

  private static @Nullable Instant parseTime(ReadableConfig options, ConfigOption<String> option) {
    return options.getOptional(option).map(Timestamps::parse).orElse(null);
  }
}
