package io.lodestar.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;

/**
 * Runs the real planners, with default settings, against modeled disks and index copies. As in the
 * transfer service, a copy reads from all of its bucket's peers that are not busy, and a node loads
 * two further indexes from history, which it abandons once a peer is idle.
 */
final class CopyModel {
  static final long TERABYTE = 1_000_000_000_000L;

  private static final Duration STEP = Duration.ofSeconds(20);

  /** What a node sends, and separately receives, per second. */
  private static final long NODE_RATE = 500_000_000;

  /** The bytes per second of one load from history. A node without lookups reached 87 MB/s. */
  private static final long HISTORY_RATE = 50_000_000;

  /** A load's rows are flushed and merged, so they take this multiple of the node's rate. */
  private static final int HISTORY_WRITE_AMPLIFICATION = 3;

  private static final int MAX_COPY_COUNT = 4;
  private static final int MAX_RECEIVER_COUNT = 8;
  private static final int MAX_OVERFLOW_LOAD_COUNT = 2;
  private static final int MAX_MOVES_PER_NODE = 8;

  private static final class Copy {
    final long groupId;
    final int targetId;
    long copiedBytes;
    List<Integer> sourceIds = List.of();
    boolean readsHistory;

    Copy(long groupId, int targetId) {
      this.groupId = groupId;
      this.targetId = targetId;
    }
  }

  final PlacementFixture cluster;
  private final Map<Long, Long> sizes = new TreeMap<>();
  private final SetMultimap<Long, Integer> indexedNodes = LinkedHashMultimap.create();
  private final List<Copy> copies = new ArrayList<>();
  private final IntToLongFunction getCapacityBytes;
  private long minFreeBytes = Long.MAX_VALUE;
  private long plannedVersion = -1;
  private int copyCount;

  /** Gives each node 200 replicas of 45 to 55 GB. */
  CopyModel(int nodeCount, int rackCount, IntToLongFunction getCapacityBytes) {
    this.getCapacityBytes = getCapacityBytes;
    cluster = new PlacementFixture(nodeCount, id -> "rack" + id % rackCount);
    cluster.createTable(nodeCount * 200 / 3, 3);
    cluster.runUntilBalanced();
    var random = new SplittableRandom(1);
    cluster
        .getMetadata()
        .forEachBucket(
            (groupId, placement) -> {
              sizes.put(groupId, random.nextLong(45_000_000_000L, 55_000_000_000L));
              indexedNodes.putAll(groupId, placement.replicas());
            });
    growBuckets(1);
  }

  void growBuckets(double factor) {
    sizes.replaceAll((_, sizeBytes) -> (long) ((double) sizeBytes * factor));
    // Leaders report growth only in steps.
    cluster.setLoads((groupId, _) -> new BucketLoad((long) ((double) sizes.get(groupId) / 1.1), 0));
  }

  /** Returns the least free space that any running node has had. */
  long getMinFreeBytes() {
    return minFreeBytes;
  }

  int getCopyCount() {
    return copyCount;
  }

  /** Runs one round of the planners, and returns whether it changed anything. */
  @CanIgnoreReturnValue
  boolean planMoves() {
    Map<Long, PlanningInput.IncompleteGroup> incompleteGroups = new TreeMap<>();
    copies.forEach(
        copy ->
            incompleteGroups.put(
                copy.groupId,
                new PlanningInput.IncompleteGroup(listUnindexedNodes(copy.groupId), List.of())));
    long[] freeBytes = computeFreeBytes();
    plannedVersion = cluster.getMetadata().version();
    var moves = cluster.planMoves(MAX_MOVES_PER_NODE, id -> freeBytes[id], incompleteGroups);
    cluster.editMetadata(editor -> moves.forEach(editor::setReplicas));
    for (long groupId : Sets.intersection(moves.keySet(), sizes.keySet())) {
      copies.removeIf(copy -> copy.groupId == groupId);
      listUnindexedNodes(groupId).forEach(nodeId -> copies.add(new Copy(groupId, nodeId)));
    }
    return !moves.isEmpty();
  }

  /** Returns the time until the last copy is complete. */
  @CanIgnoreReturnValue
  Duration runUntilSettled() {
    return runWhile(() -> !copies.isEmpty() || planMoves());
  }

  /** Returns the time until every bucket of the node has all of its indexes elsewhere. */
  Duration runUntilDrained(int nodeId) {
    return runWhile(() -> indexedNodes.containsValue(nodeId));
  }

