package io.lodestar.flink.sink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.lodestar.client.Table;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.flink.annotation.Internal;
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
  private static final long serialVersionUID = 3L;

  private final TableBinding binding;
  private final int[] writtenFields;
  private final @Nullable DeleteMode deleteMode;
  private final Buffering buffering;
  private boolean rollsBack;
  private final boolean isInsertOnly;
  private final UUID sinkId = UUID.randomUUID();

  /** Null until Flink adds the sink to a job graph. */
  private @Nullable Boolean hasCheckpointBuffer;

  /** Whether a replay of any of the sink's inputs may end with other keys, or never end. */
  private boolean needsRollbackOnFailover;

  private boolean hasCompleteRetractions;
  private boolean isKnownToRetract;
  private boolean replacesNoBuffering;
  private boolean sharesWriter;

  /** Writes every field of the binding. They must include the primary key. */
  public LodestarSink(TableBinding binding) {
    this(binding, IntStream.range(0, binding.rowType().getFieldCount()).toArray());
  }

  /** Writes only the fields at these indexes. */
  public LodestarSink(TableBinding binding, int[] writtenFields) {
    this(
        binding,
        Arrays.stream(writtenFields).sorted().toArray(),
        null,
        Buffering.AUTO,
        true,
        false);
  }

  private LodestarSink(
      TableBinding binding,
      int[] writtenFields,
      @Nullable DeleteMode deleteMode,
      Buffering buffering,
      boolean rollsBack,
      boolean isInsertOnly) {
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
    this.rollsBack = rollsBack;
    this.isInsertOnly = isInsertOnly;
  }

  /**
   * Overrides the default, which is {@link DeleteMode#ROW} if the sink writes all columns that the
   * table had when it was bound. A job does not resume from a savepoint if that default has
   * changed.
   */
  public LodestarSink withDeleteMode(DeleteMode mode) {
    return new LodestarSink(binding, writtenFields, mode, buffering, rollsBack, isInsertOnly);
  }

  public LodestarSink withBuffering(Buffering newBuffering) {
    return new LodestarSink(
        binding, writtenFields, deleteMode, newBuffering, rollsBack, isInsertOnly);
  }

  /**
   * Sets whether a sink with {@link Buffering#CHECKPOINTS} reverts what it wrote after the
   * checkpoint that it restores, which is the default. Otherwise rows that have left the result can
   * stay.
   */
  public LodestarSink withRollback(boolean isEnabled) {
    return new LodestarSink(binding, writtenFields, deleteMode, buffering, isEnabled, isInsertOnly);
  }

  /** Tells {@link Buffering#AUTO} that the input has no retractions. */
  public LodestarSink withInsertOnlyInput() {
    return new LodestarSink(binding, writtenFields, deleteMode, buffering, rollsBack, true);
  }

  /**
   * Declares that the input retracts each row that it replaces or deletes, with all fields. The
   * other {@code with} methods reset this.
   *
   * @param isKnownToRetract false if the input may have only inserts
   * @param replacesNoBuffering whether the table has the buffering {@code none}, which savepoints
   *     then show
   */
  @Internal
  public LodestarSink withCompleteRetractions(
      boolean isKnownToRetract, boolean replacesNoBuffering) {
    LodestarSink copy = withBuffering(buffering);
    copy.hasCompleteRetractions = true;
    copy.isKnownToRetract = isKnownToRetract;
    copy.replacesNoBuffering = replacesNoBuffering;
    return copy;
  }

  /** Lets the sink join a {@link SinkGroup}. The {@code with} methods reset this. */
  @Internal
  public void enableWriterSharing() {
    sharesWriter = true;
  }

  boolean sharesWriter() {
    return sharesWriter;
  }

  SinkInput analyzeInput(DataStream<RowData> rows) {
    var upstream = new UpstreamGraph(rows);
    return new SinkInput(
        rows,
        binding,
        writtenFields,
        requireNonNullElse(deleteMode, getDefaultDeleteMode()),
        BufferTopology.resolveBuffering(rows, buffering, isInsertOnly),
        isInsertOnly,
        hasCompleteRetractions
            && (isKnownToRetract || upstream.readsChangelog())
            && UpstreamGraph.endsWithUnion(rows.getTransformation()),
        rollsBack,
        // An explicit level can stand for a nondeterministic function that the graph does not show.
        buffering != Buffering.AUTO
            || !upstream.endsWithDeterministicKeys(new PrimaryKeySelector(binding).getKeyFields()));
  }

  @Override
  public DataStream<RowData> addPreWriteTopology(DataStream<RowData> rows) {
    SinkInput input = analyzeInput(rows);
    SinkGroup group =
        sharesWriter && !BufferTopology.runsAsBatch(rows.getExecutionEnvironment())
            ? SinkGroup.findGroup(input).orElse(null)
            : null;
    if (group != null && !group.isLeader(this)) {
      return SinkGroup.dropRows(input);
    }
    List<SinkInput> inputs = group == null ? List.of(input) : group.inputs();
    prepareWriter(inputs, group == null ? input.buffering() : group.getBuffering());
    DataStream<RowData> buffered =
        group == null
            ? BufferTopology.addBuffers(
                BufferTopology.partitionIfRescaled(rows, this, binding), input, replacesNoBuffering)
            : group.mergeInputs();
    // This follows the choice of the buffers, which recognizes Flink's operator by its class.
    for (SinkInput member : inputs) {
      SinkUpsertMaterializerWithMaxima.replaceMaterializer(
          member.rows().getTransformation(), member.binding());
    }
    return buffered;
  }

  private void prepareWriter(List<SinkInput> inputs, Buffering resolved) {
    boolean needsCheckpointBuffer = resolved == Buffering.CHECKPOINTS;
    checkArgument(
        hasCheckpointBuffer == null || hasCheckpointBuffer == needsCheckpointBuffer,
        "the inputs of the sink of table '%s' need different buffering; create a LodestarSink for each",
        binding.tableName());
    hasCheckpointBuffer = needsCheckpointBuffer;
    for (SinkInput input : inputs) {
      rollsBack &= input.rollsBack();
      needsRollbackOnFailover |= input.needsRollbackOnFailover();
      StableColumnEqualiser.installInMaterializer(
          input.rows().getTransformation(), input.binding());
    }
  }

  private DeleteMode getDefaultDeleteMode() {
    return writtenFields.length == binding.table().columnDefinitions().size()
        ? DeleteMode.ROW
        : DeleteMode.COLUMNS;
  }

  @Override
  public StatefulSinkWriter<RowData, WriterState> createWriter(WriterInitContext context)
      throws IOException {
    return restoreWriter(context, List.of());
  }

  @Override
  public StatefulSinkWriter<RowData, WriterState> restoreWriter(
      WriterInitContext context, Collection<WriterState> states) throws IOException {
    PlannedTable table = binding.table();
    DeleteMode defaultMode = getDefaultDeleteMode();
    List<WriterProgress> restored = new ArrayList<>();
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
        if (state.progress() != null) {
          restored.add(state.progress());
        }
      }
    }
    var task = new SinkTask(context, sinkId);
    TableConnection connection = binding.connect();
    try {
      return new TableWriter(
          connection,
          startWrites(connection.table(), task, restored),
          writtenFields,
          requireNonNullElse(deleteMode, defaultMode),
          Boolean.TRUE.equals(hasCheckpointBuffer),
          task,
          context.getProcessingTimeService());
    } catch (IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private FencedWrites startWrites(Table table, SinkTask task, List<WriterProgress> restored)
      throws IOException {
    try {
      CompletedStop.restoreEvidence(task, restored);
      WriterToken token = TokenAcquisition.acquireToken(table, task, restored);
      var writes = new FencedWrites(table, token, new WrittenOffsets(table, restored));
      if (rollsBack && Boolean.TRUE.equals(hasCheckpointBuffer)) {
        new TableRollback(table, task, writes)
            .revertLaterChanges(
                task.getRestoredCheckpointId().orElse(0), restored, needsRollbackOnFailover);
      }
      return writes;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  @Override
  public SimpleVersionedSerializer<WriterState> getWriterStateSerializer() {
    return WriterState.SERIALIZER;
  }
}
