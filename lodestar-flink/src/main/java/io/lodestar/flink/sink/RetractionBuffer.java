package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.ProgressMarkers;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.BooleanSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Holds a retraction until no new value of the same update can follow, and discards it if one does.
 * A {@code DELETE} is held too, because outer joins, aggregates and Flink's upsert materializer
 * turn an update into a delete and an insert.
 *
 * <p>The proof is a {@linkplain ProgressMarkers progress marker} that is later than the
 * retraction's arrival. An input without markers has two weaker ones, and both are awaited: a
 * checkpoint barrier, which only asynchronous operators and unaligned checkpoints let overtake a
 * record, and the timeout after which a lookup fails the job. That timeout is zero where a barrier
 * is a proof.
 */
final class RetractionBuffer extends KeyedBuffer {
  private static final long serialVersionUID = 1L;

  /** How far a source's clock may be ahead of this subtask's. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 250;

  private static final long TIMEOUT_CHECK_INTERVAL_MILLIS = 100;

  private final boolean trustsMarkers;
  private final long timeoutMillis;
  private final boolean getsUnmatchedRetractions;
  private @Nullable UnionRows unionRows;
  private long lastBarrierMillis;
  private long openMillis;
  private boolean receivesMarkers;
  private transient @Nullable LongSupplier clock;

  /** The logical time of the key's held retraction. */
  private transient @Nullable ValueState<Long> arrivalMillis;

  private transient @Nullable ValueState<List<Tuple2<Long, RowData>>> unionState;

  /** Whether the result has the key. Null unless the input has {@link UnmatchedRetractions}. */
  private transient @Nullable ValueState<Boolean> hasRow;

  RetractionBuffer(
      FieldProjection keyFields,
      boolean trustsMarkers,
      boolean isCheckpointed,
      Duration timeout,
      boolean getsUnmatchedRetractions,
      @Nullable UnionRows unionRows) {
    super(keyFields);
    this.unionRows = unionRows;
    this.getsUnmatchedRetractions = getsUnmatchedRetractions;
    this.trustsMarkers = trustsMarkers;
    timeoutMillis = timeout.toMillis();
    lastBarrierMillis = isCheckpointed ? 0 : Long.MAX_VALUE;
  }

  static ValueStateDescriptor<Long> createArrivalDescriptor() {
    return new ValueStateDescriptor<>("arrival-v1", LongSerializer.INSTANCE);
  }

  @Override
  public void open() throws Exception {
    super.open();
    arrivalMillis = getPartitionedState(createArrivalDescriptor());
    if (unionRows != null) {
      unionState = getPartitionedState(unionRows.createDescriptor());
      var peerState = getOperatorStateBackend().getBroadcastState(UnionRows.createPeerDescriptor());
      unionRows = unionRows.withPeers(peerState.entries());
      peerState.putAll(unionRows.peerIdsById());
      unionRows = restoreDuplicateHandling(unionRows).withRestoredState(isRestored());
    }
    if (getsUnmatchedRetractions) {
      hasRow =
          getPartitionedState(new ValueStateDescriptor<>("has-row-v1", BooleanSerializer.INSTANCE));
    }
    clock = ProgressMarkers.createClock();
    openMillis = getNowMillis();
    scheduleTimeoutCheck();
  }

  @Override
  public void processElement(StreamRecord<RowData> record) throws Exception {
    if (hasRow != null) {
      // A key that never had a match can have another writer's row.
      if (record.getTimestamp() == UnmatchedRetractions.TIMESTAMP && hasRow.value() == null) {
        return;
      }
      hasRow.update(RowDataUtil.isAccumulateMsg(record.getValue()) ? true : null);
    }
    ValueState<Long> arrival = requireNonNull(arrivalMillis);
    Long heldMillis = arrival.value();
    if (heldMillis != null) {
      discardRow(heldMillis);
      arrival.clear();
    }
    if (unionRows != null) {
      record = record.copy(unionRows.applyChange(requireNonNull(unionState), record));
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

  /** A job with exactly-once checkpoints can resume the state of one with at-least-once. */
  private UnionRows restoreDuplicateHandling(UnionRows planned) throws Exception {
    var state =
        getOperatorStateBackend()
            .getBroadcastState(
                new MapStateDescriptor<>(
                    "union-duplicates-v1", BooleanSerializer.INSTANCE, BooleanSerializer.INSTANCE));
    if (planned.receivesDuplicates()) {
      state.put(true, true);
    }
    return state.contains(true) ? planned.withDuplicates() : planned;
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
