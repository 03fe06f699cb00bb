package io.lodestar.flink.table;

import io.lodestar.flink.AssignerPlaceholder;
import io.lodestar.flink.source.LodestarSource;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.DataStreamScanProvider;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.abilities.SupportsWatermarkPushDown;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/**
 * A table source that evaluates its {@code WATERMARK} clause. An operator after the source would
 * take the rows of all but the first bucket that it reads for late.
 */
final class WatermarkedTableSource extends LodestarTableSource
    implements SupportsWatermarkPushDown {
  private @Nullable WatermarkStrategy<RowData> strategy;

  WatermarkedTableSource(LodestarTableSource original) {
    super(original);
  }

  @Override
  public void applyWatermark(WatermarkStrategy<RowData> newStrategy) {
    strategy = newStrategy;
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return strategy == null
        ? super.getScanRuntimeProvider(context)
        : new Provider(createSource().withWatermarks(strategy));
  }

  @Override
  public DynamicTableSource copy() {
    var copy = new WatermarkedTableSource(this);
    copy.strategy = strategy;
    return copy;
  }

  private record Provider(LodestarSource source) implements DataStreamScanProvider {
    @Override
    public DataStream<RowData> produceDataStream(
        ProviderContext context, StreamExecutionEnvironment environment) {
      var rows =
          environment.fromSource(source, WatermarkStrategy.noWatermarks(), context.getName());
      rows.setDescription(context.getDescription());
      context.generateUid("source").ifPresent(rows::uid);
      var output = rows.transform("Watermarks", rows.getType(), new AssignerPlaceholder());
      context.generateUid("watermarks").ifPresent(output::uid);
      return output;
    }

    @Override
    public boolean isBounded() {
      return source.getBoundedness() == Boundedness.BOUNDED;
    }
  }
}
