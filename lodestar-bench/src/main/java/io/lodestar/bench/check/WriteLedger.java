package io.lodestar.bench.check;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.Digests;
import io.lodestar.bench.store.StoreTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that the stream consists of exactly the acknowledged writes, each at its acknowledged
 * offset, plus at most one change for each write whose outcome is unknown.
 *
 * <p>Clients and stream add the same term per write to the window of its offset. Sums merge across
 * processes. A window whose sums differ is read again, to look for the unknown writes in it.
 */
public final class WriteLedger {
  private static final int COUNT_BITS = 22;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;
  private static final int MAX_SEARCH_STEPS = 1 << 22;

  private record Window(int bucket, int index, long surplus) {}

  private record Candidate(long writeDigest, long term, boolean hasWriteId) {}

  private final TableChecker checker;
  private final StoreTable store;
  private final Duration readTimeout;
  private final Long2IntOpenHashMap unknownWriteCounts = new Long2IntOpenHashMap();
  private int remainingSearchSteps;
  private boolean hasLostProcess;

  public WriteLedger(TableChecker checker, StoreTable store, Duration readTimeout) {
    this.checker = checker;
    this.store = store;
    this.readTimeout = readTimeout;
  }

  /** Returns a term whose low bits count the write, and whose high bits identify it. */
  static long createTerm(long writeDigest, long offset) {
    return Digests.bindToOffset(writeDigest, offset) << COUNT_BITS | 1;
  }

