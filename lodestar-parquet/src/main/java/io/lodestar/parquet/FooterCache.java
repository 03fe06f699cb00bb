package io.lodestar.parquet;

import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens files and keeps their most recently used footers, up to a fixed number of column chunks.
 * Thread-safe.
 */
final class FooterCache {
  /** About 16 MiB. */
  private static final int MAX_CHUNK_COUNT = 250_000;

  private static final int MIN_EXPECTED_LENGTH = 32 << 10;
  private static final int MAX_EXPECTED_LENGTH = 1 << 20;

  private final FileOpener opener;
  private final IntPredicate buckets;
  private final Map<String, FileFooter> footers =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private @Nullable FileLayout lastLayout;
  private long chunkCount;

  /** A table's files have footers of similar lengths, so most take one request. */
  private int expectedLength = 128 << 10;

  FooterCache(FileOpener opener) {
    this(opener, bucket -> true);
  }

  /** Keeps only the parts of a footer that describe {@code buckets}, so that more footers fit. */
  FooterCache(FileOpener opener, IntPredicate buckets) {
    this.opener = opener;
    this.buckets = buckets;
  }

  OpenFile openFile(FileSlice slice) throws IOException {
    return new OpenFile(opener, slice);
  }

  synchronized CompletableFuture<FileFooter> fetchFooter(OpenFile file) {
    FileFooter footer = footers.get(file.getName());
    return footer != null
        ? CompletableFuture.completedFuture(footer)
        : file.startFooterRead(expectedLength).thenApply(read -> addFooter(file.getName(), read));
  }

  private synchronized FileFooter addFooter(String fileName, FileFooter complete) {
    int length = Math.max(complete.length() + complete.length() / 8, expectedLength * 15 / 16);
    expectedLength = Math.max(MIN_EXPECTED_LENGTH, Math.min(MAX_EXPECTED_LENGTH, length));
    FileLayout layout = complete.layout();
    if (lastLayout == null || !lastLayout.hasSameFields(layout)) {
      lastLayout = layout;
    }
    FileFooter footer = complete.retainBuckets(buckets, lastLayout);
    chunkCount += countChunks(footer);
    for (Iterator<FileFooter> oldest = footers.values().iterator();
        chunkCount > MAX_CHUNK_COUNT && oldest.hasNext();
        oldest.remove()) {
      chunkCount -= countChunks(oldest.next());
    }
    FileFooter replaced = footers.put(fileName, footer);
    chunkCount -= replaced == null ? 0 : countChunks(replaced);
    return footer;
  }

  /** A range or the file's name weighs about as much as a chunk, and a row group half as much. */
  private static long countChunks(FileFooter footer) {
    return footer.groups().stream().mapToLong(group -> group.chunks().size()).sum()
        + footer.groups().size() / 2
        + footer.ranges().size()
        + 4;
  }
}
