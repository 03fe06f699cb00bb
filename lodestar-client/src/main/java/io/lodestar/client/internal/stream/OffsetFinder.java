package io.lodestar.client.internal.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.history.ColdTimeResolver;
import io.lodestar.client.internal.history.HistoryErrors;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.stream.StreamRpcs.BucketOffsets;
import io.lodestar.core.stream.StreamRpcs.OffsetKind;
import io.lodestar.core.stream.StreamRpcs.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds offsets of a table's buckets. It may be called from any thread. Its results are sorted by
 * bucket, and its futures fail with {@link LodestarException}.
 */
public final class OffsetFinder {
  private final TableContext table;

  public OffsetFinder(TableContext table) {
    this.table = table;
  }

  /** Returns the status of those {@code buckets} whose leader answers within {@code timeout}. */
  public CompletableFuture<Map<Integer, BucketStatus>> findStatuses(
      List<Integer> buckets, Duration timeout) {
    return OffsetQuery.run(table, buckets, OffsetKind.END, 0, timeout)
        .thenApply(answers -> mapAnswers(answers, OffsetFinder::toStatus));
  }

  /** Like {@link #findStatuses}, with the terms at the offsets of {@code position}. */
  public CompletableFuture<Map<Integer, BucketStatus>> findTerms(
      TablePosition position, Duration timeout) {
    return OffsetQuery.findEndsAndTerms(table, position, timeout)
        .thenApply(answers -> mapAnswers(answers, OffsetFinder::toStatus));
  }

  /** Returns exclusive end offsets that cover every write acknowledged before this call. */
  public CompletableFuture<TablePosition> findEndOffsets(List<Integer> buckets) {
    return queryAll(buckets, OffsetKind.END, 0)
        .thenApply(answers -> toPosition(answers, BucketOffsets::offset));
  }

  /** Returns the times that the timestamps of any of {@code buckets} cannot resolve. */
  public CompletableFuture<UnreliableTimes> findUnreliableTimes(List<Integer> buckets) {
    return queryAll(buckets, OffsetKind.END, 0)
        .thenApply(
            answers ->
                UnreliableTimes.uniteAll(
                    answers.values().stream()
                        .map(answer -> new UnreliableTimes(answer.unreliableTimes(), null))));
  }

  /** Returns the first offsets that have not expired. */
  public CompletableFuture<TablePosition> findEarliestOffsets(List<Integer> buckets) {
    return queryAll(buckets, OffsetKind.END, 0)
        .thenCompose(
            answers -> {
              // A complete hot log needs no blob store.
              if (answers.values().stream().allMatch(answer -> answer.hotStartOffset() == 0)) {
                return findExpiredPrefixes(buckets)
                    .thenApply(
                        earliest ->
                            toPosition(
                                answers, answer -> earliest.getOrDefault(answer.bucket(), 0L)));
              }
              return findEarliestOffsetsInHistory(buckets);
            });
  }

  /** Completes with {@code plan}, unless one of its ranges starts at an expired change. */
  CompletableFuture<StreamPlan> checkNotExpired(StreamPlan plan) {
    StreamStart start = plan.options().start();
    // History makes this check for the streams that prefer it.
    if (plan.options().prefersHistory()
        || plan.options().includesExpired()
        || start instanceof StreamStart.Earliest
        || start instanceof StreamStart.Latest) {
      return CompletableFuture.completedFuture(plan);
    }
    List<OffsetRange> ranges =
        plan.ranges().stream().filter(range -> range.countChanges() > 0).toList();
    return findExpiredPrefixes(ranges.stream().map(OffsetRange::bucket).toList())
        .thenApply(
            earliest -> {
              for (OffsetRange range : ranges) {
                long earliestOffset = earliest.getOrDefault(range.bucket(), 0L);
                if (range.startOffset() < earliestOffset) {
                  throw HistoryErrors.newExpiredException(
                      table.getInfo(),
                      range.bucket(),
                      earliestOffset,
                      "from offset " + range.startOffset());
                }
              }
              return plan;
            });
  }

  /** Returns the earliest offsets of those {@code buckets} that have expired changes. */
  private CompletableFuture<Map<Integer, Long>> findExpiredPrefixes(List<Integer> buckets) {
    var request =
        new HistoryRpcs.EarliestRequest(HistoryRpcs.TableReference.of(table.getInfo()), buckets);
    return table
        .getClient()
        .call(HistoryRpcs.GET_EARLIEST_OFFSETS, request)
        .thenApply(HistoryRpcs.EarliestOffsets::offsets);
  }

