package io.lodestar.history.plan;

import com.google.common.collect.Lists;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds segments by their end frontiers. Alone, a search is binary. On a remote store, {@link
 * #prefetchIndexes} runs many searches together in about two rounds of requests. Thread-safe.
 */
final class SegmentSearch {
  /**
   * Bounds what one prefetch adds to the cache: about 12 MiB of indexes, and as much of frontiers.
   */
  private static final long MAX_PREFETCH_RANGE_COUNT = 1_000_000;

  private static final long MAX_ROUND_BYTES = 4 << 20;

  /** Stands for the first segment in whose frontier {@code key} reaches {@code value}. */
  record Target(ToLongFunction<Frontier> key, long value) {
    static Target ofChange(int bucket, long offset) {
      return new Target(frontier -> frontier.offsets()[bucket], offset + 1);
    }

    /** A frontier holds timestamp 0 until the bucket's first change. */
    static Target ofTime(int bucket, long timestamp) {
      return new Target(frontier -> frontier.timestamps()[bucket], Math.max(timestamp, 1));
    }

    boolean isReachedBy(Frontier frontier) {
      return key.applyAsLong(frontier) >= value;
    }
  }

  /** The segments from {@code first} to {@code last}, inclusive. */
  record Span(Target first, Target last) {}

  /** A target's segment index is in {@code [low, high]}; the segment count stands for none. */
  private record Bounds(int low, int high) {}

  private record KnownFrontier(int index, Frontier frontier) {}

  private final TableStore store;
  private final List<Segment> segments;

  /** Ascending by index. */
  private volatile List<KnownFrontier> knownFrontiers = List.of();

  SegmentSearch(TableStore store, List<Segment> segments) {
    this.store = store;
    this.segments = segments;
  }

  @Nullable Segment findSegment(Target target) {
    int found =
        findSegmentIndex(
            target, index -> target.isReachedBy(store.readFrontier(segments.get(index))));
    return found == segments.size() ? null : segments.get(found);
  }

  /** {@code isReached} tests {@code target} by segment index. The segment count stands for none. */
  int findSegmentIndex(Target target, IntPredicate isReached) {
    Bounds bounds = findBounds(target);
    int low = bounds.low();
    int high = bounds.high();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isReached.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Caches the indexes of the first segments of {@code spans}.
   *
   * @param maxRangeCount the ranges of all buckets, beyond which no further index is needed
   */
  void prefetchIndexes(List<Span> spans, long maxRangeCount) {
    addFrontiers(IntStream.range(0, segments.size()).boxed().toList(), store::findCachedFrontier);
    List<Target> targets =
        spans.stream().flatMap(span -> Stream.of(span.first(), span.last())).toList();
    for (List<Integer> probes = selectProbes(targets);
        !probes.isEmpty();
        probes = selectProbes(targets)) {
      List<Frontier> frontiers =
          store
              .getBlobStore()
              .callAll(
                  probes.stream()
                      .<Supplier<Frontier>>map(
                          index -> () -> store.readFrontier(segments.get(index)))
                      .toList());
      addFrontiers(probes, frontiers);
    }

    BitSet needed = new BitSet();
    for (Span span : spans) {
      int first = findBounds(span.first()).low();
      needed.set(
          first, Math.max(first, Math.min(segments.size(), findBounds(span.last()).low() + 1)));
    }
    List<Supplier<Object>> reads = new ArrayList<>();
    long remainingCount = Math.min(maxRangeCount, MAX_PREFETCH_RANGE_COUNT);
    for (int index = needed.nextSetBit(0);
        index >= 0 && remainingCount > 0 && reads.size() < 4 * getWidth();
        index = needed.nextSetBit(index + 1)) {
      Segment segment = segments.get(index);
      reads.add(() -> store.readIndex(segment));
      remainingCount -= Math.max(segment.rangeCount(), segment.frontierLength() / Long.BYTES);
    }
    store.getBlobStore().callAll(reads);
    addFrontiers(needed.stream().boxed().toList(), store::findCachedFrontier);
  }

  /** Spreads one round of requests evenly over the segments among which some target is open. */
  private List<Integer> selectProbes(List<Target> targets) {
    BitSet open = new BitSet();
    targets.stream().map(this::findBounds).forEach(bounds -> open.set(bounds.low(), bounds.high()));
    int[] candidates = open.stream().toArray();
    if (candidates.length == 0) {
      return List.of();
    }
    int count =
        Math.min(
            candidates.length,
            Math.clamp(MAX_ROUND_BYTES / segments.getLast().frontierLength(), 1, getWidth()));
    return IntStream.range(0, count)
        .mapToObj(probe -> candidates[(int) ((2L * probe + 1) * candidates.length / (2L * count))])
        .toList();
  }

  private Bounds findBounds(Target target) {
    List<KnownFrontier> known = knownFrontiers;
    int position =
        ~Collections.binarySearch(
            Lists.transform(known, entry -> target.isReachedBy(entry.frontier()) ? 1 : -1), 0);
    return new Bounds(
        position == 0 ? 0 : known.get(position - 1).index() + 1,
        position == known.size() ? segments.size() : known.get(position).index());
  }

  private void addFrontiers(List<Integer> indexes, Function<Segment, @Nullable Frontier> finder) {
    addFrontiers(indexes, Lists.transform(indexes, index -> finder.apply(segments.get(index))));
  }

  private synchronized void addFrontiers(
      List<Integer> indexes, List<? extends @Nullable Frontier> frontiers) {
    Map<Integer, KnownFrontier> merged = new TreeMap<>();
    knownFrontiers.forEach(entry -> merged.put(entry.index(), entry));
    for (int position = 0; position < indexes.size(); position++) {
      Frontier frontier = frontiers.get(position);
      if (frontier != null) {
        merged.put(indexes.get(position), new KnownFrontier(indexes.get(position), frontier));
      }
    }
    knownFrontiers = List.copyOf(merged.values());
  }

  private int getWidth() {
    return store.getBlobStore().getMaxConcurrentCalls();
  }
}
