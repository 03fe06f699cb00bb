package io.lodestar.flink;

import com.google.common.collect.Streams;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.state.OperatorStateHandle;
import org.apache.flink.runtime.taskmanager.RuntimeEnvironment;
import org.apache.flink.runtime.taskmanager.Task;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.StreamOperatorWrapper;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.util.StringUtils;

/** Reaches the parts of a task for which Flink gives connectors no API, by reflection. */
public final class TaskEnvironments {
  private static final Map<Class<?>, Map<String, Field>> FIELDS = new ConcurrentHashMap<>();

  private TaskEnvironments() {}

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

  private static Object getStreamTask(RuntimeContext context) {
    Object task = readField(RuntimeEnvironment.class, "containingTask", getEnvironment(context));
    return readField(Task.class, "invokable", task);
  }

  private static OperatorID getOperatorId(StreamingRuntimeContext context) {
    return new OperatorID(StringUtils.hexStringToByte(context.getOperatorUniqueID()));
  }

  public static void writeField(Class<?> owner, String name, Object instance, Object value) {
    try {
      findField(owner, name).set(instance, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no writable field '" + name + "'", e);
    }
  }

  /** Caches the field, because some are read for each record. */
  private static Field findField(Class<?> owner, String name) throws NoSuchFieldException {
    Map<String, Field> fields = FIELDS.computeIfAbsent(owner, unused -> new ConcurrentHashMap<>());
    Field field = fields.get(name);
    if (field == null) {
      field = owner.getDeclaredField(name);
      field.setAccessible(true);
      fields.put(name, field);
    }
    return field;
  }

  public static Object readField(Class<?> owner, String name, Object instance) {
    try {
      return findField(owner, name).get(instance);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no field '" + name + "'", e);
    }
  }
}
