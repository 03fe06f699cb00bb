package io.lodestar.server.bucket.idempotency;

import org.jspecify.annotations.Nullable;

/**
 * Searches a table for one key, oldest segment first. It reads only the segments that cover the
 * key's creation time, so a new key usually needs none. It can be resumed after the table has
 * grown.
 */
public final class KeySearch {
  private final long id;
  private final long creationMillis;
  private long nextOrdinal;

  /** The segment whose filter has passed the key, and whose page is yet to be searched. */
  private long matchingOrdinal = -1;

  private @Nullable KeyResult sealedResult;

  public KeySearch(long id, long creationMillis) {
    this.id = id;
    this.creationMillis = creationMillis;
  }

  /**
   * Returns true if all sealed segments are searched. Otherwise the search continues on disk, and
   * then runs {@code onRead}, after which it must be resumed.
   */
  boolean resumeSearch(KeyStore store, Runnable onRead) {
    IdempotencyTable table = store.getTable();
    for (long ordinal; (ordinal = table.findOrdinal(creationMillis, nextOrdinal)) >= 0; ) {
      KeySegment segment = table.getSegment(ordinal);
      nextOrdinal = ordinal;
      int pageIndex = ordinal == matchingOrdinal ? segment.selectPage(id) : KeySegment.FILTER_PAGE;
      byte[] page = store.findPage(segment, pageIndex);
      if (page == null) {
        store.readPage(
            segment,
            pageIndex,
            result -> {
              if (result != null) {
                searchPage(segment, pageIndex, result);
              }
              if (result == null || resumeSearch(store, onRead)) {
                onRead.run();
              }
            });
        return false;
      }
      searchPage(segment, pageIndex, page);
    }
    return true;
  }

  /** Returns the key's newest result. It must directly follow a complete {@link #resumeSearch}. */
  @Nullable KeyResult findResult(IdempotencyTable table) {
    KeyResult recent = table.findRecentResult(id);
    return recent != null ? recent : sealedResult;
  }

  private void searchPage(KeySegment segment, int pageIndex, byte[] page) {
    if (pageIndex != KeySegment.FILTER_PAGE) {
      KeyResult result = segment.findResult(page, id);
      sealedResult = result != null ? result : sealedResult;
      nextOrdinal++;
    } else if (KeyBloomFilters.mayContainKey(page, id)) {
      matchingOrdinal = nextOrdinal;
    } else {
      nextOrdinal++;
    }
  }
}
