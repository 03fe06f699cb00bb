package io.lodestar.bench.check;

import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.DigestBatch;
import io.lodestar.bench.store.Digests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Checks what one reader thread receives: offsets must be contiguous, and each window of changes
 * must have the same digest as for every other reader of the projection.
 *
 * <p>A live reader starts at the end of the preload, usually within a window. The rest of that
 * window has a digest of its own, which the verifier computes too.
 */
public final class ReaderChecker {
  private final TableChecker checker;
  private final String readerName;
  private final int[] columns;
  private final List<ProjectionDigest> digests = new ArrayList<>();
  private final ChangeHashes hashes;
  private final long windowMask;

  /** The next offset of each bucket. Other threads read it to follow the reader's progress. */
  private final AtomicLongArray positions;

  /** The end of the preload in each bucket. Assigning it publishes the {@code preloadSums}. */
  private volatile long @Nullable [] preloadEndOffsets;

  private boolean skipsPreload;

  /** {@code preloadSums} are the {@code windowSums} at the end of the preload. */
  private record ProjectionDigest(
      String name, int[] columns, long[] windowSums, long[] preloadSums) {}

  /** Creates the checker of a reader of {@code projection}, which is null for all columns. */
  public ReaderChecker(TableChecker checker, String readerName, @Nullable String projection) {
    this.checker = checker;
    this.readerName = readerName;
    columns = checker.table.getProjection(projection);
    hashes = new ChangeHashes(checker.table.getAllColumns().length);
    windowMask = checker.getWindowSize() - 1L;
    positions = new AtomicLongArray(checker.table.getSpec().buckets());
    addProjection(projection);
  }

  /** Also computes the digests of {@code projection}, whose columns the reader must receive. */
  void addProjection(@Nullable String projection) {
    digests.add(
        new ProjectionDigest(
            projection == null ? "all columns" : "projection " + projection,
            checker.table.getProjection(projection),
            new long[positions.length()],
            new long[positions.length()]));
  }

  public int[] getColumns() {
    return columns;
  }

  public long getPosition(int bucket) {
    return positions.get(bucket);
  }

  /** Moves to the start of the window that holds {@code offset}. */
  public void seekToWindow(int bucket, long offset) {
    digests.forEach(digest -> digest.windowSums()[bucket] = 0);
    positions.set(bucket, offset & ~windowMask);
  }

  /** Moves a new reader of {@code buckets} to the end of the preload. */
  public void skipPreload(int[] buckets, long[] endOffsets) {
    for (int bucket : buckets) {
      positions.set(bucket, endOffsets[bucket]);
    }
    skipsPreload = true;
    preloadEndOffsets = endOffsets;
  }

  /** Call it on a verifier that has not started, or that waits at {@code endOffsets}. */
  public void markPreloadEnd(long[] endOffsets) {
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      savePreloadSums(bucket);
    }
    preloadEndOffsets = endOffsets;
  }

  private void savePreloadSums(int bucket) {
    digests.forEach(digest -> digest.preloadSums()[bucket] = digest.windowSums()[bucket]);
  }

  public void checkChange(Change change) {
    hashChange(change);
    advancePosition(change);
  }

  /** Checks changes that were digested with the reader's own projection. */
  public void checkBatch(DigestBatch batch) {
    long[] windowSums = digests.getFirst().windowSums();
    int index = 0;
    for (int run = 0; run < batch.getRunCount(); run++) {
      int bucket = batch.getRunBucket(run);
      long offset = batch.getRunStartOffset(run);
      checkContiguous(bucket, offset);
      long endOffset = offset + batch.getRunLength(run);
      while (offset < endOffset) {
        long sum = 0;
        for (long limit = Math.min(endOffset, (offset | windowMask) + 1);
            offset < limit;
            offset++) {
          sum += Digests.bindToOffset(batch.getDigest(index++), offset);
        }
        windowSums[bucket] += sum;
        if ((offset & windowMask) == 0) {
          completeWindow(bucket, offset - 1);
        }
      }
      positions.setRelease(bucket, endOffset);
    }
  }

  private void checkContiguous(int bucket, long offset) {
    if (offset != positions.getPlain(bucket)) {
      checker.addViolation(
          Promise.P3,
          "%s received offset %d:%d, expected %d"
              .formatted(readerName, bucket, offset, positions.getPlain(bucket)));
    }
  }

  ChangeHashes hashChange(Change change) {
    hashes.hashChange(change, columns);
    return hashes;
  }

  void advancePosition(Change change) {
    int bucket = change.getBucket();
    long offset = change.getOffset();
    checkContiguous(bucket, offset);
    for (int i = 0; i < digests.size(); i++) {
      ProjectionDigest digest = digests.get(i);
      digest.windowSums()[bucket] += hashes.digestChange(change, digest.columns());
    }
    if ((offset & windowMask) == windowMask) {
      completeWindow(bucket, offset);
    }
    long[] endOffsets = preloadEndOffsets;
    if (endOffsets != null && offset + 1 == endOffsets[bucket]) {
      savePreloadSums(bucket);
    }
    positions.setRelease(bucket, offset + 1);
  }

  /** Compares the last, partial window of each bucket that was read up to its final end offset. */
  public void completeFinalWindows(long[] endOffsets) {
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      if (positions.get(bucket) == endOffsets[bucket] && (endOffsets[bucket] & windowMask) != 0) {
        completeWindow(bucket, endOffsets[bucket]);
      }
    }
  }

  private void completeWindow(int bucket, long offset) {
    int window = checker.getWindow(offset);
    long[] endOffsets = preloadEndOffsets;
    boolean endsPreload =
        endOffsets != null
            && (endOffsets[bucket] & windowMask) != 0
            && checker.getWindow(endOffsets[bucket]) == window;
    for (ProjectionDigest digest : digests) {
      long sum = digest.windowSums()[bucket];
      digest.windowSums()[bucket] = 0;
      if (endsPreload) {
        String name = digest.name() + " after the preload";
        long laterSum = sum - digest.preloadSums()[bucket];
        checker.compareWindow(name, bucket, window, laterSum | 1, readerName);
      }
      if (!(endsPreload && skipsPreload)) {
        checker.compareWindow(digest.name(), bucket, window, sum | 1, readerName);
      }
    }
  }
}
