package io.lodestar.flink.source;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.apache.flink.api.connector.source.SupportsHandleExecutionAttemptSourceEvent;
import org.jspecify.annotations.Nullable;

/** Plans one split per bucket, once, and assigns them to the subtasks round-robin. */
final class BucketEnumerator
    implements SplitEnumerator<BucketSplit, EnumeratorState>,
        SupportsHandleExecutionAttemptSourceEvent {
  /** A reader's acknowledgment that its checkpoints now contain the splits assigned to it. */
  record SplitsReceived() implements SourceEvent {}

  private final SplitEnumeratorContext<BucketSplit> context;
  private final Callable<List<BucketSplit>> planner;
  private final List<BucketSplit> unassignedSplits;
  private final Set<Integer> unacknowledgedSubtasks = new TreeSet<>();
  private final String keyDigest;
  private final Supplier<Optional<RetractionRules>> jobAnalysis;
  private final Supplier<StateColumns> columnAnalysis;
  private StateColumns stateColumns;
  private @Nullable RetractionRules rules;
  private boolean planned;

  /** {@code jobAnalysis} has no result for a bounded source. */
  BucketEnumerator(
      SplitEnumeratorContext<BucketSplit> context,
      Callable<List<BucketSplit>> planner,
      EnumeratorState state,
      Supplier<Optional<RetractionRules>> jobAnalysis,
      Supplier<StateColumns> columnAnalysis) {
    this.columnAnalysis = columnAnalysis;
    this.jobAnalysis = jobAnalysis;
    this.context = context;
    this.planner = planner;
    planned = state.planned();
    keyDigest = state.keyDigest();
    stateColumns = state.stateColumns();
    unassignedSplits = new ArrayList<>(state.unassignedSplits());
  }

  @Override
  public void start() {
    stateColumns = columnAnalysis.get();
    rules = jobAnalysis.get().orElse(null);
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
    if (rules != null) {
      context.sendEventToSourceReader(subtask, rules);
    }
    Predicate<BucketSplit> isOwned =
        split -> split.bucket() % context.currentParallelism() == subtask;
    List<BucketSplit> splits = unassignedSplits.stream().filter(isOwned).toList();
    unassignedSplits.removeIf(isOwned);
    if (!splits.isEmpty()) {
      unacknowledgedSubtasks.add(subtask);
      context.assignSplits(new SplitsAssignment<>(Map.of(subtask, splits)));
    }
    // A subtask without buckets then finishes or becomes idle, and holds back no watermark.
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
  public void handleSourceEvent(int subtask, SourceEvent event) {
    unacknowledgedSubtasks.remove(subtask);
  }

  @Override
  public void handleSourceEvent(int subtask, int attempt, SourceEvent event) {
    handleSourceEvent(subtask, event);
  }

  /**
   * Aborts the checkpoint, but not the job, while an assignment is in flight. An unaligned
   * checkpoint can overtake it in the task's mailbox, and would then contain those splits nowhere.
   */
  @Override
  public EnumeratorState snapshotState(long checkpointId) {
    checkState(
        unacknowledgedSubtasks.isEmpty(),
        "checkpoint %s is declined because subtasks %s have not acknowledged their splits",
        checkpointId,
        unacknowledgedSubtasks);
    return new EnumeratorState(planned, List.copyOf(unassignedSplits), keyDigest, stateColumns);
  }

  @Override
  public void close() {}
}
