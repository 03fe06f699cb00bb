package io.lodestar.flink.sink;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;

/**
 * Named numbers that the subtasks of a sink exchange through the JobManager while they start,
 * because each restores only a part of the sink's state. A name keeps its greatest value.
 */
record SharedMaxima(GlobalAggregateManager aggregates, String aggregateName, String scope) {
  private static final long POLL_INTERVAL_MILLIS = 50;

  /** Each restart can add a scope, and only replaced attempts use the older ones. */
  private static final int MAX_SCOPE_COUNT = 8;

  /** Returns the values of all subtasks so far. */
  @CanIgnoreReturnValue
  Map<String, Long> publishValues(Map<String, Long> values) throws IOException {
    return aggregates.updateGlobalAggregate(
        aggregateName, new HashMap<>(values), new MergeFunction(scope));
  }

  @CanIgnoreReturnValue
  Map<String, Long> waitUntil(Predicate<Map<String, Long>> condition)
      throws IOException, InterruptedException {
    while (true) {
      Map<String, Long> values = publishValues(Map.of());
      if (condition.test(values)) {
        return values;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private record MergeFunction(String scope)
      implements AggregateFunction<
          Map<String, Long>, Map<String, Map<String, Long>>, Map<String, Long>> {
    @Override
    public Map<String, Map<String, Long>> createAccumulator() {
      return new LinkedHashMap<>();
    }

    @Override
    public Map<String, Map<String, Long>> add(
        Map<String, Long> values, Map<String, Map<String, Long>> scopes) {
      Map<String, Long> maxima = scopes.computeIfAbsent(scope, unused -> new HashMap<>());
      values.forEach((name, value) -> maxima.merge(name, value, Math::max));
      if (scopes.size() > MAX_SCOPE_COUNT) {
        scopes.remove(scopes.keySet().iterator().next());
      }
      return scopes;
    }

    @Override
    public Map<String, Long> getResult(Map<String, Map<String, Long>> scopes) {
      return new HashMap<>(scopes.getOrDefault(scope, Map.of()));
    }

    @Override
    public Map<String, Map<String, Long>> merge(
        Map<String, Map<String, Long>> first, Map<String, Map<String, Long>> second) {
      throw new UnsupportedOperationException("a global aggregate has one accumulator");
    }
  }
}