  long getFreeBytes(int nodeId) {
    return computeFreeBytes()[nodeId];
  }

  private Duration runWhile(BooleanSupplier condition) {
    Duration elapsed = Duration.ZERO;
    for (; condition.getAsBoolean(); elapsed = elapsed.plus(STEP)) {
      assertThat(elapsed).as("modeled time").isLessThan(Duration.ofDays(2));
      if (elapsed.toSecondsPart() == 0 && plannedVersion != cluster.getMetadata().version()) {
        planMoves();
      }
      advanceCopies();
      long[] freeBytes = computeFreeBytes();
      for (int nodeId = 1; nodeId < freeBytes.length; nodeId++) {
        minFreeBytes =
            cluster.hasFailed(nodeId) ? minFreeBytes : Math.min(minFreeBytes, freeBytes[nodeId]);
      }
      finishCopies();
    }
    return elapsed;
  }

  private void advanceCopies() {
    Multiset<Integer> senders = HashMultiset.create();
    Multiset<Integer> receivers = HashMultiset.create();
    Multiset<Integer> historyReaders = HashMultiset.create();
    for (Copy copy : copies) {
      senders.addAll(copy.sourceIds);
      receivers.add(copy.targetId, copy.sourceIds.isEmpty() ? 0 : 1);
      historyReaders.add(copy.targetId, copy.readsHistory ? 1 : 0);
    }
    for (Copy copy : copies) {
      if (copy.sourceIds.isEmpty()
          && !copy.readsHistory
          && receivers.count(copy.targetId) < MAX_COPY_COUNT) {
        copy.sourceIds =
            indexedNodes.get(copy.groupId).stream()
                .filter(id -> !cluster.hasFailed(id) && senders.count(id) < MAX_RECEIVER_COUNT)
                .toList();
        copy.readsHistory =
            copy.sourceIds.isEmpty()
                && historyReaders.count(copy.targetId) < MAX_OVERFLOW_LOAD_COUNT;
        senders.addAll(copy.sourceIds);
        receivers.add(copy.targetId, copy.sourceIds.isEmpty() ? 0 : 1);
        historyReaders.add(copy.targetId, copy.readsHistory ? 1 : 0);
      }
    }
    for (Copy copy : copies) {
      if (copy.readsHistory
          && indexedNodes.get(copy.groupId).stream()
              .anyMatch(
                  id -> !cluster.hasFailed(id) && senders.count(id) < MAX_RECEIVER_COUNT / 2)) {
        copy.readsHistory = false;
        copy.copiedBytes = 0;
      }
      long sendRate = copy.sourceIds.stream().mapToLong(id -> NODE_RATE / senders.count(id)).sum();
      long receiveRate =
          (NODE_RATE
                  - HISTORY_WRITE_AMPLIFICATION
                      * HISTORY_RATE
                      * historyReaders.count(copy.targetId))
              / Math.max(1, receivers.count(copy.targetId));
      long rate = copy.readsHistory ? HISTORY_RATE : Math.min(sendRate, receiveRate);
      copy.copiedBytes =
          Math.min(sizes.get(copy.groupId), copy.copiedBytes + rate * STEP.toSeconds());
    }
  }

  private void finishCopies() {
    for (Copy copy : List.copyOf(copies)) {
      if (copy.copiedBytes == sizes.get(copy.groupId)) {
        copies.remove(copy);
        copyCount++;
        indexedNodes.put(copy.groupId, copy.targetId);
        if (listUnindexedNodes(copy.groupId).isEmpty()) {
          indexedNodes.replaceValues(copy.groupId, getReplicas(copy.groupId));
          cluster.editMetadata(editor -> editor.markStable(copy.groupId));
        }
      }
    }
  }

  private long[] computeFreeBytes() {
    long[] freeBytes = new long[cluster.getMetadata().nodes().size() + 1];
    Arrays.setAll(freeBytes, getCapacityBytes);
    indexedNodes.forEach((groupId, nodeId) -> freeBytes[nodeId] -= sizes.get(groupId));
    copies.forEach(copy -> freeBytes[copy.targetId] -= copy.copiedBytes);
    return freeBytes;
  }

  private List<Integer> listUnindexedNodes(long groupId) {
    return getReplicas(groupId).stream()
        .filter(nodeId -> !indexedNodes.containsEntry(groupId, nodeId))
        .toList();
  }

  private List<Integer> getReplicas(long groupId) {
    return cluster.getMetadata().findPlacement(groupId).replicas();
  }
}
