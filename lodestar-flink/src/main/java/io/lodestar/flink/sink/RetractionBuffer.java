package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.ProgressMarkers;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Holds a retraction until no new value of the same update can follow, and discards it if one does.
 * A {@code DELETE} is held too, because outer joins, aggregates and Flink's upsert materializer
 * turn an update into a delete and an insert.
 *
 * <p>The proof is a {@linkplain ProgressMarkers progress marker} that is later than the
 * retraction's arrival. Without markers it is an aligned checkpoint barrier, or else the end of the
 * input. If an operator or another connector's source may emit an update's images on both sides of
 * a barrier, the retraction is also held for {@code timeout}.
 */
final class RetractionBuffer extends KeyedBuffer {
  private static final long serialVersionUID = 1L;

  /** How far a source's clock may be ahead of this subtask's. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 250;

  private static final long TIMEOUT_CHECK_INTERVAL_MILLIS = 100;

  private final boolean trustsMarkers;
  private final long timeoutMillis;

  private long lastBarrierMillis;
  private long openMillis;
  private boolean receivesMarkers;
  private transient @Nullable LongSupplier clock;

  /** The logical time of the key's held retraction. */
  private transient @Nullable ValueState<Long> arrivalMillis;

  RetractionBuffer(FieldProjection keyFields, boolean trustsMarkers, Duration timeout) {
    super(keyFields);
    this.trustsMarkers = trustsMarkers;
    timeoutMillis = timeout.toMillis();
  }

  @Override
  public void open() throws Exception {
    super.open();
    arrivalMillis =
        getPartitionedState(new ValueStateDescriptor<>("arrival-v1", LongSerializer.INSTANCE));
    clock = ProgressMarkers.createClock();
    openMillis = getNowMillis();
    scheduleTimeoutCheck();
  }

  @Override
  public void processElement(StreamRecord<RowData> record) throws Exception {
    ValueState<Long> arrival = requireNonNull(arrivalMillis);
    Long heldMillis = arrival.value();
    if (heldMillis != null) {
      discardRow(heldMillis);
      arrival.clear();
    }
    RowKind kind = record.getValue().getRowKind();
    if (kind == RowKind.INSERT || kind == RowKind.UPDATE_AFTER) {
      output.collect(record);
      return;
    }
    long nowMillis = getNowMillis();
    arrival.update(nowMillis);
    holdRow(nowMillis, record.getValue(), RowKind.DELETE);
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    receivesMarkers = trustsMarkers && ProgressMarkers.isMarker(watermark.getTimestamp());
    long finalMillis =
        ProgressMarkers.toEpochMillis(watermark.getTimestamp()) - MAX_CLOCK_SKEW_MILLIS;
    // Rescaling reorders the markers and records that an asynchronous operator restores.
    if (receivesMarkers && finalMillis >= openMillis) {
      releaseRows(finalMillis);
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) throws Exception {
    // A retraction that arrives within this millisecond follows the barrier.
    lastBarrierMillis = Math.max(lastBarrierMillis, getNowMillis() - 1);
    releaseTimedOutRows();
  }

  @Override
  public void onEventTime(InternalTimer<String, Long> timer) throws Exception {
    requireNonNull(arrivalMillis).clear();
    super.onEventTime(timer);
  }

  private void scheduleTimeoutCheck() {
    var timers = getProcessingTimeService();
    var unused =
        timers.registerTimer(
            timers.getCurrentProcessingTime() + TIMEOUT_CHECK_INTERVAL_MILLIS,
            time -> {
              releaseTimedOutRows();
              scheduleTimeoutCheck();
            });
  }

  /** A restart repeats the lookups in flight, so it restarts the timeout too. */
  private void releaseTimedOutRows() throws Exception {
    long timedOutMillis = getNowMillis() - timeoutMillis;
    if (!receivesMarkers && timedOutMillis >= openMillis) {
      releaseRows(Math.min(timedOutMillis, lastBarrierMillis));
    }
  }

  private long getNowMillis() {
    return requireNonNull(clock).getAsLong();
  }
}
