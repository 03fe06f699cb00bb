package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.BooleanSerializer;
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

  /** Whether the key's first change was a retraction, as from a file of changes. */
  private transient @Nullable ValueState<Boolean> precedesJob;

  FinalResultBuffer(FieldProjection writtenFields) {
    super(writtenFields, "final-");
  }

  @Override
  public void open() throws Exception {
    super.open();
    precedesJob =
        getPartitionedState(
            new ValueStateDescriptor<>("precedes-job-v1", BooleanSerializer.INSTANCE));
  }

  @Override
  public void processElement(StreamRecord<RowData> record) throws Exception {
    RowData row = record.getValue();
    boolean isRetraction = RowDataUtil.isRetractMsg(row);
    if (requireNonNull(precedesJob).value() == null) {
      precedesJob.update(isRetraction);
    }
    if (!isRetraction) {
      holdRow(END_TIME, row, RowKind.INSERT);
    } else if (precedesJob.value()) {
      holdRow(END_TIME, row, RowKind.DELETE);
    } else {
      discardRow(END_TIME);
    }
  }
}
