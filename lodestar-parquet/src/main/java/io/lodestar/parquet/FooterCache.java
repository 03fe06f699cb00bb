package io.lodestar.parquet;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Opens files and keeps their most recently used footers, up to a limit in bytes. Thread-safe. */
final class FooterCache {
  static final int DEFAULT_MAX_BYTES = 16 << 20;
  private static final int BYTES_PER_CHUNK = 64;

  private static final int MIN_EXPECTED_LENGTH = 32 << 10;
  private static final int MAX_EXPECTED_LENGTH = 1 << 20;

  private final FileOpener opener;
  private final IntPredicate buckets;
  private final Map<String, FileFooter> footers =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long maxChunkCount;

  /** The reads that have not succeeded, which the passes of a scan share. */
  private final Map<String, CompletableFuture<FileFooter>> pendingReads = new HashMap<>();

  private @Nullable FileLayout lastLayout;
  private long chunkCount;

  /** A table's files have footers of similar lengths, so most take one request. */
  private int expectedLength = 128 << 10;

  FooterCache(FileOpener opener) {
    this(opener, bucket -> true, DEFAULT_MAX_BYTES);
  }

  /** Keeps only the parts of a footer that describe {@code buckets}, so that more footers fit. */
  FooterCache(FileOpener opener, IntPredicate buckets, long maxBytes) {
    maxChunkCount = maxBytes / BYTES_PER_CHUNK;
    this.opener = opener;
    this.buckets = buckets;
  }

  OpenFile openFile(FileSlice slice) throws IOException {
    return new OpenFile(opener, slice);
  }

  synchronized CompletableFuture<FileFooter> fetchFooter(OpenFile file) {
    FileFooter footer = footers.get(file.getName());
    if (footer != null) {
      return CompletableFuture.completedFuture(footer);
    }
    CompletableFuture<FileFooter> read = pendingReads.get(file.getName());
    if (read == null || read.isDone()) {
      read =
          file.startFooterRead(expectedLength)
              .thenApply(result -> addFooter(file.getName(), result));
      if (!read.isDone()) {
        pendingReads.put(file.getName(), read);
      }
    }
    return read;
  }

  /** Called when their files were closed, or their URLs have expired. */
  synchronized void forgetPendingReads() {
    pendingReads.clear();
  }

  private synchronized FileFooter addFooter(String fileName, FileFooter complete) {
    pendingReads.remove(fileName);
    int length = Math.max(complete.length() + complete.length() / 8, expectedLength * 15 / 16);
    expectedLength = Math.max(MIN_EXPECTED_LENGTH, Math.min(MAX_EXPECTED_LENGTH, length));
    FileLayout layout = complete.layout();
    if (lastLayout == null || !lastLayout.hasSameFields(layout)) {
      lastLayout = layout;
    }
    FileFooter footer = complete.retainBuckets(buckets, lastLayout);
    chunkCount += countChunks(footer);
    for (Iterator<FileFooter> oldest = footers.values().iterator();
        chunkCount > maxChunkCount && oldest.hasNext();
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
