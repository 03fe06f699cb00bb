package io.lodestar.flink.sink;

import io.lodestar.flink.FlinkInternals;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.RetractionFlow;
import io.lodestar.flink.plan.UnsupportedPlanException;
import java.util.List;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.api.config.ExecutionConfigOptions;
import org.apache.flink.table.data.RowData;

/** The conditions under which a sink's table equals the result of a streaming job. */
final class PlanAdmission {
  private PlanAdmission() {}

  /** Throws {@link UnsupportedPlanException} unless the sink can apply this input's updates. */
  static void checkUpdatingInput(DataStream<RowData> input, Buffering requested) {
    List<Transformation<?>> nodes = input.getTransformation().getTransitivePredecessors();
    if (UpstreamGraph.endsWithUnorderedUnion(input.getTransformation())) {
      throw new UnsupportedPlanException(
          "a row that moves between the branches of a union, or between the statements that write one table, could be"
              + " deleted without Flink's materializer. Write one INSERT with UNION ALL and ON CONFLICT DO DEDUPLICATE,"
              + " with the default table.exec.sink.upsert-materialize. In a DataStream job without retractions, call"
              + " withInsertOnlyInput()");
    }
    if (input
            .getExecutionEnvironment()
            .getConfiguration()
            .get(ExecutionConfigOptions.TABLE_EXEC_SINK_UPSERT_MATERIALIZE)
        == ExecutionConfigOptions.UpsertMaterialize.NONE) {
      throw new UnsupportedPlanException(
          "with table.exec.sink.upsert-materialize = NONE, a retraction can overtake a key's new row and delete it. Set it to AUTO");
    }
    for (Transformation<?> node : nodes) {
      String kind = OperatorDescription.of(node).kind();
      if ((RetractionFlow.isStateful(kind)
              || kind.equals("ChangelogNormalize")
              || kind.equals("LookupJoin"))
          && FlinkInternals.hasStateTtl(UpstreamGraph.getImplementation(node))) {
        throw new UnsupportedPlanException(
            "%s has a state TTL, and could not retract an expired row. Remove table.exec.state.ttl and any STATE_TTL hint"
                .formatted(node.getName()));
      }
    }
    checkRecovery(input, requested);
  }

  private static void checkRecovery(DataStream<RowData> input, Buffering requested) {
    var upstream = new UpstreamGraph(input);
    if (upstream.hasOnlyBoundedSources()
        && !input.getExecutionEnvironment().getCheckpointConfig().isCheckpointingEnabled()) {
      // The sink holds every transient row and retraction until the input ends.
      return;
    }
    boolean isSingleChain =
        !upstream.mergesChannels()
            && (requested == Buffering.NONE
                || upstream.isSynchronousChain()
                || upstream.hasCompleteProgressMarkers());
    if (!isSingleChain && !upstream.hasAlignedCheckpoints()) {
      throw new UnsupportedPlanException(
          "beyond projections and filters of one Lodestar table, updates need aligned exactly-once checkpoints. Set"
              + " execution.checkpointing.interval, and keep the defaults of execution.checkpointing.mode and"
              + " execution.checkpointing.unaligned.enabled. In a DataStream job without a shuffle, the source's"
              + " withProgressMarkers() suffices");
    }
    if (upstream.mergesChannels()
        && (requested == Buffering.NONE || requested == Buffering.RETRACTIONS)) {
      throw new UnsupportedPlanException(
          "after a shuffle, a failure can leave a transient row in the table unless the sink waits for checkpoints. Remove 'sink.buffering'");
    }
  }

  /** A sink's delete must not remove what another sink of the job writes. */
  static void checkSoleWriter(LodestarSink sink, List<LodestarSink> otherSinks) {
    if (otherSinks.stream().anyMatch(sink::deletesValuesOf)) {
      throw new UnsupportedPlanException(
          "another sink of the job writes the same table, and this one's deletes would remove its values. Write one"
              + " INSERT with UNION ALL and ON CONFLICT DO DEDUPLICATE, or give the sinks disjoint columns and"
              + " 'sink.delete-mode' = 'columns'");
    }
  }
}
