package io.lodestar.flink.source;

import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.plan.JobOperator;
import io.lodestar.flink.plan.OperatorDescription;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The order in which the operators after a source store columns. Flink restores state by field
 * index, and reorders a scan's columns once its table has one that the query does not use.
 *
 * @param namesByEdge by the operator ids of a producer and its stateful consumer
 */
public record StateColumns(Map<String, List<String>> namesByEdge) {
  static final StateColumns NONE = new StateColumns(Map.of());

  /** The kinds whose state has only the grouping key in the order of the input. */
  private static final Pattern GROUPING_KIND = Pattern.compile("(?!Over)\\w*Aggregate");

  private static final Pattern ROW_STORING_KIND =
      Pattern.compile("(?!Lookup)\\w*(Join|Rank|Limit|Sort|Deduplicate|OverAggregate|Match)");

  static StateColumns analyzeJob(JobOperator source) {
    Map<String, List<String>> namesByEdge = new TreeMap<>();
    addConsumers(source, List.of(), namesByEdge);
    namesByEdge.values().removeIf(List::isEmpty);
    return new StateColumns(namesByEdge);
  }

  /** Throws if an operator would read the columns of its {@code restored} state as other ones. */
  void checkSameOrder(StateColumns restored, String tableName) {
    namesByEdge.forEach(
        (edge, names) -> {
          List<String> restoredNames = restored.namesByEdge.getOrDefault(edge, names);
          if (!restoredNames.equals(names) && Set.copyOf(restoredNames).equals(Set.copyOf(names))) {
            throw new InvalidJobStateException(
                "an operator after the scan of table '%s' has stored the columns %s, but would read them as %s; declare the job's source tables with the columns that they had before add-column, or start the job without its state"
                    .formatted(tableName, restoredNames, names),
                null);
          }
        });
  }

  private static void addConsumers(
      JobOperator producer, List<String> inputNames, Map<String, List<String>> namesByEdge) {
    List<String> describedNames = producer.getDescription().getColumnNames();
    List<String> names = describedNames.isEmpty() ? inputNames : describedNames;
    for (JobOperator.Output output : producer.getOutputs()) {
      JobOperator consumer = output.consumer();
      String edge = producer.getId() + ">" + consumer.getId();
      if (namesByEdge.putIfAbsent(edge, getStoredNames(consumer.getDescription(), names)) == null) {
        addConsumers(consumer, names, namesByEdge);
      }
    }
  }

  private static List<String> getStoredNames(
      OperatorDescription operator, List<String> inputNames) {
    if (GROUPING_KIND.matcher(operator.kind()).matches()) {
      return OperatorDescription.splitOutsideBrackets(operator.getAttribute("groupBy"), ", ");
    }
    // An asynchronous lookup join stores the rows in flight.
    return ROW_STORING_KIND.matcher(operator.kind()).matches()
            || operator.attributes().containsKey("async")
        ? inputNames
        : List.of();
  }
}
