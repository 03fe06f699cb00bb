package io.lodestar.flink.sink;

import static io.lodestar.core.protocol.WriterCommands.NO_CHECKPOINT;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.RowDataCodec;
import io.lodestar.flink.TableConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.operators.ProcessingTimeService;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.slf4j.LoggerFactory;

/** One subtask of {@link LodestarSink}. The client's bounded buffer gives it backpressure. */
final class TableWriter implements StatefulSinkWriter<RowData, WriterState> {
  /** How long a row waits for others, to share one wake-up of the client's event loop. */
  private static final long LINGER_MILLIS = 2;

  /** Longer than Flink's default network buffer timeout, which can separate an update's images. */
  private static final long RETRACTION_DELAY_MILLIS = 200;

  private static final long LOSS_CHECK_INTERVAL_MILLIS = 5000;

  private final TableConnection connection;
  private final RowDataCodec codec;
  private final ProcessingTimeService timers;
  private final FencedWrites writes;
  private final RowBuilder builder;
  private final int[] keyFields;
  private final int[] valueFields;
  private final DeleteMode deleteMode;
  private final boolean followsCheckpointBuffer;
  private final long planFingerprint;
  private final SinkTask task;

  /**
   * The keys of the {@code UPDATE_BEFORE} rows that nothing has replaced yet, with their arrival
   * times. Deleting at once would let lookups see a row vanish in the middle of an update. Such
   * rows arrive only with {@link Buffering#NONE}; otherwise {@link RetractionBuffer} has resolved
   * them.
   */
  private final Map<ByteBuffer, Long> retractions = new LinkedHashMap<>();

  /** The rows of its checkpoint and of earlier ones are in the table already. */
  private final CompletedStop resumedStop;

  /** The last checkpoint whose rows {@link CheckpointBuffer} has released. */
  private long releasedCheckpointId = NO_CHECKPOINT;

  private boolean hasInputEnded;
  private boolean submitScheduled;

  TableWriter(
      TableConnection connection,
      FencedWrites writes,
      int[] writtenFields,
      DeleteMode deleteMode,
      boolean followsCheckpointBuffer,
      long planFingerprint,
      CompletedStop resumedStop,
      SinkTask task,
      ProcessingTimeService timers) {
    this.resumedStop = resumedStop;
    this.connection = connection;
    this.writes = writes;
    this.followsCheckpointBuffer = followsCheckpointBuffer;
    this.planFingerprint = planFingerprint;
    this.task = task;
    this.timers = timers;
    codec = connection.codec();
    Schema schema = codec.getSchema();
    keyFields =
        Arrays.stream(writtenFields)
            .filter(field -> schema.isKeyColumn(codec.getColumn(field)))
            .toArray();
    valueFields =
        Arrays.stream(writtenFields)
            .filter(field -> !schema.isKeyColumn(codec.getColumn(field)))
            .toArray();
    this.deleteMode = deleteMode;
    builder = new RowBuilder(schema);
    scheduleLossCheck();
  }

  @Override
  public void write(RowData row, Context context) throws IOException {
    writes.checkNoFailure();
    long checkpointId =
        followsCheckpointBuffer
            ? CheckpointBuffer.getFirstCheckpointId(context.timestamp())
            : NO_CHECKPOINT;
    if (followsCheckpointBuffer && checkpointId <= resumedStop.checkpointId()) {
      return;
    }
    builder.clear();
    codec.encodeFields(row, keyFields, builder);
    if (row.getRowKind() == RowKind.UPDATE_BEFORE) {
      retractions.putIfAbsent(ByteBuffer.wrap(builder.toKey()), timers.getCurrentProcessingTime());
    } else {
      if (!retractions.isEmpty()) {
        retractions.remove(ByteBuffer.wrap(builder.toKey()));
      }
      if (row.getRowKind() == RowKind.DELETE) {
        addDelete(checkpointId);
      } else {
        codec.encodeFields(row, valueFields, builder);
        // An update also inserts, and unlike an upsert it keeps columns that are added later.
        writes.addUpdate(builder, List.of(), checkpointId);
      }
    }
    scheduleSubmit();
  }

