package io.lodestar.flink.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.jspecify.annotations.Nullable;

/** Plans one split per bucket, once, and deals them out to the subtasks in turn. */
final class BucketEnumerator implements SplitEnumerator<BucketSplit, EnumeratorState> {
  private final SplitEnumeratorContext<BucketSplit> context;
  private final Callable<List<BucketSplit>> planner;
  private final List<BucketSplit> unassignedSplits;
  private boolean planned;

  BucketEnumerator(
      SplitEnumeratorContext<BucketSplit> context,
      Callable<List<BucketSplit>> planner,
      EnumeratorState state) {
    this.context = context;
    this.planner = planner;
    planned = state.planned();
    unassignedSplits = new ArrayList<>(state.unassignedSplits());
  }

  @Override
  public void start() {
    if (planned) {
      return;
    }
    context.callAsync(
        planner,
        (splits, failure) -> {
          if (failure != null) {
            throw new IllegalStateException(
                "cannot find the start offsets: " + failure.getMessage(), failure);
          }
          planned = true;
          unassignedSplits.addAll(splits);
          context.registeredReaders().keySet().forEach(this::addReader);
        });
  }

  @Override
  public void addReader(int subtask) {
    if (!planned) {
      return;
    }
    Predicate<BucketSplit> isOwned =
        split -> split.bucket() % context.currentParallelism() == subtask;
    List<BucketSplit> splits = unassignedSplits.stream().filter(isOwned).toList();
    unassignedSplits.removeIf(isOwned);
    if (!splits.isEmpty()) {
      context.assignSplits(new SplitsAssignment<>(Map.of(subtask, splits)));
    }
    // A subtask without buckets then finishes, and does not hold back watermarks.
    context.signalNoMoreSplits(subtask);
  }

  /** The restarted subtask gets them again when it registers. */
  @Override
  public void addSplitsBack(List<BucketSplit> splits, int subtask) {
    unassignedSplits.addAll(splits);
  }

  @Override
  public void handleSplitRequest(int subtask, @Nullable String hostname) {}

  @Override
  public EnumeratorState snapshotState(long checkpointId) {
    return new EnumeratorState(planned, List.copyOf(unassignedSplits));
  }

  @Override
  public void close() {}
}
