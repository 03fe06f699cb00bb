package io.lodestar.bench.check;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.store.Digests;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The checker of one table in one process. Thread-safe.
 *
 * <p>The changelog defines the order of a key's writes. A request notes the greatest offset of its
 * key that the process knew when it began. Linearizability then requires that a write gets a
 * greater offset, and that any other result is true at that offset or a later one.
 */
public final class TableChecker {
  private static final int MAX_PENDING_RESULTS = 1 << 20;
  private static final int MAX_UNKNOWN_WRITES = 1 << 22;
  private static final long MAX_RECENT_VERSIONS = 1 << 24;
  private static final int TARGET_WINDOW_COUNT = 1 << 16;

  /** A result without a version: the key was absent, or its write condition was false. */
  public record UnversionedResult(
      Promise promise, long keyId, long knownOffset, boolean conditionFailed) {}

  final TableModel table;
  final KeyStates keys;
  final RecentVersions recentVersions;
  final Windows streamed;
  final int windowBits;

  private final Violations violations;
  private final @Nullable BucketSlice verifiedBuckets;

  /** Each thread sums its own acknowledgments, so that no cache line moves between cores. */
  private final ThreadLocal<Windows> acknowledged =
      ThreadLocal.withInitial(this::createAcknowledgedWindows);

  private final Queue<Windows> allAcknowledged = new ConcurrentLinkedQueue<>();
  private final Map<String, Windows> projections = new ConcurrentHashMap<>();
  private final LongArrayList unknownWrites = new LongArrayList();
  private final BlockingQueue<UnversionedResult> pendingResults =
      new LinkedBlockingQueue<>(MAX_PENDING_RESULTS);

  /**
   * A process without a verifier passes null for {@code verifiedBuckets}, and needs little memory.
   */
  public TableChecker(
      Workload workload,
      TableModel table,
      @Nullable BucketSlice verifiedBuckets,
      Violations violations) {
    this.verifiedBuckets = verifiedBuckets;
    boolean tracksKeys = verifiedBuckets != null;
    this.table = table;
    this.violations = violations;
    WorkloadTable spec = table.getSpec();
    double keyShare = (double) spec.keys() / workload.getKeyCount();
    keys =
        new KeyStates(
            tracksKeys ? table.getKeyCapacity() : 0,
            (long) Math.ceil(workload.checks().maxTrackedKeys() * keyShare));
    long changeCount = workload.getKeyCount() + workload.estimateWriteCount();
    long slotCount = tracksKeys ? Math.min(MAX_RECENT_VERSIONS, 2 * changeCount) : 0;
    recentVersions =
        new RecentVersions(spec.buckets(), (long) (slotCount * workload.getShare(spec)));
    windowBits =
        Math.clamp(64 - Long.numberOfLeadingZeros(changeCount / TARGET_WINDOW_COUNT), 4, 20);

    streamed = new Windows(spec.buckets());
  }

  /** Returns the number of consecutive offsets whose digests are compared as one sum. */
  public int getWindowSize() {
    return 1 << windowBits;
  }

  /** Returns the offset that a request on the key must not fall behind. Call it before sending. */
  public long getKnownOffset(long keyId) {
    return keys.isTracked(keyId) ? keys.getKnownOffset(keyId) : -1;
  }

  /** Returns the key's last change in the stream, for {@link #checkFoundRow}. Call it first. */
  public long getStreamState(long keyId) {
    return keys.isTracked(keyId) ? keys.getStreamState(keyId) : 0;
  }

  /** Returns the digest that the stream must show for a write of {@code row}. */
  public long digestWrite(Row row, int operationIndex) {
    return Digests.digestColumns(row, table.getWriteKind(operationIndex).writtenColumns());
  }

  public void checkAppliedWrite(
      long keyId, long knownOffset, long writeDigest, int bucket, long offset) {
    acknowledged
        .get()
        .addValue(bucket, getWindow(offset), WriteLedger.createTerm(writeDigest, offset));
    if (offset <= knownOffset) {
      addViolation(
          Promise.P6,
          "a write of key %d got offset %d:%d, although offset %d was known before it was sent"
              .formatted(keyId, bucket, offset, knownOffset));
    } else if (keys.isTracked(keyId) && isVerified(bucket)) {
      keys.raiseKnownOffset(keyId, offset);
    }
  }

  public void recordUnknownWrite(long writeDigest) {
    synchronized (unknownWrites) {
      checkState(
          unknownWrites.size() < MAX_UNKNOWN_WRITES,
          "more than %s writes have an unknown outcome",
          MAX_UNKNOWN_WRITES);
      unknownWrites.add(writeDigest);
    }
  }

  public void checkFoundRow(
      long keyId, long knownOffset, long streamState, int bucket, long version, Row row) {
    long returnedKeyId = table.getKeyCodec().decodeKeyId(row);
    if (returnedKeyId != keyId || version < knownOffset) {
      addViolation(
          Promise.P2,
          "a lookup of key %d returned key %d at version %d:%d; offset %d was known before it"
              .formatted(keyId, returnedKeyId, bucket, version, knownOffset));
      return;
    }
    if (!isVerified(bucket)) {
      return;
    }
    int digest = KeyStates.shortenDigest(Digests.digestColumns(row, table.getAllColumns()));
    if (version == KeyStates.getStateOffset(streamState)) {
      if (digest != KeyStates.getStateDigest(streamState)) {
        reportDifferentRow(keyId, bucket, version);
      }
      return;
    }
    compareVersion(keyId, bucket, version, digest, false);
    if (keys.isTracked(keyId)) {
      keys.raiseKnownOffset(keyId, version);
    }
  }