  @Override
  public void writeWatermark(Watermark watermark) {
    if (followsCheckpointBuffer) {
      releasedCheckpointId = watermark.getTimestamp();
    }
  }

  /** Uses a timer, because a job may be idle, and may have no checkpoints. */
  private void scheduleLossCheck() {
    timers.registerTimer(
        timers.getCurrentProcessingTime() + LOSS_CHECK_INTERVAL_MILLIS,
        nowMillis -> {
          writes.checkNoFailure();
          var unused = writes.getOffsets().verifyAsync();
          scheduleLossCheck();
        });
  }

  private void scheduleSubmit() {
    if (submitScheduled) {
      return;
    }
    submitScheduled = true;
    timers.registerTimer(
        timers.getCurrentProcessingTime() + LINGER_MILLIS,
        nowMillis -> {
          submitScheduled = false;
          deleteRetractedRows(nowMillis - RETRACTION_DELAY_MILLIS);
          writes.submit();
          if (!retractions.isEmpty()) {
            scheduleSubmit();
          }
        });
  }

  private void deleteRetractedRows(long latestMillis) {
    Schema schema = builder.getSchema();
    var key = new RowReader(schema);
    var iterator = retractions.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<ByteBuffer, Long> retraction = iterator.next();
      if (retraction.getValue() > latestMillis) {
        return;
      }
      iterator.remove();
      byte[] bytes = new byte[retraction.getKey().remaining()];
      retraction.getKey().get(bytes);
      key.wrapKey(bytes, 0, bytes.length);
      builder.clear();
      for (int slot = 0; slot < schema.getKeyColumnCount(); slot++) {
        int column = schema.getKeyColumn(slot);
        builder.setCell(column, bytes, key.getCellOffset(column), key.getCellLength(column));
      }
      addDelete(NO_CHECKPOINT);
    }
  }

  private void addDelete(long checkpointId) {
    if (deleteMode == DeleteMode.COLUMNS) {
      for (int field : valueFields) {
        builder.set(codec.getColumn(field), null);
      }
      writes.addUpdate(builder, List.of(Condition.ROW_EXISTS), checkpointId);
    } else {
      writes.addDelete(builder, List.of(), checkpointId);
    }
  }

  @Override
  public void flush(boolean endOfInput) throws IOException, InterruptedException {
    deleteRetractedRows(Long.MAX_VALUE);
    writes.flush();
    if (endOfInput) {
      hasInputEnded = true;
      writes.getOffsets().verifyNoLoss();
      writes.releaseToken();
    }
  }

  @Override
  public List<WriterState> snapshotState(long checkpointId) {
    TableInfo table = connection.table().getInfo();
    WriterToken token = writes.getToken();
    var progress =
        new WriterProgress(
            token.writerId(),
            token.generation(),
            task.getInfo().getNumberOfParallelSubtasks(),
            writes.getOffsets().getPosition(),
            resumedStop.generation());
    return List.of(
        new WriterState(table.name(), table.uuid(), deleteMode, progress, planFingerprint));
  }

  /** A job that stops with a savepoint releases its last rows after the last flush. */
  @Override
  public void close() {
    try {
      try (connection) {
        writes.submit();
        if (!hasInputEnded && task.isStoppingAt(releasedCheckpointId)) {
          writes.flush();
          recordStop();
        }
      }
      // Closing the connection has waited for the results.
      writes.checkAllAcknowledged();
    } catch (IOException | RuntimeException e) {
      task.failIfRunning(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      task.failIfRunning(e);
    }
  }

  /** The stop has written everything, so it succeeds without the record too. */
  private void recordStop() {
    try {
      CompletedStop.recordStop(connection.table(), task, writes.getToken(), releasedCheckpointId);
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(TableWriter.class)
          .warn(
              "Cannot record the stop; a job that resumes savepoint {} writes its last rows again",
              releasedCheckpointId,
              e);
    }
  }
}
