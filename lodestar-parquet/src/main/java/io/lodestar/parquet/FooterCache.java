package io.lodestar.parquet;

import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Opens files and keeps their most recently used footers, up to a fixed number of column chunks.
 */
final class FooterCache {
  /** About 16 MiB. */
  private static final int MAX_CHUNK_COUNT = 250_000;

  private final FileOpener opener;
  private final Map<String, FileFooter> footers =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long chunkCount;

  FooterCache(FileOpener opener) {
    this.opener = opener;
  }

  RangeSource openFile(FileSlice slice) throws IOException {
    return opener.open(slice.location(), slice.fileLength());
  }

  FileFooter getFooter(FileSlice slice, RangeSource source) throws IOException {
    FileFooter footer = footers.get(slice.location());
    if (footer == null) {
      footer = FileFooter.read(source, slice.getFileName(), slice.fileLength());
      chunkCount += countChunks(footer);
      for (Iterator<FileFooter> oldest = footers.values().iterator();
          chunkCount > MAX_CHUNK_COUNT && oldest.hasNext();
          oldest.remove()) {
        chunkCount -= countChunks(oldest.next());
      }
      footers.put(slice.location(), footer);
    }
    return footer;
  }

  private static long countChunks(FileFooter footer) {
    // The layout and the ranges weigh about as much as a few row groups.
    return (footer.groups().size() + 4L) * footer.layout().getFields().size()
        + footer.ranges().size();
  }
}
