package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Schema;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.source.LodestarSource;
import java.util.Arrays;
import java.util.function.Function;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.connector.source.lookup.AsyncLookupFunctionProvider;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;

/** A table as the source of a scan or of a lookup join. */
final class LodestarTableSource
    implements ScanTableSource, LookupTableSource, SupportsProjectionPushDown {
  private final Schema schema;
  private final boolean bounded;
  private final Function<TableBinding, LodestarSource> sourceFactory;
  private TableBinding binding;

  LodestarTableSource(
      TableBinding binding,
      Schema schema,
      boolean bounded,
      Function<TableBinding, LodestarSource> sourceFactory) {
    this.binding = binding;
    this.schema = schema;
    this.bounded = bounded;
    this.sourceFactory = sourceFactory;
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return bounded ? ChangelogMode.insertOnly() : ChangelogMode.all();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return SourceProvider.of(sourceFactory.apply(binding));
  }

  @Override
  public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
    RowType rowType = binding.rowType();
    var keyType =
        new RowType(
            Arrays.stream(context.getKeys())
                .map(path -> rowType.getFields().get(path[0]))
                .toList());
    checkArgument(
        keyType.getFieldNames().containsAll(schema.getBucketKey()),
        "a lookup join with table '%s' needs equalities on %s, but has them on %s",
        binding.tableName(),
        schema.getBucketKey(),
        keyType.getFieldNames());
    return AsyncLookupFunctionProvider.of(new RowLookupFunction(binding, keyType));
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
    return new LodestarTableSource(binding, schema, bounded, sourceFactory);
  }

  @Override
  public String asSummaryString() {
    return "Lodestar table " + binding.tableName();
  }
}
