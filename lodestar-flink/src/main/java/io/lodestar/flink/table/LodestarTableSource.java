package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.flink.TableBinding;
import java.util.Arrays;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.connector.source.lookup.LookupFunctionProvider;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;

/** A table as the source of a scan or of a lookup join. */
final class LodestarTableSource
    implements ScanTableSource, LookupTableSource, SupportsProjectionPushDown {
  private final ScanOptions options;
  private final boolean isLookupAsync;
  private TableBinding binding;

  LodestarTableSource(TableBinding binding, ScanOptions options, boolean isLookupAsync) {
    this.binding = binding;
    this.options = options;
    this.isLookupAsync = isLookupAsync;
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return options.isBounded() ? ChangelogMode.insertOnly() : ChangelogMode.all();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return SourceProvider.of(options.createSource(binding));
  }

  @Override
  public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
    options.checkAllowsLookups(binding.tableName());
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
    return isLookupAsync
        ? new RowLookupProvider(function)
        : LookupFunctionProvider.of(new BlockingLookupFunction(function));
  }

  @Override
  public boolean supportsNestedProjection() {
    return false;
  }

  @Override
  public void applyProjection(int[][] projectedFields, DataType producedType) {
    binding = binding.withRowType((RowType) producedType.getLogicalType());
  }

  @Override
  public DynamicTableSource copy() {
    return new LodestarTableSource(binding, options, isLookupAsync);
  }

  @Override
  public String asSummaryString() {
    return "Lodestar table " + binding.tableName();
  }
}
