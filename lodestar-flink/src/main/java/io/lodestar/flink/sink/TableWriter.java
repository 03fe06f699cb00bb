package io.lodestar.flink.sink;

import io.lodestar.client.LodestarException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.WriteStatus;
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
import org.apache.flink.api.common.operators.ProcessingTimeService;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** One subtask of {@link LodestarSink}. The client's bounded buffer gives it backpressure. */
final class TableWriter implements StatefulSinkWriter<RowData, WriterState> {
  /** How long a row waits for others, to share one wake-up of the client's event loop. */
  private static final long LINGER_MILLIS = 2;

  /** Longer than Flink's default network buffer timeout, which can separate an update's images. */
  private static final long RETRACTION_DELAY_MILLIS = 200;

  private final TableConnection connection;
  private final RowDataCodec codec;
  private final ProcessingTimeService timers;
  private final RequestBuffer requests;
  private final RowBuilder builder;
  private final int[] keyFields;
  private final int[] valueFields;
  private final DeleteMode deleteMode;
  private final Acknowledgments acknowledgments = new Acknowledgments();

  /**
   * The keys of the {@code UPDATE_BEFORE} rows that nothing has replaced yet, with their arrival
   * times. Deleting at once would let lookups see a row vanish in the middle of an update. Such
   * rows arrive only with {@link Buffering#NONE}; otherwise {@link RetractionBuffer} has resolved
   * them.
   */
  private final Map<ByteBuffer, Long> retractions = new LinkedHashMap<>();

  private long sentCount;
  private boolean submitScheduled;

  TableWriter(
      TableConnection connection,
      int[] writtenFields,
      DeleteMode deleteMode,
      ProcessingTimeService timers) {
    this.connection = connection;
    this.timers = timers;
    codec = connection.codec();
    Schema schema = connection.table().getSchema();
    keyFields =
        Arrays.stream(writtenFields)
            .filter(field -> schema.isKeyColumn(codec.getColumn(field)))
            .toArray();
    valueFields =
        Arrays.stream(writtenFields)
            .filter(field -> !schema.isKeyColumn(codec.getColumn(field)))
            .toArray();
    this.deleteMode = deleteMode;
    requests = connection.table().newRequestBuffer();
    builder = new RowBuilder(schema);
  }

  @Override
  public void write(RowData row, Context context) throws IOException {
    acknowledgments.checkNoFailure();
    builder.clear();
    codec.encodeFields(row, keyFields, builder);
    if (row.getRowKind() == RowKind.UPDATE_BEFORE) {
      retractions.putIfAbsent(ByteBuffer.wrap(builder.toKey()), timers.getCurrentProcessingTime());
    } else {
      if (!retractions.isEmpty()) {
        retractions.remove(ByteBuffer.wrap(builder.toKey()));
      }
      if (row.getRowKind() == RowKind.DELETE) {
        addDelete();
      } else {
        codec.encodeFields(row, valueFields, builder);
        // An update also inserts, and unlike an upsert it keeps columns that are added later.
        requests.addUpdate(builder, null, List.of(), acknowledgments);
        sentCount++;
      }
    }
    scheduleSubmit();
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
          requests.submit();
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
      addDelete();
    }
  }

  private void addDelete() {
    sentCount++;
    if (deleteMode == DeleteMode.COLUMNS) {
      for (int field : valueFields) {
        builder.set(codec.getColumn(field), null);
      }
      requests.addUpdate(builder, null, List.of(Condition.ROW_EXISTS), acknowledgments);
    } else {
      requests.addDelete(builder, List.of(), acknowledgments);
    }
  }

  @Override
  public void flush(boolean endOfInput) throws IOException, InterruptedException {
    deleteRetractedRows(Long.MAX_VALUE);
    requests.submit();
    acknowledgments.waitForCount(sentCount);
    acknowledgments.checkNoFailure();
  }

  @Override
  public List<WriterState> snapshotState(long checkpointId) {
    TableInfo table = connection.table().getInfo();
    return List.of(new WriterState(table.name(), table.uuid(), deleteMode));
  }

  /** A job that stops with a savepoint releases its last rows after the last flush. */
  @Override
  public void close() {
    try (connection) {
      requests.submit();
    }
  }

  private static final class Acknowledgments implements WriteCallback {
    private long completedCount;
    private volatile @Nullable LodestarException firstFailure;

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      countCompletion();
    }

    @Override
    public synchronized void onFailure(LodestarException failure) {
      if (firstFailure == null) {
        firstFailure = failure;
      }
      countCompletion();
    }

    private synchronized void countCompletion() {
      completedCount++;
      notifyAll();
    }

    synchronized void waitForCount(long expectedCount) throws InterruptedException {
      while (completedCount < expectedCount) {
        wait();
      }
    }

    void checkNoFailure() throws IOException {
      LodestarException failure = firstFailure;
      if (failure != null) {
        throw new IOException("a write failed: " + failure.getMessage(), failure);
      }
    }
  }
}
