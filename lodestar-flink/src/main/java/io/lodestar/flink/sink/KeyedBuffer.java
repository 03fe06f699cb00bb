package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.InternalTimerService;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Holds one row per key and logical time, and releases rows in the order of those times. A subclass
 * defines the time. Flink's event-time timers serve as the queue, because every state backend
 * checkpoints and rescales them; the input's watermarks do not fire them.
 */
abstract class KeyedBuffer extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData>,
        Triggerable<String, Long>,
        BoundedOneInput {
  private static final String TIMER_NAME = "timers-v2";
  private static final String ROW_STATE_NAME = "rows-v1";

  /** The timers of release 0.3.0, whose state has no {@link PlanFingerprint}. */
  private static final List<String> UNVERIFIED_TIMER_NAMES =
      List.of("timers-v1", "final-timers-v1");

  private static final long serialVersionUID = 1L;

  private final FieldProjection projection;
  private final String timerName;
  private final ValueStateDescriptor<RowData> rowDescriptor;
  private transient @Nullable InternalTimerService<Long> timers;

  KeyedBuffer(FieldProjection projection) {
    this(projection, "");
  }

  /** {@code statePrefix} separates buffers that can have the same operator id. */
  KeyedBuffer(FieldProjection projection, String statePrefix) {
    timerName = statePrefix + TIMER_NAME;
    this.projection = projection;
    rowDescriptor =
        new ValueStateDescriptor<>(statePrefix + ROW_STATE_NAME, projection.getSerializer());
  }

  @Override
  public void open() throws Exception {
    super.open();
    for (String name : UNVERIFIED_TIMER_NAMES) {
      getInternalTimerService(name, LongSerializer.INSTANCE, this)
          .forEachEventTimeTimer(
              (namespace, time) -> {
                throw WriterState.createUnverifiedRowsException();
              });
    }
    timers = getInternalTimerService(timerName, LongSerializer.INSTANCE, this);
  }

  /** Replaces the current key's row of that time. */
  final void holdRow(long time, RowData row, RowKind kind) throws Exception {
    RowData projected = projection.projectRow(row);
    projected.setRowKind(kind);
    getRowState(time).update(projected);
    getTimers().registerEventTimeTimer(time, time);
  }

  final void discardRow(long time) throws Exception {
    getRowState(time).clear();
    getTimers().deleteEventTimeTimer(time, time);
  }

  /**
   * Emits the rows of all keys up to {@code maxTime}, inclusive, with their times as timestamps.
   */
  final void releaseRows(long maxTime) throws Exception {
    getTimeServiceManager().orElseThrow().advanceWatermark(new Watermark(maxTime));
  }

  @Override
  public void onEventTime(InternalTimer<String, Long> timer) throws Exception {
    ValueState<RowData> state = getRowState(timer.getNamespace());
    RowData row = projection.expandRow(state.value());
    state.clear();
    output.collect(new StreamRecord<>(row, timer.getNamespace()));
  }

  @Override
  public void onProcessingTime(InternalTimer<String, Long> timer) throws Exception {}

  @Override
  public void processWatermark(Watermark watermark) throws Exception {}

  @Override
  public final void endInput() throws Exception {
    releaseRows(Long.MAX_VALUE);
  }

  private InternalTimerService<Long> getTimers() {
    return requireNonNull(timers);
  }

  private ValueState<RowData> getRowState(long time) throws Exception {
    return getPartitionedState(time, LongSerializer.INSTANCE, rowDescriptor);
  }
}
