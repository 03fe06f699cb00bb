package io.lodestar.flink.table;

import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.SourceProvider;

/**
 * A table source that keeps a savepoint's plan, in which Flink evaluates the {@code WATERMARK}
 * clause. Those watermarks are premature, so the job fails if it uses them.
 */
final class WatermarkFreeTableSource extends LodestarTableSource {
  WatermarkFreeTableSource(LodestarTableSource original) {
    super(original);
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return SourceProvider.of(createSource().withoutWatermarkConsumers());
  }

  @Override
  public DynamicTableSource copy() {
    return new WatermarkFreeTableSource(this);
  }
}
