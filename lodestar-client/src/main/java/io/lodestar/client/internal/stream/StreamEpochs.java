package io.lodestar.client.internal.stream;

import com.google.common.collect.Maps;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.EpochHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest epochs in which a stream's next offsets and end offsets are known to be valid. Lower
 * offsets are valid there too, so the epochs also apply to the reader's position. Owned by the
 * client's event loop, except where noted.
 */
final class StreamEpochs {
  private final TableContext table;
  private final Map<Integer, Integer> epochs;
  private final Map<Integer, Integer> endEpochs;
  private final TablePosition end;
  private final StreamTerms terms;

  StreamEpochs(TableContext table, StreamPlan plan, StreamTerms terms) {
    this.table = table;
    this.terms = terms;
    end = plan.end();
    epochs = new ConcurrentHashMap<>(plan.start().getEpochs());
    endEpochs = new TreeMap<>(plan.end().getEpochs());
  }

  /** {@code offsets} must not exceed the stream's next offsets. Thread-safe. */
  TablePosition toPosition(Map<Integer, Long> offsets) {
    Map<Integer, Integer> termIds = Maps.newHashMapWithExpectedSize(offsets.size());
    offsets.forEach((bucket, offset) -> termIds.put(bucket, terms.findTerm(bucket, offset)));
    return TablePosition.of(table.getInfo().uuid(), offsets, epochs).withTerms(termIds);
  }

  /** Thread-safe. */
  @Nullable Integer getEpoch(int bucket) {
    return epochs.get(bucket);
  }

  /** Returns whether the stream can take changes of {@code epoch} without a verification. */
  boolean acceptEpoch(int bucket, int epoch) {
    return endEpochs.getOrDefault(bucket, epoch) == epoch
        && epochs.computeIfAbsent(bucket, unused -> epoch) == epoch;
  }

  /** Adopts the epochs of the leaders. {@code states} must not advance until it completes. */
  CompletableFuture<Void> verifyWithLeaders(List<BucketState> states) {
    return verifyWithLeaders(getNextOffsets(states), epochs)
        .thenCompose(unused -> verifyWithLeaders(getEndOffsets(states), endEpochs));
  }

  private CompletableFuture<Void> verifyWithLeaders(
      TablePosition position, Map<Integer, Integer> target) {
    return PositionVerifier.verifyWithLeaders(table, position, position.getBuckets())
        .thenAcceptAsync(result -> target.putAll(result.getEpochs()), table.getClient().getLoop());
  }

  /**
   * Adopts the epochs of a cold-read plan, which can be newer than the leader's that sent it there.
   */
  void verifyInHistory(List<BucketState> states, EpochHistory history) {
    epochs.putAll(
        PositionVerifier.verifyInHistory(table.getInfo(), getNextOffsets(states), history)
            .getEpochs());
    // The ends may lie beyond what that leader has compared with history, so they keep their
    // epochs.
    var unused = PositionVerifier.verifyInHistory(table.getInfo(), getEndOffsets(states), history);
  }

  private TablePosition getNextOffsets(List<BucketState> states) {
    Map<Integer, Long> offsets = new TreeMap<>();
    states.forEach(state -> offsets.put(state.bucket, state.nextOffset));
    return toPosition(offsets);
  }

  /** An end offset without an epoch applies to every epoch. */
  private TablePosition getEndOffsets(List<BucketState> states) {
    Map<Integer, Long> offsets = new TreeMap<>();
    states.forEach(state -> offsets.put(state.bucket, state.endOffset));
    offsets.keySet().retainAll(endEpochs.keySet());
    return TablePosition.of(table.getInfo().uuid(), offsets, endEpochs).withTerms(end.getTerms());
  }
}
