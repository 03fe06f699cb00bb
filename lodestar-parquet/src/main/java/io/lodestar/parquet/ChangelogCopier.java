package io.lodestar.parquet;

import io.lodestar.core.change.ChangeBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Appends slices of changelog files to a writer. The pages of a row group that lies within a slice
 * are copied without decoding; other rows are encoded again. All checksums are verified.
 */
public final class ChangelogCopier {
  /** The pages of a smaller row group are merged, because they compress badly. */
  private static final int MIN_COPIED_BYTES = 64 << 10;

  private final FooterCache footers;
  private final ChangeSink writer;
  private byte[] buffer = new byte[0];

  public ChangelogCopier(FileOpener opener, ChangeSink writer) {
    footers = new FooterCache(opener);
    this.writer = writer;
  }

  /** Appends {@code slices}, which are in the order that the writer requires. */
  public void copySlices(List<FileSlice> slices) throws IOException {
    List<FileSlice> uncopied = new ArrayList<>();
    for (FileSlice slice : slices) {
      try (OpenFile file = footers.openFile(slice)) {
        copyGroups(slice, file, uncopied);
      }
    }
    encodeSlices(uncopied);
  }

  /** {@code uncopied} collects adjacent parts that need encoding, so that they share a reader. */
  private void copyGroups(FileSlice slice, OpenFile file, List<FileSlice> uncopied)
      throws IOException {
    FileFooter footer = OpenFile.awaitResult(footers.fetchFooter(file));
    BucketRange range = footer.getRange(slice);
    boolean hasSameSchema = footer.layout().getSchema().equals(writer.getSchema());
    long offset = slice.startOffset();
    for (int index = footer.findGroup(range.firstRow() + offset - range.startOffset());
        hasSameSchema && index < footer.groups().size();
        index++) {
      FileFooter.Group group = footer.groups().get(index);
      long groupStartOffset = range.startOffset() + group.firstRow() - range.firstRow();
      if (groupStartOffset + group.rowCount() > slice.endOffset()) {
        break;
      }
      if (groupStartOffset >= offset && group.getLength() >= MIN_COPIED_BYTES) {
        uncopied.add(slice.withOffsets(offset, groupStartOffset));
        encodeSlices(uncopied);
        writer.append(fetchGroup(file, footer, index));
        offset = groupStartOffset + group.rowCount();
      }
    }
    uncopied.add(slice.withOffsets(offset, slice.endOffset()));
  }

  private EncodedChanges fetchGroup(OpenFile file, FileFooter footer, int index)
      throws IOException {
    BitSet fields = new BitSet();
    fields.set(0, footer.layout().getLeaves().size());
    var batch = new GroupBatch(file, footer, fields);
    batch.addGroup(index);
    if (buffer.length < batch.getLength()) {
      buffer = new byte[batch.getLength() + batch.getLength() / 8];
    }
    OpenFile.awaitResult(batch.startRequests(buffer));
    batch.awaitChunks();
    return new EncodedChanges(
        footer.layout(), footer.groups().get(index), buffer, batch.getChunkOffsets(0));
  }

  /** Encodes {@code slices} again, and clears the list. */
  private void encodeSlices(List<FileSlice> slices) throws IOException {
    slices.removeIf(slice -> slice.startOffset() == slice.endOffset());
    if (slices.isEmpty()) {
      return;
    }
    try (ChangelogReader reader = new ChangelogReader(footers, null, slices)) {
      for (ChangeBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        writer.append(batch);
      }
    }
    slices.clear();
  }
}
