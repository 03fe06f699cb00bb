package io.lodestar.flink;

import com.google.common.collect.Streams;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarksWithIdleness;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.checkpoint.DefaultCheckpointPlanCalculator;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.executiongraph.ExecutionJobVertex;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.apache.flink.runtime.source.coordinator.SourceCoordinatorContext;
import org.apache.flink.runtime.state.OperatorStateHandle;
import org.apache.flink.runtime.taskmanager.RuntimeEnvironment;
import org.apache.flink.runtime.taskmanager.Task;
import org.apache.flink.streaming.api.lineage.LineageVertex;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperator;
import org.apache.flink.streaming.api.operators.source.SourceOutputWithWatermarks;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.operators.TimestampsAndWatermarksOperator;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.StreamOperatorWrapper;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.table.api.InsertConflictStrategy;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.runtime.operators.sink.WatermarkCompactingSinkMaterializer;
import org.apache.flink.table.runtime.operators.wmassigners.WatermarkAssignerOperator;
import org.apache.flink.util.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * All of the connector's reflection: the parts of Flink for which it gives connectors no API.
 * {@link FlinkVersions} admits only the releases that have these fields.
 */
public final class FlinkInternals {
  private FlinkInternals() {}

  public static StreamingRuntimeContext getRuntimeContext(FunctionContext context) {
    Object runtime = readField(FunctionContext.class, "context", context);
    // The context of an asynchronous function is a wrapper.
    while (!(runtime instanceof StreamingRuntimeContext)) {
      runtime = readField(runtime.getClass(), "runtimeContext", runtime);
    }
    return (StreamingRuntimeContext) runtime;
  }

  public static Environment getEnvironment(RuntimeContext context) {
    return (Environment) readField(StreamingRuntimeContext.class, "taskEnvironment", context);
  }

  public static Collection<OperatorStateHandle> getRestoredOperatorState(
      StreamingRuntimeContext context) {
    return getEnvironment(context)
        .getTaskStateManager()
        .prioritizedOperatorState(getOperatorId(context))
        .getJobManagerManagedOperatorState();
  }

  public static List<StreamOperator<?>> listChainedOperators(RuntimeContext context) {
    var chain =
        (OperatorChain<?, ?>) readField(StreamTask.class, "operatorChain", getStreamTask(context));
    return Streams.stream(chain.getAllOperators())
        .<StreamOperator<?>>map(StreamOperatorWrapper::getStreamOperator)
        .toList();
  }

