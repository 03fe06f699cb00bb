package io.lodestar.flink.sink;

import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.table.data.RowData;

/**
 * Holds each key's last change before a checkpoint until that checkpoint is complete.
 *
 * <p>A join can emit a row and retract it, and after a failure see its inputs in another order and
 * emit neither. Had the row been written, it would stay in the table.
 */
final class CheckpointBuffer extends KeyedBuffer {
  private static final long serialVersionUID = 1L;

  /** The logical time of arriving rows. Every checkpoint with a greater id contains them. */
  private long lastCheckpointId;

  CheckpointBuffer(FieldProjection writtenFields) {
    super(writtenFields);
  }

  /** Returns the least id of a checkpoint that contains an emitted record. */
  static long getFirstCheckpointId(long recordTimestamp) {
    return recordTimestamp + 1;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    lastCheckpointId = context.getRestoredCheckpointId().orElse(0);
  }

  @Override
  public void processElement(StreamRecord<RowData> record) throws Exception {
    holdRow(lastCheckpointId, record.getValue(), record.getValue().getRowKind());
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    lastCheckpointId = checkpointId;
  }

  @Override
  public void notifyCheckpointComplete(long checkpointId) throws Exception {
    super.notifyCheckpointComplete(checkpointId);
    releaseRows(checkpointId - 1);
    // Tells the writer, which can be in another task, that it has all rows of the checkpoint.
    output.emitWatermark(new Watermark(checkpointId));
  }

  /** An idle output would drop the watermark above. */
  @Override
  public void processWatermarkStatus(WatermarkStatus status) {}
}
