package io.lodestar.flink.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import io.lodestar.flink.FlinkInternals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.apache.flink.runtime.source.coordinator.SourceCoordinatorContext;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.graph.StreamEdge;

/** An operator in the JobManager's graph, from which a source learns what consumes its rows. */
public final class JobOperator {
  public record Output(JobOperator consumer, boolean isRightInput) {}

  /** A vertex describes its chain as a tree, in pre-order. */
  private static final Pattern DESCRIPTION_SEPARATOR = Pattern.compile("\n[ :]*[+:]- ");

  private static final int RIGHT_INPUT_NUMBER = 2;

  private final StreamConfig config;

  private final OperatorDescription description;
  private final List<Output> outputs = new ArrayList<>();

  private JobOperator(StreamConfig config, String description) {
    this.config = config;

    this.description = OperatorDescription.parse(description);
  }

  /**
   * The enumerator must have started. Returns an empty result in a batch job, and for a source that
   * another one wraps.
   */
  public static Optional<JobOperator> findSource(SplitEnumeratorContext<?> enumeratorContext) {
    if (!(enumeratorContext instanceof SourceCoordinatorContext<?> sourceContext)) {
      return Optional.empty();
    }
    OperatorCoordinator.Context context = FlinkInternals.getCoordinatorContext(sourceContext);
    if (context.getCheckpointCoordinator() == null) {
      return Optional.empty();
    }
    return readOperators(
            FlinkInternals.listVertices(context.getCheckpointCoordinator()),
            context.getUserCodeClassloader())
        .values()
        .stream()
        .filter(operator -> operator.config.getOperatorID().equals(context.getOperatorId()))
        .findFirst();
  }

  /** Returns the id by which a savepoint maps state to the operator. */
  public String getId() {
    return config.getOperatorID().toHexString();
  }

  public String getName() {
    return config.getOperatorName();
  }

  public OperatorDescription getDescription() {
    return description;
  }

  public List<Output> getOutputs() {
    return outputs;
  }

  private static Map<Integer, JobOperator> readOperators(
      List<JobVertex> vertices, ClassLoader classLoader) {
    Map<Integer, JobOperator> operators = new HashMap<>();
    List<StreamEdge> edges = new ArrayList<>();
    for (JobVertex vertex : vertices) {
      var head = new StreamConfig(vertex.getConfiguration());
      Map<Integer, StreamConfig> chained = head.getTransitiveChainedTaskConfigs(classLoader);
      List<StreamConfig> chain =
          ImmutableList.copyOf(
              Traverser.<StreamConfig>forTree(
                      config ->
                          config.getChainedOutputs(classLoader).stream()
                              .map(edge -> requireNonNull(chained.get(edge.getTargetId())))
                              .toList())
                  .depthFirstPreOrder(head));
      List<String> descriptions =
          DESCRIPTION_SEPARATOR.splitAsStream(vertex.getOperatorPrettyName().strip()).toList();
      edges.addAll(head.getInPhysicalEdges(classLoader));
      for (int index = 0; index < chain.size(); index++) {
        StreamConfig config = chain.get(index);
        edges.addAll(config.getChainedOutputs(classLoader));
        operators.put(
            config.getVertexID(),
            new JobOperator(
                config, descriptions.size() == chain.size() ? descriptions.get(index) : ""));
      }
    }
    for (StreamEdge edge : edges) {
      JobOperator producer = operators.get(edge.getSourceId());
      JobOperator consumer = operators.get(edge.getTargetId());
      // A source that is chained to an operator with several inputs is not in that operator's tree.
      if (producer != null && consumer != null) {
        producer.outputs.add(new Output(consumer, edge.getTypeNumber() == RIGHT_INPUT_NUMBER));
      }
    }
    return operators;
  }
}
