package io.lodestar.flink.source;

import org.apache.flink.api.common.eventtime.TimestampAssigner;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkGeneratorSupplier;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.clock.RelativeClock;
import org.apache.flink.util.clock.SystemClock;

/**
 * Generates a subtask's watermarks, and delays each by one {@linkplain CatchUpDetector round}. A
 * row is then late only if it was written late, in whatever order the buckets and the snapshot are
 * read. Unlike with Flink's watermarks per split, a bucket without changes delays nothing.
 */
final class EventTimeWatermarks implements WatermarkOutput {
  private final TimestampAssigner<RowData> assigner;
  private final WatermarkGenerator<RowData> generator;
  private long generatedMillis = Long.MIN_VALUE;
  private long previousRoundMillis = Long.MIN_VALUE;
  private boolean isIdle;

  EventTimeWatermarks(WatermarkStrategy<RowData> strategy, MetricGroup metrics) {
    assigner = strategy.createTimestampAssigner(() -> metrics);
    generator =
        strategy.createWatermarkGenerator(
            new WatermarkGeneratorSupplier.Context() {
              @Override
              public MetricGroup getMetricGroup() {
                return metrics;
              }

              @Override
              public RelativeClock getInputActivityClock() {
                return SystemClock.getInstance();
              }
            });
  }

  /** Returns the record's timestamp. */
  long observeRow(RowData row, long changeMillis, WatermarkOutput output) {
    long timestampMillis = assigner.extractTimestamp(row, changeMillis);
    if (isIdle) {
      isIdle = false;
      output.markActive();
    }
    generator.onEvent(row, timestampMillis, this);
    return timestampMillis;
  }

  void endRound(WatermarkOutput output) {
    output.emitWatermark(new Watermark(previousRoundMillis));
    generator.onPeriodicEmit(this);
    if (isIdle && generatedMillis == previousRoundMillis) {
      output.markIdle();
    } else {
      output.markActive();
    }
    previousRoundMillis = generatedMillis;
  }

  @Override
  public void emitWatermark(Watermark watermark) {
    generatedMillis = Math.max(generatedMillis, watermark.getTimestamp());
  }

  @Override
  public void markIdle() {
    isIdle = true;
  }

  @Override
  public void markActive() {
    isIdle = false;
  }
}
