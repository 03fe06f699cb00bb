package io.lodestar.flink.sink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.lodestar.client.Table;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.flink.FlinkInternals;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.PlannedTable;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import io.lodestar.flink.plan.UnsupportedPlanException;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.flink.api.common.operators.ProcessingTimeService;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.api.connector.sink2.SupportsWriterState;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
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
  private static final long serialVersionUID = 4L;

  private final TableBinding binding;
  private final int[] writtenFields;
  private @Nullable DeleteMode deleteMode;
  private Buffering buffering = Buffering.AUTO;
  private boolean rollsBack = true;
  private boolean keepsExistingRows;
  private boolean declaresInsertOnlyInput;
  private final UUID sinkId = UUID.randomUUID();

  /** Null until Flink adds the sink to a job graph. */
  private @Nullable Plan plan;

  /**
   * What the writer must know about the operators before it.
   *
   * @param needsRollbackOnFailover whether a replay may end with other keys, or never end
   * @param maintainsResult whether the input has updates, and never ends
   */
  private record Plan(
      long fingerprint,
      boolean hasMaterializer,
      boolean hasCheckpointBuffer,
      boolean needsRollbackOnFailover,
      boolean maintainsResult)
      implements Serializable {}

  /** Writes every field of the binding. They must include the primary key. */
  public LodestarSink(TableBinding binding) {
    this(binding, IntStream.range(0, binding.rowType().getFieldCount()).toArray());
  }

  /** Writes only the fields at these indexes. */
  public LodestarSink(TableBinding binding, int[] writtenFields) {
    this.binding = binding;
    this.writtenFields = Arrays.stream(writtenFields).sorted().toArray();
    List<String> names = listWrittenColumns();
    checkArgument(
        names.containsAll(binding.table().primaryKey()),
        "the columns %s must include the primary key %s of table '%s'",
        names,
        binding.table().primaryKey(),
        binding.tableName());
  }

  /**
   * Overrides the default, which is {@link DeleteMode#ROW} if the sink writes all columns that the
   * table had when it was bound. A job does not resume from a savepoint if that default has
   * changed.
   */
  public LodestarSink withDeleteMode(DeleteMode mode) {
    return copyWith(copy -> copy.deleteMode = mode);
  }

  public LodestarSink withBuffering(Buffering newBuffering) {
    return copyWith(copy -> copy.buffering = newBuffering);
  }

  /**
   * Sets whether a sink with {@link Buffering#CHECKPOINTS} reverts what it wrote after the
   * checkpoint that it restores, which is the default. Otherwise rows that have left the result can
   * stay.
   */
  public LodestarSink withRollback(boolean isEnabled) {
    return copyWith(copy -> copy.rollsBack = isEnabled);
  }

  /** Lets a job without state write updates into a table with rows, which it may never delete. */
  public LodestarSink withExistingRowsKept(boolean isEnabled) {
    return copyWith(copy -> copy.keepsExistingRows = isEnabled);
  }

  /**
   * Declares that the input has no retractions, so that the conditions for updates do not apply.
   */
  public LodestarSink withInsertOnlyInput() {
    return copyWith(copy -> copy.declaresInsertOnlyInput = true);
  }

  private LodestarSink copyWith(Consumer<LodestarSink> change) {
    var copy = new LodestarSink(binding, writtenFields);
    copy.deleteMode = deleteMode;
    copy.buffering = buffering;
    copy.rollsBack = rollsBack;
    copy.keepsExistingRows = keepsExistingRows;
    copy.declaresInsertOnlyInput = declaresInsertOnlyInput;
    change.accept(copy);
    return copy;
  }

  /** Throws {@link UnsupportedPlanException} if the table could differ from the input's result. */
  @Override
  public DataStream<RowData> addPreWriteTopology(DataStream<RowData> rows) {
    StreamExecutionEnvironment environment = rows.getExecutionEnvironment();
    var upstream = new UpstreamGraph(rows);
    int[] keyFields = new PrimaryKeySelector(binding).getKeyFields();
    boolean isInsertOnly = declaresInsertOnlyInput;
    List<LodestarSink> otherSinks = new ArrayList<>();
    for (Transformation<?> node : environment.getTransformations()) {
      if (node instanceof SinkTransformation<?, ?> consumer
          && consumer.getSink() instanceof LodestarSink sink) {
        if (equals(sink) && rows.equals(consumer.getInputStream())) {
          // The planner does not tell the changelog mode to the sink of a compiled plan.
          isInsertOnly |= FlinkInternals.hasInsertOnlyLineage(consumer);
        } else {
          otherSinks.add(sink);
        }
      }
    }
    boolean isBatch = BufferTopology.runsAsBatch(environment);
    if (!isBatch) {
      checkPlan(rows, isInsertOnly, keyFields, otherSinks);
    }
    Buffering resolved = BufferTopology.resolveBuffering(rows, buffering, isInsertOnly);
    // Without periodic checkpoints, Flink does not align a savepoint, which then cannot resume.
    boolean isResumable =
        isBatch || isInsertOnly || !upstream.mergesChannels() || upstream.hasAlignedCheckpoints();
    var newPlan =
        new Plan(
            isResumable
                ? PlanFingerprint.computeFingerprint(
                    rows.getTransformation(), binding, writtenFields)
                : sinkId.getLeastSignificantBits(),
            upstream.hasMaterializer(),
            resolved == Buffering.CHECKPOINTS,
            // An explicit level can stand for a nondeterministic function that the graph does not
            // show.
            buffering != Buffering.AUTO || !upstream.endsWithDeterministicKeys(keyFields),
            !isBatch && !isInsertOnly && !upstream.hasOnlyBoundedSources());
    checkArgument(
        plan == null || plan.equals(newPlan),
        "the inputs of the sink of table '%s' have different plans; create a LodestarSink for each",
        binding.tableName());
    plan = newPlan;
    DataStream<RowData> partitioned = BufferTopology.partitionIfRescaled(rows, this, binding);
    return resolved == Buffering.NONE
        ? partitioned
        : BufferTopology.addBuffers(partitioned, binding, writtenFields, resolved, isInsertOnly);
  }

  private void checkPlan(
      DataStream<RowData> rows,
      boolean isInsertOnly,
      int[] keyFields,
      List<LodestarSink> otherSinks) {
    try {
      RetractionCheck.checkInput(rows.getTransformation(), isInsertOnly, keyFields);
      if (!isInsertOnly) {
        PlanAdmission.checkSoleWriter(this, otherSinks);
        PlanAdmission.checkUpdatingInput(rows, buffering);
      }
    } catch (UnsupportedPlanException e) {
      throw new UnsupportedPlanException(
          "the sink of table '%s' refuses this plan: %s"
              .formatted(binding.tableName(), e.getMessage()));
    }
  }

  boolean deletesValuesOf(LodestarSink other) {
    return binding.table().uuid().equals(other.binding.table().uuid())
        && (getDeleteMode() == DeleteMode.ROW
            || !Collections.disjoint(listValueColumns(), other.listValueColumns()));
  }

  private List<String> listWrittenColumns() {
    return Arrays.stream(writtenFields).mapToObj(binding.rowType().getFieldNames()::get).toList();
  }

  private List<String> listValueColumns() {
    return listWrittenColumns().stream()
        .filter(name -> !binding.table().primaryKey().contains(name))
        .toList();
  }

  private DeleteMode getDeleteMode() {
    return requireNonNullElse(deleteMode, getDefaultDeleteMode());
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
    Plan planned =
        requireNonNull(plan, "a sink that wraps a LodestarSink must call its addPreWriteTopology");
    states.forEach(state -> checkRestoredState(state, planned));
    List<WriterProgress> restored = states.stream().map(WriterState::progress).toList();
    var task = new SinkTask(context, sinkId);
    TableConnection connection = binding.connect();
    try {
      return startWriter(connection, task, restored, planned, context.getProcessingTimeService());
    } catch (IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private void checkRestoredState(WriterState state, Plan planned) {
    PlannedTable table = binding.table();
    if ((!state.tableName().equals(table.name()) && !state.tableUuid().equals(table.uuid()))
        || (state.planFingerprint() != null && state.planFingerprint() != planned.fingerprint())) {
      throw new InvalidJobStateException(
          ("the state of the sink of table '%s' belongs to another plan, or to a bounded job without checkpoints. Restore the"
                  + " statement, and after add-column declare its tables with their earlier columns. Or run the job without its state, into an empty table")
              .formatted(table.name()),
          null);
    }
    if (state.planFingerprint() == null && planned.hasMaterializer()) {
      throw WriterState.createUnverifiedRowsException();
    }
    PlannedTable.checkSameTable(table.name(), state.tableUuid(), table.uuid());
    if (deleteMode == null && state.deleteMode() != getDeleteMode()) {
      throw new InvalidJobStateException(
          "the sink of table '%s' had the delete mode %s, but its columns now imply %s; set 'sink.delete-mode'"
              .formatted(table.name(), state.deleteMode(), getDeleteMode()),
          null);
    }
  }

  private TableWriter startWriter(
      TableConnection connection,
      SinkTask task,
      List<WriterProgress> restored,
      Plan planned,
      ProcessingTimeService timers)
      throws IOException {
    Table table = connection.table();
    try {
      var identity = WriterIdentity.findIdentity(task, restored);
      if (planned.maintainsResult() && !keepsExistingRows && !identity.isRestored()) {
        ExistingRows.checkAbsent(
            table, task, getDeleteMode() == DeleteMode.ROW ? null : listValueColumns());
      }
      WriterToken token = TokenAcquisition.acquireToken(table, task, identity);
      var writes = new FencedWrites(table, token, new WrittenOffsets(table, restored));
      if (rollsBack && planned.hasCheckpointBuffer()) {
        new TableRollback(table, task, writes)
            .revertLaterChanges(
                task.getRestoredCheckpointId().orElse(0),
                restored,
                planned.needsRollbackOnFailover());
      }
      return new TableWriter(
          connection,
          writes,
          writtenFields,
          getDeleteMode(),
          planned.hasCheckpointBuffer(),
          planned.fingerprint(),
          planned.hasCheckpointBuffer()
              ? CompletedStop.findStop(table, task, token, identity)
              : CompletedStop.NONE,
          task,
          timers);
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
