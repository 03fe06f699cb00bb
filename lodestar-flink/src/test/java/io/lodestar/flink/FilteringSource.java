package io.lodestar.flink;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.legacy.table.connector.source.SourceFunctionProvider;
import org.apache.flink.streaming.api.functions.source.legacy.FromElementsFunction;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.catalog.GenericInMemoryCatalog;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.abilities.SupportsFilterPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsWatermarkPushDown;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.Factory;

/**
 * Another connector's source with the pushdown of filters and watermarks. It accepts no filter, and
 * is never read.
 */
public final class FilteringSource
    implements ScanTableSource,
        SupportsFilterPushDown,
        SupportsWatermarkPushDown,
        DynamicTableSourceFactory {
  /** Returns an environment in which a table without options has this source. */
  public static TableEnvironment createEnvironment() {
    TableEnvironment environment = TableEnvironment.create(new Configuration());
    environment.registerCatalog(
        "other",
        new GenericInMemoryCatalog("other") {
          @Override
          public Optional<Factory> getFactory() {
            return Optional.of(new FilteringSource());
          }
        });
    environment.useCatalog("other");
    return environment;
  }

  @Override
  public SupportsFilterPushDown.Result applyFilters(List<ResolvedExpression> filters) {
    return SupportsFilterPushDown.Result.of(List.of(), filters);
  }

  @Override
  public void applyWatermark(WatermarkStrategy<RowData> strategy) {}

  @Override
  public ChangelogMode getChangelogMode() {
    return ChangelogMode.insertOnly();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return SourceFunctionProvider.of(new FromElementsFunction<RowData>(), true);
  }

  @Override
  public DynamicTableSource copy() {
    return this;
  }

  @Override
  public String asSummaryString() {
    return factoryIdentifier();
  }

  @Override
  public DynamicTableSource createDynamicTableSource(DynamicTableFactory.Context context) {
    return this;
  }

  @Override
  public String factoryIdentifier() {
    return "filtering";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }
}
