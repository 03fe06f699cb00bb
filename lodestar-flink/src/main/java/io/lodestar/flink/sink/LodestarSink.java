package io.lodestar.flink.sink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.TableBinding;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.api.connector.sink2.SupportsWriterState;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/**
 * Writes a changelog to a table. A checkpoint waits for all acknowledgments, and a replay sets the
 * same values again. An {@code UPDATE_BEFORE} deletes its row unless a new value follows, as when a
 * filter drops the {@code UPDATE_AFTER}. Columns that the sink does not write keep their values.
 */
public final class LodestarSink
    implements Sink<RowData>,
        SupportsPreWriteTopology<RowData>,
        SupportsWriterState<RowData, WriterState> {
  private static final long serialVersionUID = 2L;

  private final TableBinding binding;
  private final int[] writtenFields;
  private final @Nullable DeleteMode deleteMode;
  private final Buffering buffering;

  /** Writes every field of the binding. They must include the primary key. */
  public LodestarSink(TableBinding binding) {
    this(binding, IntStream.range(0, binding.rowType().getFieldCount()).toArray());
  }

  /** Writes only the fields at these indexes. */
  public LodestarSink(TableBinding binding, int[] writtenFields) {
    this(binding, Arrays.stream(writtenFields).sorted().toArray(), null, Buffering.AUTO);
  }

  private LodestarSink(
      TableBinding binding,
      int[] writtenFields,
      @Nullable DeleteMode deleteMode,
      Buffering buffering) {
    List<String> names =
        Arrays.stream(writtenFields).mapToObj(binding.rowType().getFieldNames()::get).toList();
    checkArgument(
        names.containsAll(binding.table().primaryKey()),
        "the columns %s must include the primary key %s of table '%s'",
        names,
        binding.table().primaryKey(),
        binding.tableName());
    this.binding = binding;
    this.writtenFields = writtenFields;
    this.deleteMode = deleteMode;
    this.buffering = buffering;
  }

  /**
   * Overrides the default, which is {@link DeleteMode#ROW} if the sink writes all columns that the
   * table had when it was bound. A job does not resume from a savepoint if that default has
   * changed.
   */
  public LodestarSink withDeleteMode(DeleteMode mode) {
    return new LodestarSink(binding, writtenFields, mode, buffering);
  }

  public LodestarSink withBuffering(Buffering newBuffering) {
    return new LodestarSink(binding, writtenFields, deleteMode, newBuffering);
  }

  @Override
  public DataStream<RowData> addPreWriteTopology(DataStream<RowData> input) {
    return BufferTopology.addBuffers(input, binding, writtenFields, buffering);
  }

  @Override
  public StatefulSinkWriter<RowData, WriterState> createWriter(WriterInitContext context) {
    return restoreWriter(context, List.of());
  }

  @Override
  public StatefulSinkWriter<RowData, WriterState> restoreWriter(
      WriterInitContext context, Collection<WriterState> states) {
    PlannedTable table = binding.table();
    DeleteMode defaultMode =
        writtenFields.length == table.columnDefinitions().size()
            ? DeleteMode.ROW
            : DeleteMode.COLUMNS;
    for (WriterState state : states) {
      // Another name means that the user redirected the job.
      if (state.tableName().equals(table.name())) {
        PlannedTable.checkSameTable(table.name(), state.tableUuid(), table.uuid());
        if (deleteMode == null && state.deleteMode() != defaultMode) {
          throw new InvalidJobStateException(
              "the sink of table '%s' had the delete mode %s, but its columns now imply %s; set 'sink.delete-mode'"
                  .formatted(table.name(), state.deleteMode(), defaultMode),
              null);
        }
      }
    }
    return new TableWriter(
        binding.connect(),
        writtenFields,
        requireNonNullElse(deleteMode, defaultMode),
        context.getProcessingTimeService());
  }

  @Override
  public SimpleVersionedSerializer<WriterState> getWriterStateSerializer() {
    return WriterState.SERIALIZER;
  }
}
