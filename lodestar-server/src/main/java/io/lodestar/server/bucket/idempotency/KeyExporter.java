package io.lodestar.server.bucket.idempotency;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Includes in a snapshot for a follower the key segments that it names. They are first read from
 * disk. Beyond a limit the oldest are omitted, and the follower gets a higher horizon.
 */
public final class KeyExporter {
  /** About 1.3 million keys. It must fit between the two limits of a replica's snapshots. */
  private static final long MAX_BYTES = 32 << 20;

  /** A follower that needs the snapshot asks again within a heartbeat. */
  private static final long RELEASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final KeyPages pages;
  private final KeyBudget budget;

  /** By the number of a segment's last page. Empty for a segment that is being read. */
  private final Map<Long, List<byte[]>> loadedPages = new HashMap<>();

  private EventLoop.@Nullable Timer releaseTimer;

  public KeyExporter(EventLoop loop, KeyPages pages, KeyBudget budget) {
    this.budget = budget;
    this.loop = loop;
    this.pages = pages;
  }

  /**
   * Makes a decoded table independent of this disk. If it returns false, the pages are still being
   * read, and a later call must repeat the export.
   */
  public boolean tryIncludePages(IdempotencyTable table) {
    KeyStore.forgetDeletedSegments(table, pages);
    List<KeySegment> segments = table.getSegments();
    long maxBytes = Math.min(MAX_BYTES, budget.computeExportLimit());
    int omittedCount = segments.size();
    for (long byteCount = 0; omittedCount > 0; omittedCount--) {
      KeySegment segment = segments.get(omittedCount - 1);
      byteCount += segment.pages == null ? segment.getByteCount() : 0;
      if (byteCount > maxBytes) {
        break;
      }
    }
    table.removeSegments(omittedCount);
    boolean isComplete = true;
    for (KeySegment segment : segments) {
      if (segment.pages == null) {
        segment.pages = loadPages(segment);
        isComplete &= !segment.pages.isEmpty();
      }
    }
    close();
    if (isComplete) {
      loadedPages.clear();
    } else {
      releaseTimer = loop.schedule(RELEASE_DELAY_NANOS, loadedPages::clear);
    }
    return isComplete;
  }

  public void close() {
    if (releaseTimer != null) {
      releaseTimer.cancel();
    }
  }

  private List<byte[]> loadPages(KeySegment segment) {
    long number = segment.lastNumber;
    // Under load each call has new segments, so waiting for those too would never end.
    List<byte[]> cached =
        LongStream.rangeClosed(segment.getPageNumber(KeySegment.FILTER_PAGE), number)
            .mapToObj(pages::findCachedPage)
            .takeWhile(Objects::nonNull)
            .toList();
    if (segment.getPageNumber(cached.size() - 1) == number) {
      loadedPages.put(number, cached);
    }
    if (loadedPages.putIfAbsent(number, List.of()) == null) {
      pages.readPages(
          segment.getPageNumber(KeySegment.FILTER_PAGE),
          number,
          result -> loadedPages.replace(number, result));
    }
    return requireNonNull(loadedPages.get(number));
  }
}