  /**
   * Compares all processes' acknowledgments with the stream that the verifiers read. {@code
   * lostStates} are earlier states of lost processes: the windows that those wrote or verified
   * later count as unchecked.
   */
  public void reconcileWrites(
      List<CheckState> finalStates, List<CheckState> lostStates, long[] endOffsets)
      throws InterruptedException {
    List<CheckState> states = Stream.concat(finalStates.stream(), lostStates.stream()).toList();
    hasLostProcess = !lostStates.isEmpty();
    for (CheckState state : states) {
      Arrays.stream(state.unknownWrites()).forEach(digest -> unknownWriteCounts.addTo(digest, 1));
    }
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      long[] surplus = findStreamedSums(states, bucket).clone();
      boolean isVerifierLost = hasLostProcess && findStreamedSums(finalStates, bucket).length == 0;
      int completeCount = isVerifierLost ? surplus.length - 1 : Integer.MAX_VALUE;
      for (CheckState state : states) {
        long[] acknowledged = state.acknowledged()[bucket];
        surplus = Arrays.copyOf(surplus, Math.max(surplus.length, acknowledged.length));
        for (int index = 0; index < acknowledged.length; index++) {
          surplus[index] -= acknowledged[index];
        }
      }
      for (int index = 0; index < surplus.length; index++) {
        if (index >= completeCount) {
          checker.addUncheckedResult();
        } else if (surplus[index] != 0) {
          explainSurplus(new Window(bucket, index, surplus[index]), endOffsets[bucket]);
        }
      }
    }
  }

  private static long[] findStreamedSums(List<CheckState> states, int bucket) {
    return states.stream()
        .map(state -> state.streamed()[bucket])
        .filter(sums -> sums.length > 0)
        .findFirst()
        .orElse(new long[0]);
  }

  private void explainSurplus(Window window, long endOffset) throws InterruptedException {
    long surplusCount = window.surplus() << -COUNT_BITS >> -COUNT_BITS;
    String range = checker.describeWindow(window.bucket(), window.index());
    if (surplusCount <= 0) {
      checker.addViolation(
          Promise.P1,
          "the changes in %s are not the acknowledged writes; the stream has %d fewer"
              .formatted(range, -surplusCount));
      return;
    }
    List<Candidate> candidates;
    try {
      candidates = unknownWriteCounts.isEmpty() ? List.of() : readCandidates(window, endOffset);
    } catch (RuntimeException e) {
      if (!hasExpired(window)) {
        throw e;
      }
      checker.addUncheckedResult();
      return;
    }
    remainingSearchSteps = MAX_SEARCH_STEPS;
    if (selectCandidates(candidates, window.surplus())) {
      return;
    }
    if (remainingSearchSteps < 0 || hasLostProcess) {
      checker.addUncheckedResult();
    } else {
      checker.addViolation(
          Promise.P5,
          "%s hold %d more changes than acknowledged writes, which no unknown outcomes explain"
              .formatted(range, surplusCount));
    }
  }

  private boolean hasExpired(Window window) {
    return store.getBucketOffsets().get(window.bucket()).earliestOffset() > getStartOffset(window);
  }

  private long getStartOffset(Window window) {
    return (long) window.index() << checker.windowBits;
  }

  /**
   * Returns the window's changes that match an unknown write. A match by write id is certain and
   * comes first; a delete or an increment has none, and may instead be an acknowledged one.
   */
  private List<Candidate> readCandidates(Window window, long bucketEndOffset)
      throws InterruptedException {
    TableModel table = checker.table;
    long startOffset = getStartOffset(window);
    long endOffset = Math.min(bucketEndOffset, startOffset + checker.getWindowSize());
    int[] keyColumns = IntStream.range(0, table.getDefinition().keyColumnCount()).toArray();
    Deque<Candidate> candidates = new ArrayDeque<>();
    AtomicLong position = new AtomicLong(startOffset);
    long deadlineNanos = System.nanoTime() + readTimeout.toNanos();
    Consumer<Change> collector =
        change -> {
          position.set(change.getOffset() + 1);
          boolean deleted = change.getType() == Change.Type.DELETE;
          int[] writtenColumns =
              deleted ? keyColumns : StreamVerifier.getWriteKind(table, change).writtenColumns();
          long digest = Digests.digestColumns(change.getRow(), writtenColumns);
          if (change.getOffset() < endOffset && unknownWriteCounts.get(digest) > 0) {
            boolean hasWriteId = Ints.contains(writtenColumns, table.getWriteIdColumn());
            var candidate =
                new Candidate(digest, createTerm(digest, change.getOffset()), hasWriteId);
            if (hasWriteId) {
              candidates.addFirst(candidate);
            } else {
              candidates.addLast(candidate);
            }
          }
        };
    try (ChangeStream stream =
        store.openStream(Map.of(window.bucket(), startOffset), table.getAllColumns())) {
      while (position.get() < endOffset) {
        checkState(
            System.nanoTime() < deadlineNanos,
            "reading %s again timed out",
            checker.describeWindow(window.bucket(), window.index()));
        stream.pollChanges(Duration.ofMillis(100), collector);
      }
    }
    return List.copyOf(candidates);
  }

  /**
   * Searches for candidates whose terms add up to {@code surplus}, and consumes their unknown
   * writes. At {@code MAX_SEARCH_STEPS} it consumes only those that match by write id, because the
   * others may belong to a later window.
   */
  private boolean selectCandidates(List<Candidate> candidates, long surplus) {
    // Iterative backtracking: a window can hold more candidates than the call stack.
    IntArrayList selected = new IntArrayList();
    long remainder = surplus;
    int index = 0;
    while (remainder != 0 && remainingSearchSteps-- > 0) {
      long missingCount = remainder & COUNT_MASK;
      if (missingCount > 0 && missingCount <= candidates.size() - index) {
        Candidate candidate = candidates.get(index);
        if (unknownWriteCounts.get(candidate.writeDigest()) > 0) {
          unknownWriteCounts.addTo(candidate.writeDigest(), -1);
          remainder -= candidate.term();
          selected.add(index);
        }
      } else if (selected.isEmpty()) {
        return false;
      } else {
        index = selected.popInt();
        unknownWriteCounts.addTo(candidates.get(index).writeDigest(), 1);
        remainder += candidates.get(index).term();
      }
      index++;
    }
    if (remainder != 0) {
      selected
          .intStream()
          .mapToObj(candidates::get)
          .filter(candidate -> !candidate.hasWriteId())
          .forEach(candidate -> unknownWriteCounts.addTo(candidate.writeDigest(), 1));
    }
    return remainder == 0;
  }
}
