package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.internal.history.KeyValues;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.MetadataColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsFilterPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsReadingMetadata;
import org.apache.flink.table.connector.source.abilities.SupportsWatermarkPushDown;
import org.apache.flink.table.connector.source.lookup.LookupFunctionProvider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** A table as the source of a scan or of a lookup join. */
final class LodestarTableSource
    implements ScanTableSource,
        LookupTableSource,
        SupportsProjectionPushDown,
        SupportsFilterPushDown,
        SupportsReadingMetadata,
        SupportsWatermarkPushDown {
  private final ScanOptions options;
  private final BooleanSupplier isLookupAsync;

  private TableBinding binding;
  private KeyValues keys = KeyValues.ANY;
  private List<MetadataColumn> metadata = List.of();
  private @Nullable WatermarkStrategy<RowData> watermarks;

  LodestarTableSource(TableBinding binding, ScanOptions options, BooleanSupplier isLookupAsync) {
    this.binding = binding;
    this.options = options;
    this.isLookupAsync = isLookupAsync;
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return options.isInsertOnly() ? ChangelogMode.insertOnly() : ChangelogMode.all();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    LodestarSource source =
        options.createSource(binding).withBucketKeys(keys.byColumn()).withMetadata(metadata);
    source = watermarks == null ? source : source.withWatermarks(watermarks);
    return SourceProvider.of(options.isInsertOnly() ? source.withInsertsOnly() : source);
  }

  /** An operator after the source would take the rows of all but the first bucket for late. */
  @Override
  public void applyWatermark(WatermarkStrategy<RowData> strategy) {
    watermarks = strategy;
  }

  @Override
  public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
    options.checkAllowsLookups(binding.tableName());
    checkArgument(
        metadata.isEmpty(),
        "a lookup join with table '%s' cannot read the metadata columns %s",
        binding.tableName(),
        metadata);
    RowType rowType = binding.rowType();
    var keyType =
        new RowType(
            Arrays.stream(context.getKeys())
                .map(path -> rowType.getFields().get(path[0]))
                .toList());
    checkArgument(
        keyType.getFieldNames().containsAll(binding.table().bucketKey()),
        "a lookup join with table '%s' needs equalities on %s, but has them on %s",
        binding.tableName(),
        binding.table().bucketKey(),
        keyType.getFieldNames());
    var function = new RowLookupFunction(binding, keyType);
    return isLookupAsync.getAsBoolean()
        ? new RowLookupProvider(function)
        : LookupFunctionProvider.of(new BlockingLookupFunction(function));
  }

  @Override
  public boolean supportsNestedProjection() {
    return false;
  }

  @Override
  public void applyProjection(int[][] projectedFields, DataType producedType) {
    // Any metadata columns follow the projected ones.
    var rowType = (RowType) producedType.getLogicalType();
    binding =
        binding.withRowType(
            new RowType(
                rowType.isNullable(), rowType.getFields().subList(0, projectedFields.length)));
  }

  @Override
  public Map<String, DataType> listReadableMetadata() {
    Map<String, DataType> types = new LinkedHashMap<>();
    for (MetadataColumn column : MetadataColumn.values()) {
      types.put(column.getKey(), column.getDataType());
    }
    return types;
  }

  @Override
  public void applyReadableMetadata(List<String> metadataKeys, DataType producedType) {
    metadata = metadataKeys.stream().map(MetadataColumn::fromKey).toList();
  }

  /**
   * Flink evaluates every filter itself. The accepted ones tell it which scans of a table differ,
   * and so cannot share a source.
   */
  @Override
  public Result applyFilters(List<ResolvedExpression> filters) {
    Schema schema = binding.table().toSchema();
    KeyValues found = KeyValues.ANY;
    List<ResolvedExpression> accepted = new ArrayList<>();
    for (ResolvedExpression filter : filters) {
      KeyValues values = KeyExpressions.findValues(schema, filter);
      if (!values.byColumn().isEmpty()) {
        found = found.and(values);
        accepted.add(filter);
      }
    }
    if (!found.byColumn().keySet().containsAll(schema.getBucketKey())) {
      return Result.of(List.of(), filters);
    }
    keys = keys.and(found);
    return Result.of(accepted, filters);
  }

  @Override
  public DynamicTableSource copy() {
    var copy = new LodestarTableSource(binding, options, isLookupAsync);
    copy.keys = keys;
    copy.metadata = metadata;
    copy.watermarks = watermarks;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Lodestar table " + binding.tableName();
  }
}
