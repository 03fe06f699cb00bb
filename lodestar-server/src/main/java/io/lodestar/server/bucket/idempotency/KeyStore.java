package io.lodestar.server.bucket.idempotency;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the sealed segments of a replica's {@link IdempotencyTable} to disk, and deletes expired
 * ones. The states that every index flush and log cut writes then name them instead of repeating
 * them.
 */
public final class KeyStore {
  private final EventLoop loop;
  private final KeyPages pages;
  private final KeyBudget budget;
  private final KeyRetention retention;
  private IdempotencyTable table;
  private long memoryBytes;
  private long walBytes;
  private boolean isSuspended;
  private boolean isClosed;

  /** Stores nothing before {@link #storeChanges}. */
  public KeyStore(
      EventLoop loop,
      KeyPages pages,
      KeyBudget budget,
      long retentionNanos,
      IdempotencyTable table) {
    this.loop = loop;
    this.pages = pages;
    this.budget = budget;
    this.table = table;
    retention = new KeyRetention(retentionNanos);
    budget.addStore(this);
  }

  /** Takes the table of a loaded or installed state. */
  public void replaceTable(IdempotencyTable newTable) {
    table.getSegments().forEach(budget::evictFilter);
    table = newTable;
    storeChanges();
  }

  /** While suspended, no page is stored, so no number is assigned. States include the new pages. */
  public void setSuspended(boolean suspended) {
    isSuspended = suspended;
  }

  /** Follows each applied entry, once the leader has answered its keys. */
  public void storeChanges() {
    if (!table.takeChange() || isClosed) {
      return;
    }
    forgetDeletedSegments(table, pages);
    int expiredCount = table.countExpiredSegments();
    deleteSegments(expiredCount);
    if ((table.removeExpiredOpenSegment() || expiredCount > 0) && table.isEmpty()) {
      // A restart or a snapshot leaves pages that no segment of the table has.
      pages.deletePages(pages.getLastNumber());
    }
    table.sealFullSegment(budget.getMaxSegmentBytes());
    if (!isSuspended) {
      storeSegments();
    }
    if (!table.isEmpty()) {
      retention.recordKeys(table.getMaxMillis(), loop.getNanoTime());
    }
    reportUsage(table.getMemoryBytes(), pages.getSizeBytes());
    budget.enforceWalLimit();
  }

  public void close() {
    isClosed = true;
    table.getSegments().forEach(budget::evictFilter);
    reportUsage(0, 0);
    budget.removeStore(this);
  }

  /** A stored state can name segments that were deleted after it was written. */
  static void forgetDeletedSegments(IdempotencyTable table, KeyPages pages) {
    int count = 0;
    for (KeySegment segment : table.getSegments()) {
      if (segment.pages != null
          || !pages.isDeleted(segment.getPageNumber(KeySegment.FILTER_PAGE))) {
        break;
      }
      count++;
    }
    table.removeSegments(count);
  }

  public IdempotencyTable getTable() {
    return table;
  }

  KeyRetention getRetention() {
    return retention;
  }

  long getWalBytes() {
    return walBytes;
  }

  /** Frees some of the WAL, and raises this replica's horizon accordingly. */
  void deleteOldestKeys() {
    if (table.getSegments().isEmpty()
        || table.getSegments().getFirst().lastNumber == KeySegment.NOT_STORED) {
      pages.deletePages(pages.getLastNumber());
    } else {
      deleteSegments(1);
    }
    reportUsage(table.getMemoryBytes(), pages.getSizeBytes());
  }

  /** Returns a page of a segment of the table if it is in memory. */
  byte @Nullable [] findPage(KeySegment segment, int pageIndex) {
    if (segment.pages != null) {
      return segment.pages.get(pageIndex);
    }
    return pageIndex == KeySegment.FILTER_PAGE && segment.cachedFilter != null
        ? segment.cachedFilter
        : pages.findCachedPage(segment.getPageNumber(pageIndex));
  }

  /**
   * Gives a page for which {@link #findPage} is null, or null if the segment is deleted meanwhile.
   */
  void readPage(KeySegment segment, int pageIndex, Consumer<byte @Nullable []> callback) {
    IdempotencyTable readTable = table;
    long number = segment.getPageNumber(pageIndex);
    pages.readPages(
        number,
        number,
        result -> {
          boolean isCurrent = !isClosed && table == readTable && !pages.isDeleted(number);
          if (isCurrent && pageIndex == KeySegment.FILTER_PAGE) {
            budget.cacheFilter(segment, result.getFirst());
          }
          callback.accept(isCurrent ? result.getFirst() : null);
        });
  }

  private void storeSegments() {
    List<KeySegment> segments = table.getSegments();
    int firstIndex = segments.size();
    while (firstIndex > 0 && segments.get(firstIndex - 1).lastNumber == KeySegment.NOT_STORED) {
      firstIndex--;
    }
    if (firstIndex < segments.size()) {
      List<KeySegment> stored = List.copyOf(segments.subList(firstIndex, segments.size()));
      stored.forEach(
          segment -> segment.lastNumber = pages.appendPages(requireNonNull(segment.pages)));
      pages.syncPages(() -> stored.forEach(segment -> segment.pages = null));
    }
  }

  private void deleteSegments(int count) {
    long lastNumber = KeySegment.NOT_STORED;
    for (KeySegment segment : table.getSegments().subList(0, count)) {
      budget.evictFilter(segment);
      lastNumber = Math.max(lastNumber, segment.lastNumber);
    }
    table.removeSegments(count);
    pages.deletePages(lastNumber);
  }

  private void reportUsage(long newMemoryBytes, long newWalBytes) {
    budget.addUsage(newMemoryBytes - memoryBytes, newWalBytes - walBytes);
    memoryBytes = newMemoryBytes;
    walBytes = newWalBytes;
  }
}
