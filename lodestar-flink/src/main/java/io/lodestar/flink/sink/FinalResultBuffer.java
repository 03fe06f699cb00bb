package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.BooleanSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link RetractionBuffer} in a bounded query, and holds its result until the input ends.
 * A transient row would overwrite a row of the table, and its retraction would delete it.
 */
final class FinalResultBuffer extends KeyedBuffer {
  private static final long serialVersionUID = 1L;
  private static final long END_TIME = 0;

  private @Nullable UnionRows unionRows;
  private transient @Nullable ValueState<List<Tuple2<Long, RowData>>> unionState;

  /** Whether the key's first change was a retraction, as from a file of changes. */
  private transient @Nullable ValueState<Boolean> precedesJob;

  /** The state of the {@link RetractionBuffer} that earlier releases had in this position. */
  private final FieldProjection keyFields;

  private transient @Nullable ValueState<Long> restoredArrivalMillis;

  FinalResultBuffer(
      FieldProjection writtenFields, FieldProjection keyFields, @Nullable UnionRows unionRows) {
    super(writtenFields, "final-");
    this.unionRows = unionRows;
    this.keyFields = keyFields;
  }

  @Override
  public void open() throws Exception {
    super.open();
    if (unionRows != null) {
      unionState = getPartitionedState(unionRows.createDescriptor());
      unionRows = unionRows.withRestoredState(isRestored());
    }
    precedesJob =
        getPartitionedState(
            new ValueStateDescriptor<>("precedes-job-v1", BooleanSerializer.INSTANCE));
    restoredArrivalMillis = getPartitionedState(RetractionBuffer.createArrivalDescriptor());
    var unused =
        getInternalTimerService(TIMER_NAME, LongSerializer.INSTANCE, new RestoredRetractions());
  }

  @Override
  public void processElement(StreamRecord<RowData> record) throws Exception {
    RowData row =
        unionRows == null
            ? record.getValue()
            : unionRows.applyChange(requireNonNull(unionState), record);
    boolean isRetraction = RowDataUtil.isRetractMsg(row);
    if (requireNonNull(precedesJob).value() == null) {
      precedesJob.update(isRetraction || requireNonNull(restoredArrivalMillis).value() != null);
    }
    if (!isRetraction) {
      holdRow(END_TIME, row, RowKind.INSERT);
    } else if (precedesJob.value()) {
      holdRow(END_TIME, row, RowKind.DELETE);
    } else {
      discardRow(END_TIME);
    }
  }

  /** Emits each restored retraction at the end of the input, unless its key has changed since. */
  private final class RestoredRetractions implements Triggerable<String, Long> {
    @Override
    public void onEventTime(InternalTimer<String, Long> timer) throws Exception {
      ValueState<RowData> key =
          getPartitionedState(
              timer.getNamespace(),
              LongSerializer.INSTANCE,
              new ValueStateDescriptor<>(ROW_STATE_NAME, keyFields.getSerializer()));
      if (requireNonNull(precedesJob).value() == null) {
        output.collect(new StreamRecord<>(keyFields.expandRow(key.value())));
      }
      key.clear();
    }

    @Override
    public void onProcessingTime(InternalTimer<String, Long> timer) {}
  }
}
