package io.lodestar.flink.sink;

import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.table.data.RowData;

/**
 * Writes a changelog to a table at least once: a checkpoint waits for all acknowledgments, and a
 * replay sets the same values again. An {@code UPDATE_BEFORE} deletes its row unless a new value
 * follows, as when a filter drops the {@code UPDATE_AFTER}.
 *
 * <p>A sink that writes only some of the table's columns makes partial updates, and its deletes set
 * those columns to null, so that other writers' columns stay.
 */
public final class LodestarSink implements Sink<RowData> {
  private static final long serialVersionUID = 1L;

  private final TableBinding binding;
  private final int[] writtenFields;

  /** Writes every field of the binding. They must include the primary key. */
  public LodestarSink(TableBinding binding) {
    this(binding, IntStream.range(0, binding.rowType().getFieldCount()).toArray());
  }

  /** Writes only the fields at these indexes. */
  public LodestarSink(TableBinding binding, int[] writtenFields) {
    this.binding = binding;
    this.writtenFields = writtenFields.clone();
  }

  @Override
  public SinkWriter<RowData> createWriter(WriterInitContext context) {
    TableConnection connection = binding.connect();
    try {
      return new TableWriter(connection, writtenFields, context.getProcessingTimeService());
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }
}
