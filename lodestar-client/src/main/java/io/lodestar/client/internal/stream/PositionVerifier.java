package io.lodestar.client.internal.stream;

import com.google.common.collect.Maps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.stream.StreamRpcs.BucketOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Carries positions into newer epochs. An offset is valid if its bucket has the same term before
 * it. Without a term to compare, it is valid unless a later epoch starts below it or has replaced
 * the log. An offset without an epoch belongs to the current one. For the client library's own use.
 */
public final class PositionVerifier {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

  private PositionVerifier() {}

  /**
   * Binds the start of a stream, or a commit, to {@code table}. Bare offsets may have been saved at
   * any time, so they count as those of the first table with this name, in its first epoch.
   */
  public static TablePosition bindStart(TableInfo table, TablePosition position) {
    if (position.getTableUuid() != null) {
      return position.bindToTable(table);
    }
    Map<Integer, Long> offsets = Maps.filterValues(position.getOffsets(), offset -> offset > 0);
    if (!offsets.isEmpty() && (table.reusesName() || EpochHistory.getFirstEpoch(table) > 0)) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "table '%s' was re-created or restored, so bare offsets may be those of an earlier"
                  + " table; use a saved position, or add ',table:%s' (in Java, bindToTable) if they"
                  + " are this table's",
              table.name(), table.uuid()));
    }
    Map<Integer, Integer> epochs = new TreeMap<>(position.getEpochs());
    offsets.keySet().forEach(bucket -> epochs.putIfAbsent(bucket, 0));
    return position.withEpochs(epochs).bindToTable(table);
  }

  /** Returns {@code position}, whose offsets are in history, with the terms that say so. */
  public static TablePosition markPublished(TablePosition position) {
    return position.withTerms(
        Maps.toMap(
            position.getBuckets(),
            bucket -> position.getTerms().getOrDefault(bucket, TermLog.PUBLISHED)));
  }

  /**
   * Returns {@code position} in the epochs of a commit of cold history, where those are newer. It
   * compares no terms, so the changes below {@code position} must be known to be history's.
   *
   * @throws LodestarException if it is invalid there
   */
  static TablePosition verifyInHistory(
      TableInfo table, TablePosition position, EpochHistory history) {
    TablePosition bound = position.bindToTable(table);
    Map<Integer, Integer> epochs = new TreeMap<>(bound.getEpochs());
    int firstEpoch = EpochHistory.getFirstEpoch(table);
    for (int bucket : bound.getBuckets()) {
      Integer epoch = epochs.get(bucket);
      if (epoch != null) {
        checkOffset(bucket, bound.getOffset(bucket), history.getCommonEndOffset(bucket, epoch));
      }
      epochs.merge(bucket, Math.max(firstEpoch, history.getLastEpoch(bucket)), Math::max);
    }
    return bound.withEpochs(epochs);
  }

  /**
   * Returns the end of a scan in the epochs of {@code history}. It waits for the leaders of the
   * buckets that have started an epoch since, because only they know the terms.
   */
  public static TablePosition verifyScanEnd(
      TableContext table, TablePosition position, EpochHistory history) {
    List<Integer> outdatedBuckets = new ArrayList<>();
    position
        .getEpochs()
        .forEach(
            (bucket, epoch) -> {
              if (epoch < history.getLastEpoch(bucket) && needsTerm(position, bucket)) {
                outdatedBuckets.add(bucket);
              }
            });
    TablePosition verified = position;
    if (!outdatedBuckets.isEmpty()) {
      TablePosition outdated = position.selectBuckets(outdatedBuckets);
      verified =
          table
              .getClient()
              .await(
                  () ->
                      queryLeaders(table, outdated, outdatedBuckets)
                          .thenCompose(
                              answers -> verifyAnswers(table, position, answers.values())));
    }
    return verifyInHistory(table.getInfo(), verified, history);
  }

  /**
   * Throws if another term wrote the last change of {@code position}, whose offsets are in history.
   * A term that precedes {@code historyTerms} is compared with its leader's. If that has forgotten
   * it too, or does not answer, nothing shows that history has the position's changes.
   */
  public static void verifyTieredTerms(
      TableContext table, TablePosition position, Map<Integer, TermLog> historyTerms) {
    List<Integer> undecidedBuckets = new ArrayList<>();
    position
        .getTerms()
        .forEach(
            (bucket, term) -> {
              long offset = position.getOffset(bucket);
              int historyTerm = historyTerms.getOrDefault(bucket, TermLog.EMPTY).findId(offset);
              checkTerm(bucket, offset, term, historyTerm);
              if (TermLog.isKnown(term) && !TermLog.isKnown(historyTerm)) {
                undecidedBuckets.add(bucket);
              }
            });
    if (undecidedBuckets.isEmpty()) {
      return;
    }
    TablePosition undecided = position.selectBuckets(undecidedBuckets);
    Duration timeout = table.getClient().getConfig().requestTimeout();
    Map<Integer, BucketOffsets> answers =
        table.getClient().await(() -> OffsetQuery.findEndsAndTerms(table, undecided, timeout));
    for (int bucket : undecidedBuckets) {
      BucketOffsets answer = answers.get(bucket);
      long offset = undecided.getOffset(bucket);
      if (answer == null || !TermLog.isKnown(answer.term())) {
        throw new LodestarException(
            answer == null ? ErrorCode.UNAVAILABLE : ErrorCode.FAILED_PRECONDITION,
            String.format(
                "history has forgotten the term of offset %d in bucket %d, and %s, so the position"
                    + " may be from lost or restored disks; to scan history as it is up to those"
                    + " offsets, give them as bare offsets, such as %d:%d",
                offset - 1,
                bucket,
                answer == null ? "its leader does not answer" : "so has its leader",
                bucket,
                offset));
      }
      checkTerm(
          bucket,
          offset,
          undecided.getTerms().getOrDefault(bucket, TermLog.UNKNOWN),
          answer.term());
    }
  }

  /**
   * Binds {@code start} to the table, and gives the offsets without an epoch their leader's, if it
   * answers.
   */
  public static CompletableFuture<TablePosition> fillEpochs(
      TableContext table, TablePosition start) {
    TablePosition position = bindStart(table.getInfo(), start);
    List<Integer> buckets = listValidBuckets(table, position);
    buckets.removeIf(position.getEpochs()::containsKey);
    return verifyWithLeaders(table, position, buckets);
  }

  /**
   * Like {@link #fillEpochs}, but fails for an offset beyond its bucket's end, at which a reader
   * would skip changes. A positive offset without an epoch needs its leader's answer. One with an
   * epoch comes from a stream or scan unless it was edited, so an outage does not refuse it.
   */
  public static CompletableFuture<TablePosition> verifyCommit(
      TableContext table, TablePosition offsets) {
    TablePosition position = bindStart(table.getInfo(), offsets);
    List<Integer> buckets = listValidBuckets(table, position);
    List<Integer> requiredBuckets =
        buckets.stream()
            .filter(
                bucket ->
                    !offsets.getEpochs().containsKey(bucket) && position.getOffset(bucket) > 0)
            .toList();
    return queryLeaders(table, position.selectBuckets(buckets), requiredBuckets)
        .thenApply(
            answers -> {
              Map<Integer, Integer> epochs = new TreeMap<>(position.getEpochs());
              Map<Integer, Integer> terms = new TreeMap<>(position.getTerms());
              answers.forEach(
                  (bucket, answer) -> {
                    checkEpochExists(epochs.getOrDefault(bucket, answer.epoch()), answer);
                    checkNotBeyondEnd(position, answer);
                    if (epochs.computeIfAbsent(bucket, unused -> answer.epoch())
                        == answer.epoch()) {
                      terms.putIfAbsent(bucket, answer.term());
                    }
                  });
              return position.withEpochs(epochs).withTerms(terms);
            });
  }

  /**
   * Returns {@code position} with {@code buckets} in their leaders' epochs, or fails if it is
   * invalid there. A bucket is unchanged if its leader does not answer, or history lags behind it.
   */
  public static CompletableFuture<TablePosition> verifyWithLeaders(
      TableContext table, TablePosition position, List<Integer> buckets) {
    return queryLeaders(table, position.selectBuckets(buckets), List.of())
        .thenCompose(answers -> verifyAnswers(table, position, answers.values()));
  }

  /** Like {@link #verifyWithLeaders} for all buckets, but also fails beyond a bucket's end. */
  public static CompletableFuture<Void> verifyStart(TableContext table, TablePosition position) {
    return queryLeaders(table, position, List.of())
        .thenCompose(
            answers ->
                verifyAnswers(table, position, answers.values())
                    .thenAccept(
                        verified ->
                            answers.values().forEach(end -> checkNotBeyondEnd(verified, end))));
  }

  /** Throws if a position and its bucket both know the term before {@code offset}, and differ. */
  static void checkTerm(int bucket, long offset, int positionTerm, int bucketTerm) {
    if (TermLog.isKnown(positionTerm)
        && TermLog.isKnown(bucketTerm)
        && positionTerm != bucketTerm) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "bucket %d has another change at offset %d than the position names, so its earlier"
                  + " changes too may differ from those already read; the position is from lost or"
                  + " restored disks",
              bucket, offset - 1));
    }
  }

  /** The call that takes the position refuses the other buckets. */
  private static List<Integer> listValidBuckets(TableContext table, TablePosition position) {
    return new ArrayList<>(position.getOffsets().subMap(0, table.getInfo().bucketCount()).keySet());
  }

  /** Fails unless the leaders of {@code requiredBuckets} answer. */
  private static CompletableFuture<SortedMap<Integer, BucketOffsets>> queryLeaders(
      TableContext table, TablePosition position, List<Integer> requiredBuckets) {
    if (position.isEmpty()) {
      return CompletableFuture.completedFuture(new TreeMap<>());
    }
    Duration timeout =
        requiredBuckets.isEmpty() ? LEADER_TIMEOUT : table.getClient().getConfig().requestTimeout();
    return OffsetQuery.findEndsAndTerms(table, position, timeout)
        .thenApply(
            answers -> {
              for (int bucket : requiredBuckets) {
                if (!answers.containsKey(bucket)) {
                  throw OffsetFinder.newNoLeaderException(table, bucket, timeout.toMillis());
                }
              }
              return answers;
            });
  }

  /** A stream verifies an offset of an earlier epoch when it resumes. */
  private static void checkNotBeyondEnd(TablePosition position, BucketOffsets end) {
    long offset = position.getOffset(end.bucket());
    if (position.getEpochs().getOrDefault(end.bucket(), end.epoch()) == end.epoch()
        && offset > end.offset()) {
      throw StreamPlan.newBeyondEndException(end.bucket(), offset, end.offset());
    }
  }

  private static CompletableFuture<TablePosition> verifyAnswers(
      TableContext table, TablePosition position, Collection<BucketOffsets> answers) {
    TableInfo info = table.getInfo();
    Map<Integer, Integer> epochs = new TreeMap<>(position.getEpochs());
    Map<Integer, Integer> terms = new TreeMap<>(position.getTerms());
    List<Integer> undecidedBuckets = new ArrayList<>();
    for (BucketOffsets answer : answers) {
      int bucket = answer.bucket();
      int epoch = epochs.getOrDefault(bucket, answer.epoch());
      checkAnswer(position, epoch, answer);
      // A leader knows the start of only its current epoch.
      if (epoch + 1 < answer.epoch() && !hasSameTerm(position, answer)) {
        undecidedBuckets.add(bucket);
      } else {
        epochs.put(bucket, answer.epoch());
        terms.putIfAbsent(bucket, answer.term());
      }
    }
    TablePosition result = position.withEpochs(epochs).withTerms(terms).bindToTable(info);
    if (undecidedBuckets.isEmpty()) {
      return CompletableFuture.completedFuture(result);
    }
    TablePosition undecided = result.selectBuckets(undecidedBuckets);
    return table
        .getClient()
        .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(info))
        .thenApply(history -> result.merge(verifyInHistory(info, undecided, history.epochs())));
  }

  private static void checkEpochExists(int epoch, BucketOffsets answer) {
    if (epoch > answer.epoch()) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "the position is from epoch %d of bucket %d, which is only in epoch %d",
              epoch, answer.bucket(), answer.epoch()));
    }
  }

  private static void checkAnswer(TablePosition position, int epoch, BucketOffsets answer) {
    int bucket = answer.bucket();
    long offset = position.getOffset(bucket);
    checkEpochExists(epoch, answer);
    if (hasSameTerm(position, answer)) {
      return;
    }
    if (epoch < answer.epoch()) {
      checkOffset(bucket, offset, answer.epochStartOffset());
    }
    int term = position.getTerms().getOrDefault(bucket, TermLog.UNKNOWN);
    checkTerm(bucket, offset, term, answer.term());
    if (epoch < answer.lastReplacingEpoch() && needsTerm(position, bucket)) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "bucket %d was recovered from history, and its changes below offset %d may differ"
                  + " from those already read: %s",
              bucket,
              offset,
              TermLog.isKnown(term)
                  ? "it no longer knows the term of the position's last change"
                  : "the position is bare, edited or from an earlier release, so it names no term"));
    }
  }

  /** If so, the leader's log has every change below the position, whatever its epochs have lost. */
  private static boolean hasSameTerm(TablePosition position, BucketOffsets answer) {
    return TermLog.isKnown(answer.term())
        && position.getTerms().getOrDefault(answer.bucket(), TermLog.UNKNOWN) == answer.term();
  }

  private static boolean needsTerm(TablePosition position, int bucket) {
    return position.getOffset(bucket) > 0
        && position.getTerms().getOrDefault(bucket, TermLog.UNKNOWN) != TermLog.PUBLISHED;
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