  /** The keys of other buckets keep their initial state, with which any result is consistent. */
  boolean isVerified(int bucket) {
    return verifiedBuckets != null && verifiedBuckets.contains(bucket);
  }

  public int[] listVerifiedBuckets() {
    return IntStream.range(0, table.getSpec().buckets()).filter(this::isVerified).toArray();
  }

  void compareVersion(long keyId, int bucket, long offset, int shortDigest, boolean fromStream) {
    switch (recentVersions.offerDigest(bucket, offset, shortDigest, fromStream)) {
      case CONSISTENT -> {}
      case DIFFERENT -> reportDifferentRow(keyId, bucket, offset);
      case EXPIRED -> {
        if (keys.isTracked(keyId)) {
          violations.addUncheckedResult();
        }
      }
    }
  }

  private void reportDifferentRow(long keyId, int bucket, long version) {
    addViolation(
        Promise.P2,
        "a lookup and the stream have different rows at version %d:%d (key %d)"
            .formatted(bucket, version, keyId));
  }

  /** Accepts the result if the stream already explains it, and otherwise keeps it pending. */
  public void checkUnversionedResult(UnversionedResult result) {
    if (keys.isTracked(result.keyId()) && !isExplained(result) && !pendingResults.offer(result)) {
      violations.addUncheckedResult();
    }
  }

  public List<UnversionedResult> takePendingResults() {
    List<UnversionedResult> results = new ArrayList<>();
    pendingResults.drainTo(results);
    return results;
  }

  /** Call it when the stream has passed end offsets that were read after taking the results. */
  public void resolvePendingResults(List<UnversionedResult> results) {
    for (UnversionedResult result : results) {
      if (!isExplained(result)) {
        addViolation(
            result.promise(),
            "key %d was reported %s, but the stream has no such state at or after offset %d"
                .formatted(
                    result.keyId(),
                    result.conditionFailed() ? "to fail its condition" : "absent",
                    result.knownOffset()));
      }
    }
  }

  private boolean isExplained(UnversionedResult result) {
    long lastOffset =
        result.conditionFailed()
            ? keys.getLastConditionFalseOffset(result.keyId())
            : keys.getLastAbsentOffset(result.keyId());
    return lastOffset >= result.knownOffset();
  }

  /** Call it when all lookups have ended and the stream has been verified to its end. */
  public void checkReturnedVersionsExist() {
    for (int bucket = 0; bucket < table.getSpec().buckets(); bucket++) {
      long version = recentVersions.findUnconfirmedVersion(bucket);
      if (version >= 0) {
        addViolation(
            Promise.P6,
            "a lookup returned version %d:%d, which is not in the stream"
                .formatted(bucket, version));
      }
    }
  }

  public CheckState exportState() {
    Map<String, long[][]> digests = new TreeMap<>();
    projections.forEach((name, windows) -> digests.put(name, windows.copyValues()));
    var total = new Windows(table.getSpec().buckets());
    allAcknowledged.forEach(total::addAll);
    synchronized (unknownWrites) {
      return new CheckState(
          total.copyValues(), streamed.copyValues(), unknownWrites.toLongArray(), digests);
    }
  }

  /** Compares the readers of different processes, window by window. */
  public void compareReaders(List<CheckState> states) {
    for (CheckState state : states) {
      state.projections().forEach(this::compareProjection);
    }
  }

  private void compareProjection(String projection, long[][] digests) {
    for (int bucket = 0; bucket < digests.length; bucket++) {
      for (int window = 0; window < digests[bucket].length; window++) {
        if (digests[bucket][window] != 0) {
          compareWindow(projection, bucket, window, digests[bucket][window], "another process");
        }
      }
    }
  }

  void compareWindow(String projection, int bucket, int window, long digest, String readerName) {
    Windows windows =
        projections.computeIfAbsent(projection, _ -> new Windows(table.getSpec().buckets()));
    if (!windows.storeOrCompareValue(bucket, window, digest)) {
      addViolation(
          Promise.P3,
          "%s and an earlier reader saw different changes in %s, in %s"
              .formatted(readerName, projection, describeWindow(bucket, window)));
    }
  }

  private Windows createAcknowledgedWindows() {
    var windows = new Windows(table.getSpec().buckets());
    allAcknowledged.add(windows);
    return windows;
  }

  int getWindow(long offset) {
    return Math.toIntExact(offset >> windowBits);
  }

  String describeWindow(int bucket, int window) {
    return "offsets %d:[%d, %d)"
        .formatted(bucket, (long) window << windowBits, (window + 1L) << windowBits);
  }

  public void addViolation(Promise promise, String description) {
    violations.addViolation(promise, "table " + table.getSpec().name() + ": " + description);
  }

  void addUncheckedResult() {
    violations.addUncheckedResult();
  }
}
