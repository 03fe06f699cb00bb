package io.lodestar.flink;

import java.lang.reflect.Field;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.table.functions.FunctionContext;

/** Reaches the parts of a task for which Flink gives connectors no API, by reflection. */
public final class TaskEnvironments {
  private TaskEnvironments() {}

  public static StreamingRuntimeContext getRuntimeContext(FunctionContext context) {
    return (StreamingRuntimeContext) readField(FunctionContext.class, "context", context);
  }

  public static Environment getEnvironment(RuntimeContext context) {
    return (Environment) readField(StreamingRuntimeContext.class, "taskEnvironment", context);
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
