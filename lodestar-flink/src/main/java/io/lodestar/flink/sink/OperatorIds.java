package io.lodestar.flink.sink;

import java.util.Set;
import java.util.function.IntBinaryOperator;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.table.data.RowData;

/**
 * Flink numbers a job's operators breadth-first, and derives their ids from those numbers. So an
 * added operator can change the id of each one that is at least as far from the sources.
 */
final class OperatorIds {
  private OperatorIds() {}

  /** Returns whether buffers after {@code rows} keep the ids of all other sinks' operators. */
  static boolean areKeptByBuffers(DataStream<RowData> rows) {
    var predecessors = Set.copyOf(rows.getTransformation().getTransitivePredecessors());
    int minDepth = computeDepth(rows.getTransformation(), Math::min);
    // The one exception is the sink of these rows.
    return rows.getExecutionEnvironment().getTransformations().stream()
            .filter(node -> !predecessors.contains(node))
            .filter(node -> !isUnbufferedSinkWithin(node, minDepth))
            .count()
        == 1;
  }

  @SuppressWarnings("unchecked")
  private static boolean isUnbufferedSinkWithin(Transformation<?> node, int maxInputDepth) {
    if (!(node instanceof SinkTransformation<?, ?> consumer
        && consumer.getSink() instanceof LodestarSink sink)) {
      return false;
    }
    SinkInput input = sink.analyzeInput((DataStream<RowData>) consumer.getInputStream());
    return input.buffering() == Buffering.NONE
        && !input.tracksUnionRows()
        && !sink.sharesWriter()
        && computeDepth(input.rows().getTransformation(), Math::max) <= maxInputDepth;
  }

  /** Returns the operator count of the path from a source that {@code selector} chooses. */
  private static int computeDepth(Transformation<?> node, IntBinaryOperator selector) {
    boolean isOperator =
        !(node instanceof UnionTransformation || node instanceof PartitionTransformation);
    return (isOperator ? 1 : 0)
        + node.getInputs().stream()
            .mapToInt(input -> computeDepth(input, selector))
            .reduce(selector)
            .orElse(0);
  }
}
