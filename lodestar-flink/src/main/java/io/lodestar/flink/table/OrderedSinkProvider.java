package io.lodestar.flink.table;

import io.lodestar.flink.FlinkInternals;
import io.lodestar.flink.sink.LodestarSink;
import java.util.List;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.apache.flink.table.api.config.ExecutionConfigOptions;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.data.RowData;

/**
 * Adds a sink as the planner does, and keeps the order of each branch of the unions before it. A
 * union has its first branch's parallelism, and Flink distributes a branch with another one
 * round-robin. The sink's own topology is added too late to change those edges.
 */
record OrderedSinkProvider(LodestarSink sink) implements DataStreamSinkProvider {
  @Override
  public DataStreamSink<?> consumeDataStream(ProviderContext context, DataStream<RowData> rows) {
    int defaultParallelism = findDefaultParallelism(rows.getExecutionEnvironment());
    for (Transformation<?> node : rows.getTransformation().getTransitivePredecessors()) {
      for (Transformation<?> input : node.getInputs()) {
        if (input instanceof UnionTransformation<?> union && isOperator(node)) {
          partitionBranches(
              union, resolveParallelism(node, defaultParallelism), defaultParallelism);
        }
      }
    }
    DataStreamSink<RowData> result =
        rows.sinkTo(sink).name(context.getName()).setDescription(context.getDescription());
    result.getTransformation().setParallelism(rows.getParallelism(), false);
    context.generateUid("sink").ifPresent(result::uid);
    return result;
  }

  /** A partitioning is no operator, so it changes no operator id. */
  private static void partitionBranches(
      UnionTransformation<?> union, int consumerParallelism, int defaultParallelism) {
    List<Transformation<?>> branches = FlinkInternals.getMutableInputs(union);
    for (int index = 0; index < branches.size(); index++) {
      Transformation<?> branch = branches.get(index);
      if (branch instanceof UnionTransformation<?> nested) {
        partitionBranches(nested, consumerParallelism, defaultParallelism);
      } else if (isOperator(branch)
          && resolveParallelism(branch, defaultParallelism) != consumerParallelism) {
        branches.set(index, new PartitionTransformation<>(branch, new GlobalPartitioner<>()));
      }
    }
  }

  /** The table option hides the job's default during planning, so that default stays unresolved. */
  private static int findDefaultParallelism(StreamExecutionEnvironment environment) {
    int tableParallelism =
        environment
            .getConfiguration()
            .get(ExecutionConfigOptions.TABLE_EXEC_RESOURCE_DEFAULT_PARALLELISM);
    return tableParallelism > 0
        ? ExecutionConfig.PARALLELISM_DEFAULT
        : environment.getParallelism();
  }

  /** The planner leaves the parallelism unset after a hash exchange. */
  private static int resolveParallelism(Transformation<?> node, int defaultParallelism) {
    return node.getParallelism() == ExecutionConfig.PARALLELISM_DEFAULT
        ? defaultParallelism
        : node.getParallelism();
  }

  private static boolean isOperator(Transformation<?> node) {
    return !(node instanceof UnionTransformation || node instanceof PartitionTransformation);
  }
}