  /** Returns the first offsets that history keeps. The hot log may still have earlier ones. */
  public CompletableFuture<TablePosition> findEarliestOffsetsInHistory(List<Integer> buckets) {
    return table
        .getClient()
        .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(table.getInfo()))
        .thenApply(
            history -> {
              Map<Integer, Long> offsets = new TreeMap<>();
              buckets.forEach(bucket -> offsets.put(bucket, history.earliestOffsets()[bucket]));
              return PositionVerifier.verifyInHistory(
                  table.getInfo(),
                  PositionVerifier.markPublished(TablePosition.ofBareOffsets(offsets)),
                  history.epochs());
            });
  }

  /** Returns the offsets of the first changes at or after a past time, or else the end offsets. */
  public CompletableFuture<TablePosition> findOffsetsAt(
      List<Integer> buckets, long timestampMicros) {
    return queryAll(buckets, OffsetKind.AT_TIME, timestampMicros)
        .thenCompose(answers -> searchHistory(answers, timestampMicros));
  }

  /**
   * Returns the exclusive end offsets of the changes up to and including a time. The result is
   * repeatable, so a time that is still in the future on a leader is refused.
   */
  public CompletableFuture<TablePosition> findOffsetsAsOf(
      List<Integer> buckets, long timestampMicros) {
    return queryAll(buckets, OffsetKind.AS_OF_TIME, timestampMicros)
        .thenCompose(answers -> searchHistory(answers, timestampMicros + 1));
  }

  /**
   * Returns the buckets that have a change before {@code timestampMicros} at or above their offset
   * in {@code tieredOffsets}. It reads no history.
   */
  public CompletableFuture<List<Integer>> findLaggingBuckets(
      Map<Integer, Long> tieredOffsets, long timestampMicros) {
    Function<SortedMap<Integer, BucketOffsets>, List<Integer>> selectUntiered =
        answers ->
            answers.values().stream()
                .filter(
                    answer ->
                        answer.outcome() == Outcome.FOUND
                            && answer.offset() > requireNonNull(tieredOffsets.get(answer.bucket())))
                .map(BucketOffsets::bucket)
                .toList();
    // Unlike an end offset, a time needs verified clocks and may need a disk read.
    return queryAll(List.copyOf(tieredOffsets.keySet()), OffsetKind.END, 0)
        .thenApply(selectUntiered)
        .thenCompose(buckets -> queryAll(buckets, OffsetKind.AT_TIME, timestampMicros))
        .thenApply(selectUntiered);
  }

  private CompletableFuture<SortedMap<Integer, BucketOffsets>> queryAll(
      List<Integer> buckets, OffsetKind kind, long timestampMicros) {
    Duration timeout = table.getClient().getConfig().requestTimeout();
    return OffsetQuery.run(table, buckets, kind, timestampMicros, timeout)
        .thenApply(
            answers -> {
              for (int bucket : buckets) {
                BucketOffsets answer = answers.get(bucket);
                if (answer == null) {
                  throw newNoLeaderException(table, bucket, timeout.toMillis());
                }
                if (answer.outcome() == Outcome.IN_FUTURE) {
                  throw new LodestarException(
                      ErrorCode.INVALID_ARGUMENT,
                      "time "
                          + Timestamps.toInstant(timestampMicros)
                          + " is in the future by the cluster's clocks");
                }
                if (answer.outcome() == Outcome.UNVERIFIED) {
                  throw new LodestarException(
                      ErrorCode.UNAVAILABLE,
                      String.format(
                          "time %s cannot be resolved: for %d ms, node %d could not verify the timestamps of bucket %d against a majority of clocks",
                          Timestamps.toInstant(timestampMicros),
                          timeout.toMillis(),
                          answer.leaderId(),
                          bucket));
                }
              }
              return answers;
            });
  }

  static LodestarException newNoLeaderException(TableContext table, int bucket, long millis) {
    return new LodestarException(
        ErrorCode.UNAVAILABLE,
        String.format(
                "bucket %d of table '%s' had no reachable leader for %d ms",
                bucket, table.getInfo().name(), millis)
            + table.getClient().describeConnectionFailure(millis));
  }

  private CompletableFuture<TablePosition> searchHistory(
      Map<Integer, BucketOffsets> answers, long timestampMicros) {
    Map<Integer, Long> hotStartOffsets =
        mapAnswers(
            Maps.filterValues(answers, answer -> answer.outcome() == Outcome.IN_HISTORY),
            BucketOffsets::hotStartOffset);
    return ColdTimeResolver.findOffsets(table, hotStartOffsets, timestampMicros)
        .thenApply(
            cold ->
                toPosition(answers, answer -> cold.getOrDefault(answer.bucket(), answer.offset())));
  }

  TablePosition toPosition(
      Map<Integer, BucketOffsets> answers, Function<BucketOffsets, Long> getOffset) {
    return TablePosition.of(
            table.getInfo().uuid(),
            mapAnswers(answers, getOffset),
            mapAnswers(answers, BucketOffsets::epoch))
        // An offset other than the leader's comes from history.
        .withTerms(
            mapAnswers(
                answers,
                answer ->
                    getOffset.apply(answer) == answer.offset()
                        ? answer.term()
                        : TermLog.PUBLISHED));
  }

  private static BucketStatus toStatus(BucketOffsets answer) {
    return new BucketStatus(
        answer.bucket(),
        answer.leaderId(),
        answer.hotStartOffset(),
        answer.tieredOffset(),
        answer.offset(),
        answer.epoch(),
        answer.lastReplacingEpoch(),
        answer.term());
  }

  private static <T> Map<Integer, T> mapAnswers(
      Map<Integer, BucketOffsets> answers, Function<BucketOffsets, T> function) {
    Map<Integer, T> result = new TreeMap<>();
    answers.forEach((bucket, answer) -> result.put(bucket, function.apply(answer)));
    return result;
  }
}
