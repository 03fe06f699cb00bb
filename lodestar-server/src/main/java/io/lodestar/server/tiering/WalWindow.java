package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.server.bucket.Changelog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the oldest changes that a shard's buffer lacks for one file. All buckets are read together
 * and up to about the same time, so their entries are neighbors in the WAL, which reads them in one
 * sequential pass. Used on the shard's loop. See journal/tiering-buffer.md.
 */
final class WalWindow {
  /** The changes of {@code [startOffset, endOffset)}, which are in the hot log. */
  record Range(Changelog changelog, long startOffset, long endOffset) {
    private long estimateBytes() {
      return Math.max(
          1, changelog.estimateBytesFrom(startOffset) - changelog.estimateBytesFrom(endOffset));
    }
  }

  private static final int MIN_READ_BYTES = 4 << 10;

  /** The search for the window's end may include this much more time than necessary. */
  private static final long TIME_PRECISION_MICROS = 10_000;

  /** A range, and the estimated size of its bucket's changes from its start to the log's end. */
  private record Candidate(Range range, long byteCount, long bytesToLogEnd) {
    /** Returns the memory for the changes up to {@code timestampMicros}, in whole entries. */
    long estimateBytesUntil(long timestampMicros) {
      Changelog changelog = range.changelog();
      long olderBytes = bytesToLogEnd - changelog.estimateBytesAfter(timestampMicros);
      return olderBytes <= 0
          ? 0
          : Math.min(
              byteCount,
              Math.max(olderBytes, Math.max(MIN_READ_BYTES, changelog.getMaxEntryBytes())));
    }
  }

  private final Map<Long, List<ChangeBatch>> batchesByGroupId = new HashMap<>();
  private final CompletableFuture<Map<Long, List<ChangeBatch>>> result = new CompletableFuture<>();

  /**
   * Starts at 1, so that a callback during the call that starts its read does not end the window.
   */
  private int pendingReadCount = 1;

  /** The heap that further batches may take before reads of whole ranges stop. */
  private long availableHeapBytes;

  private WalWindow(long maxBytes) {
    availableHeapBytes = 2 * maxBytes;
  }

  /**
   * Reads about {@code maxBytes} of {@code ranges}. The result has a prefix of some of them by
   * group id, and of at least one unless its log was cut or closed meanwhile.
   */
  static CompletableFuture<Map<Long, List<ChangeBatch>>> readRanges(
      List<Range> ranges, long maxBytes) {
    List<Candidate> candidates =
        ranges.stream()
            .map(
                range ->
                    new Candidate(
                        range,
                        range.estimateBytes(),
                        Math.max(1, range.changelog().estimateBytesFrom(range.startOffset()))))
            .toList();
    long endMicros = findEndTimestamp(candidates, maxBytes);
    var window = new WalWindow(maxBytes);
    long remainingBytes = maxBytes;
    for (Candidate candidate : candidates) {
      long byteCount = Math.min(candidate.estimateBytesUntil(endMicros), remainingBytes);
      if (byteCount > 0) {
        remainingBytes -= candidate.estimateBytesUntil(endMicros);
        window.startRead(
            candidate.range(), byteCount, /* isWholeRange= */ byteCount == candidate.byteCount());
      }
    }
    window.completeRead();
    return window.result;
  }

  /** Returns the first time up to which the changes have {@code maxBytes}, if they ever do. */
  private static long findEndTimestamp(List<Candidate> candidates, long maxBytes) {
    if (estimateBytesUntil(candidates, Long.MAX_VALUE) <= maxBytes) {
      return Long.MAX_VALUE;
    }
    long low = 0;
    long high =
        candidates.stream()
            .mapToLong(candidate -> candidate.range().changelog().getLastTimestampMicros())
            .max()
            .orElseThrow();
    while (high - low > TIME_PRECISION_MICROS) {
      long middle = (low + high) >>> 1;
      if (estimateBytesUntil(candidates, middle) < maxBytes) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  private static long estimateBytesUntil(List<Candidate> candidates, long timestampMicros) {
    return candidates.stream()
        .mapToLong(candidate -> candidate.estimateBytesUntil(timestampMicros))
        .sum();
  }

  /**
   * Reads {@code readBytes} of entries. They are longer than their changes, so a whole range needs
   * further reads, or its last changes would get a file of their own.
   */
  private void startRead(Range range, long readBytes, boolean isWholeRange) {
    pendingReadCount++;
    Changelog changelog = range.changelog();
    changelog.readChanges(
        range.startOffset(),
        (int) Math.max(readBytes, MIN_READ_BYTES),
        batches -> {
          List<ChangeBatch> taken =
              batchesByGroupId.computeIfAbsent(changelog.getGroupId(), _ -> new ArrayList<>());
          for (ChangeBatch batch : batches) {
            if (batch.baseOffset() < range.endOffset()) {
              taken.add(batch);
              availableHeapBytes -= Page.getRetainedBytes(batch);
            }
          }
          if (isWholeRange
              && availableHeapBytes > 0
              && !batches.isEmpty()
              && batches.getLast().getEndOffset() < range.endOffset()) {
            var rest = new Range(changelog, batches.getLast().getEndOffset(), range.endOffset());
            startRead(rest, Math.min(readBytes, 2 * rest.estimateBytes()), isWholeRange);
          }
          completeRead();
        });
  }

  private void completeRead() {
    if (--pendingReadCount == 0) {
      result.complete(batchesByGroupId);
    }
  }
}
