package io.lodestar.client.internal.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.stream.StreamRpcs.BucketOffsets;
import io.lodestar.core.stream.StreamRpcs.OffsetKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Carries positions into newer epochs. An offset stays valid unless a later epoch starts below it.
 * An offset without an epoch belongs to the current one. For the client library's own use.
 */
public final class PositionVerifier {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

  private PositionVerifier() {}

  /**
   * Returns {@code position} in the epochs of a commit of cold history, where those are newer.
   *
   * @throws LodestarException if it is invalid there
   */
  public static TablePosition verifyInHistory(
      TableInfo table, TablePosition position, EpochHistory history) {
    Map<Integer, Integer> epochs = new TreeMap<>(position.bindToTable(table).getEpochs());
    int firstEpoch = EpochHistory.getFirstEpoch(table);
    position.forEach(
        (bucket, offset) -> {
          Integer epoch = epochs.get(bucket);
          if (epoch != null) {
            checkOffset(bucket, offset, history.getCommonEndOffset(bucket, epoch));
          }
          epochs.merge(bucket, Math.max(firstEpoch, history.getLastEpoch(bucket)), Math::max);
        });
    return TablePosition.of(table.uuid(), position, epochs);
  }

  /**
   * Binds {@code position} to the table, and gives the offsets without an epoch their leader's, if
   * it answers.
   */
  public static CompletableFuture<TablePosition> fillEpochs(
      TableContext table, TablePosition position) {
    List<Integer> buckets = new ArrayList<>(position.keySet());
    buckets.removeIf(position.getEpochs()::containsKey);
    // The call that takes the position refuses its invalid buckets.
    buckets.removeIf(bucket -> bucket < 0 || bucket >= table.getInfo().bucketCount());
    return verifyWithLeaders(table, position.bindToTable(table.getInfo()), buckets);
  }

  /**
   * Like {@link #fillEpochs}, but fails for an offset beyond its bucket's end, at which a reader
   * would skip changes. A positive offset without an epoch needs its leader's answer. One with an
   * epoch comes from a stream or scan unless it was edited, so an outage does not refuse it.
   */
  public static CompletableFuture<TablePosition> verifyCommit(
      TableContext table, TablePosition offsets) {
    TablePosition position = offsets.bindToTable(table.getInfo());
    List<Integer> buckets = new ArrayList<>(position.keySet());
    // The controller refuses the invalid buckets.
    buckets.removeIf(bucket -> bucket < 0 || bucket >= table.getInfo().bucketCount());
    List<Integer> requiredBuckets =
        buckets.stream()
            .filter(
                bucket ->
                    !position.getEpochs().containsKey(bucket)
                        && requireNonNull(position.get(bucket)) > 0)
            .toList();
    Duration timeout =
        requiredBuckets.isEmpty() ? LEADER_TIMEOUT : table.getClient().getConfig().requestTimeout();
    return OffsetQuery.run(table, buckets, OffsetKind.END, 0, timeout)
        .thenApply(
            answers -> {
              Map<Integer, Integer> epochs = new TreeMap<>(position.getEpochs());
              answers.forEach(
                  (bucket, answer) -> {
                    checkNotBeyondEnd(position, answer);
                    epochs.putIfAbsent(bucket, answer.epoch());
                  });
              for (int bucket : requiredBuckets) {
                if (!answers.containsKey(bucket)) {
                  throw OffsetFinder.newNoLeaderException(table, bucket, timeout.toMillis());
                }
              }
              return TablePosition.of(position.getTableUuid(), position, epochs)
                  .withGeneration(position.getGeneration());
            });
  }

  /**
   * Returns {@code position} with {@code buckets} in their leaders' epochs, or fails if it is
   * invalid there. A bucket is unchanged if its leader does not answer, or history lags behind it.
   */
  public static CompletableFuture<TablePosition> verifyWithLeaders(
      TableContext table, TablePosition position, List<Integer> buckets) {
    if (buckets.isEmpty()) {
      return CompletableFuture.completedFuture(position);
    }
    return OffsetQuery.run(table, buckets, OffsetKind.END, 0, LEADER_TIMEOUT)
        .thenCompose(answers -> verifyAnswers(table, position, answers.values()));
  }

  /** Like {@link #verifyWithLeaders} for all buckets, but also fails beyond a bucket's end. */
  public static CompletableFuture<Void> verifyStart(TableContext table, TablePosition position) {
    if (position.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return OffsetQuery.run(table, List.copyOf(position.keySet()), OffsetKind.END, 0, LEADER_TIMEOUT)
        .thenCompose(
            answers ->
                verifyAnswers(table, position, answers.values())
                    .thenAccept(
                        verified ->
                            answers.values().forEach(end -> checkNotBeyondEnd(verified, end))));
  }

  /** A stream verifies an offset of another epoch when it resumes. */
  private static void checkNotBeyondEnd(TablePosition position, BucketOffsets end) {
    long offset = requireNonNull(position.get(end.bucket()));
    if (position.getEpochs().getOrDefault(end.bucket(), end.epoch()) == end.epoch()
        && offset > end.offset()) {
      throw StreamPlan.newBeyondEndException(end.bucket(), offset, end.offset());
    }
  }

  private static CompletableFuture<TablePosition> verifyAnswers(
      TableContext table, TablePosition position, Collection<BucketOffsets> answers) {
    TableInfo info = table.getInfo();
    Map<Integer, Integer> epochs = new TreeMap<>(position.getEpochs());
    List<Integer> undecidedBuckets = new ArrayList<>();
    for (BucketOffsets answer : answers) {
      int bucket = answer.bucket();
      int epoch = epochs.getOrDefault(bucket, answer.epoch());
      if (epoch > answer.epoch()) {
        throw new LodestarException(
            ErrorCode.FAILED_PRECONDITION,
            String.format(
                "the position is from epoch %d of bucket %d, which is only in epoch %d",
                epoch, bucket, answer.epoch()));
      }
      if (epoch < answer.epoch()) {
        checkOffset(bucket, requireNonNull(position.get(bucket)), answer.epochStartOffset());
      }
      // A leader knows the start of only its current epoch.
      if (epoch + 1 < answer.epoch()) {
        undecidedBuckets.add(bucket);
      } else {
        epochs.put(bucket, answer.epoch());
      }
    }
    TablePosition result =
        TablePosition.of(info.uuid(), position, epochs).withGeneration(position.getGeneration());
    if (undecidedBuckets.isEmpty()) {
      return CompletableFuture.completedFuture(result);
    }
    TablePosition undecided = result.selectBuckets(undecidedBuckets);
    return table
        .getClient()
        .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(info))
        .thenApply(history -> result.merge(verifyInHistory(info, undecided, history.epochs())));
  }

  private static void checkOffset(int bucket, long offset, long epochStartOffset) {
    if (offset > epochStartOffset) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "bucket %d was recovered after the loss of replicas, and its changes from offset %d on"
                  + " may differ from those already read; the position is at offset %d",
              bucket, epochStartOffset, offset));
    }
  }
}