  public static StreamOperator<?> getOperator(StreamingRuntimeContext context) {
    return listChainedOperators(context).stream()
        .filter(operator -> operator.getOperatorID().equals(getOperatorId(context)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether the task has taken the savepoint of a stop-with-savepoint with this id. */
  public static boolean isStoppingAt(RuntimeContext context, long checkpointId) {
    return Long.valueOf(checkpointId)
        .equals(readField(StreamTask.class, "syncSavepoint", getStreamTask(context)));
  }

  /**
   * Returns the elements that an asynchronous operator had in flight at the restored checkpoint.
   */
  public static ListState<?> getRecoveredElements(AsyncWaitOperator<?, ?> operator) {
    return (ListState<?>) readField(AsyncWaitOperator.class, "recoveredStreamElements", operator);
  }

  /** Returns no operator if another source has wrapped {@code context}. */
  public static Optional<SourceOperator<?, ?>> findSourceOperator(SourceReaderContext context) {
    return context.getClass().getEnclosingClass() == SourceOperator.class
        ? Optional.of((SourceOperator<?, ?>) readField(context.getClass(), "this$0", context))
        : Optional.empty();
  }

  /** Completes when the source has stopped: with true after a drain or the end of its input. */
  public static CompletableFuture<Boolean> getDrainedFuture(SourceOperator<?, ?> operator) {
    return ((CompletableFuture<?>) readField(SourceOperator.class, "finished", operator))
        .thenApply(
            unused ->
                readField(SourceOperator.class, "operatingMode", operator)
                    .toString()
                    .equals("DATA_FINISHED"));
  }

  /** Returns whether a source's output or an operator generates watermarks with an idle timeout. */
  public static boolean hasIdleTimeout(Object assigner) {
    if (assigner instanceof WatermarkAssignerOperator) {
      return (Long) readField(WatermarkAssignerOperator.class, "idleTimeout", assigner) > 0;
    }
    return Stream.of(SourceOutputWithWatermarks.class, TimestampsAndWatermarksOperator.class)
        .filter(owner -> owner.isInstance(assigner))
        .anyMatch(
            owner ->
                readField(owner, "watermarkGenerator", assigner) instanceof WatermarksWithIdleness);
  }

  public static OperatorCoordinator.Context getCoordinatorContext(
      SourceCoordinatorContext<?> context) {
    return (OperatorCoordinator.Context)
        readField(SourceCoordinatorContext.class, "operatorCoordinatorContext", context);
  }

  /** Every streaming job has a coordinator, for its savepoints. */
  public static List<JobVertex> listVertices(CheckpointCoordinator coordinator) {
    Object calculator =
        readField(CheckpointCoordinator.class, "checkpointPlanCalculator", coordinator);
    return ((List<?>)
            readField(
                DefaultCheckpointPlanCalculator.class, "jobVerticesInTopologyOrder", calculator))
        .stream().map(vertex -> ((ExecutionJobVertex) vertex).getJobVertex()).toList();
  }

  /** Returns the union's own list, in which a caller can add a partitioning to an edge. */
  @SuppressWarnings("unchecked")
  public static List<Transformation<?>> getMutableInputs(UnionTransformation<?> union) {
    return (List<Transformation<?>>) readField(UnionTransformation.class, "inputs", union);
  }

  /** Returns whether the planner has recorded, in a sink's lineage, that it gets only inserts. */
  public static boolean hasInsertOnlyLineage(SinkTransformation<?, ?> sink) {
    LineageVertex vertex = sink.getLineageVertex();
    return vertex != null
        && vertex.getClass().getSimpleName().equals("TableSinkLineageVertexImpl")
        && readField(vertex.getClass(), "modifyType", vertex).toString().equals("INSERT");
  }

  /**
   * Returns whether a sink's materializer finds a retracted row by a key, and not by all columns.
   */
  public static boolean hasUpsertKey(Object materializer) {
    return (Boolean) readField(materializer.getClass(), "hasUpsertKey", materializer);
  }

  /** Returns whether {@code operator} is the materializer of {@code ON CONFLICT DO NOTHING}. */
  public static boolean keepsFirstRow(Object operator) {
    return operator instanceof WatermarkCompactingSinkMaterializer
        && ((InsertConflictStrategy)
                    readField(
                        WatermarkCompactingSinkMaterializer.class, "conflictStrategy", operator))
                .getBehavior()
            == InsertConflictStrategy.ConflictBehavior.NOTHING;
  }

  /**
   * Returns whether a SQL operator or its function expires state. Neither the configuration nor the
   * operator's description shows the TTL of a hint or of a compiled plan.
   */
  public static boolean hasStateTtl(Object operator) {
    for (Class<?> owner = operator.getClass(); owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        String name = field.getName();
        if (name.matches("ttlConfig|\\w+RetentionTime|userFunction|function")
            && isStateTtl(readField(owner, name, operator))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isStateTtl(@Nullable Object value) {
    if (value instanceof StateTtlConfig config) {
      return config.isEnabled();
    }
    if (value instanceof long[] inputMillis) {
      return Arrays.stream(inputMillis).anyMatch(millis -> millis > 0);
    }
    return value instanceof Long millis ? millis > 0 : value != null && hasStateTtl(value);
  }

  private static Object getStreamTask(RuntimeContext context) {
    Object task = readField(RuntimeEnvironment.class, "containingTask", getEnvironment(context));
    return readField(Task.class, "invokable", task);
  }

  private static OperatorID getOperatorId(StreamingRuntimeContext context) {
    return new OperatorID(StringUtils.hexStringToByte(context.getOperatorUniqueID()));
  }

  private static Object readField(Class<?> owner, String name, Object instance) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(instance);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no field '" + name + "'", e);
    }
  }
}
