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

  /** The heap size of a range or a row group. */
  private static final int BYTES_PER_ITEM = 64;

  /** The heap size of a layout, for each field with a long name. */
  private static final int BYTES_PER_FIELD = 320;

  private static final int MIN_EXPECTED_LENGTH = 32 << 10;
  private static final int MAX_EXPECTED_LENGTH = 1 << 20;

  private record Entry(FileFooter footer, long byteCount) {}

  private final FileOpener opener;
  private final IntPredicate buckets;
  private final Map<String, Entry> footers =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long maxBytes;

  /** The reads that have not succeeded, which the passes of a scan share. */
  private final Map<String, CompletableFuture<FileFooter>> pendingReads = new HashMap<>();

  private @Nullable FileLayout lastLayout;
  private long byteCount;

  // The maxima of the files whose footers have been read.
  private long maxFooterLength;
  private long maxFileLength;

  /** A table's files have footers of similar lengths, so most take one request. */
  private int expectedLength = 128 << 10;

  FooterCache(FileOpener opener) {
    this(opener, bucket -> true, DEFAULT_MAX_BYTES);
  }

  /** Keeps only the parts of a footer that describe {@code buckets}, so that more footers fit. */
  FooterCache(FileOpener opener, IntPredicate buckets, long maxBytes) {
    this.maxBytes = maxBytes;
    this.opener = opener;
    this.buckets = buckets;
  }

  OpenFile openFile(FileSlice slice) throws IOException {
    return new OpenFile(opener, slice);
  }

  /** Returns a high estimate of the footer of a file of {@code fileLength}, from earlier files. */
  synchronized long estimateFooterLength(long fileLength) {
    return Math.min(
        fileLength,
        maxFileLength == 0
            ? FooterInput.MAX_WINDOW_BYTES
            : maxFooterLength * Math.max(1, fileLength / maxFileLength));
  }

  synchronized CompletableFuture<FileFooter> fetchFooter(OpenFile file) {
    Entry entry = footers.get(file.getName());
    if (entry != null) {
      return CompletableFuture.completedFuture(entry.footer());
    }
    CompletableFuture<FileFooter> read = pendingReads.get(file.getName());
    if (read == null || read.isDone()) {
      read = file.startFooterRead(expectedLength).thenApply(result -> addFooter(file, result));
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

  private synchronized FileFooter addFooter(OpenFile file, FileFooter complete) {
    pendingReads.remove(file.getName());
    maxFooterLength = Math.max(maxFooterLength, complete.length());
    maxFileLength = Math.max(maxFileLength, file.getLength());
    int length = Math.max(complete.length() + complete.length() / 8, expectedLength * 15 / 16);
    expectedLength = Math.max(MIN_EXPECTED_LENGTH, Math.min(MAX_EXPECTED_LENGTH, length));
    FileLayout layout = complete.layout();
    long layoutBytes = 0;
    if (lastLayout == null || !lastLayout.hasSameFields(layout)) {
      lastLayout = layout;
      layoutBytes = (long) BYTES_PER_FIELD * layout.getLeaves().size();
    }
    FileFooter footer = complete.retainBuckets(buckets, lastLayout);
    var entry = new Entry(footer, layoutBytes + estimateHeapBytes(footer));
    byteCount += entry.byteCount();
    for (Iterator<Entry> oldest = footers.values().iterator();
        byteCount > maxBytes && oldest.hasNext();
        oldest.remove()) {
      byteCount -= oldest.next().byteCount();
    }
    Entry replaced = footers.put(file.getName(), entry);
    byteCount -= replaced == null ? 0 : replaced.byteCount();
    return footer;
  }

  /** The entry and the file's name count as four items. */
  private static long estimateHeapBytes(FileFooter footer) {
    return footer.groups().stream().mapToLong(group -> group.chunks().size()).sum()
            * PackedChunks.BYTES_PER_CHUNK
        + (4L + footer.groups().size() + footer.ranges().size()) * BYTES_PER_ITEM;
  }
}
