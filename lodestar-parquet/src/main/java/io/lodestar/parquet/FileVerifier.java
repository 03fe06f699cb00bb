package io.lodestar.parquet;

import io.lodestar.core.bytes.Bytes;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** Checks every byte of a changelog or base file against its checksums, without decoding it. */
public final class FileVerifier {
  private FileVerifier() {}

  /** Throws {@link UnreadableFileException} unless the file is intact and holds {@code slice}. */
  public static void verifyFile(FileOpener opener, FileSlice slice) throws IOException {
    verifyGroups(opener, slice, /* isWholeFile= */ true);
  }

  /** Like {@link #verifyFile}, for all columns of the row groups of a changelog's {@code slice}. */
  public static void verifySlice(FileOpener opener, FileSlice slice) throws IOException {
    verifyGroups(opener, slice, /* isWholeFile= */ false);
  }

  /** Returns the ranges in the footer of the file at {@code location}. */
  public static List<BucketRange> readRanges(FileOpener opener, String location, long length)
      throws IOException {
    try (var file = new OpenFile(opener, new FileSlice(location, length, 0, 0, 1))) {
      return OpenFile.awaitResult(new FooterCache(opener).fetchFooter(file)).ranges();
    }
  }

  private static void verifyGroups(FileOpener opener, FileSlice slice, boolean isWholeFile)
      throws IOException {
    try (var file = new OpenFile(opener, slice)) {
      FileFooter footer = OpenFile.awaitResult(new FooterCache(opener).fetchFooter(file));
      footer.getRange(slice);
      byte[] buffer = new byte[Integer.BYTES];
      OpenFile.awaitResult(file.startRead(0, buffer, 0, buffer.length));
      if (Bytes.getInt(buffer, 0) != FileFooter.MAGIC) {
        throw new CorruptFileException(file.getName(), "it does not start with PAR1");
      }
      BitSet fields = new BitSet();
      fields.set(0, footer.layout().getLeaves().size());
      int group = isWholeFile ? 0 : footer.findGroup(footer.findRows(slice).startRow());
      int endGroup =
          isWholeFile
              ? footer.groups().size()
              : footer.findGroup(footer.findRows(slice).endRow() - 1) + 1;
      while (group < endGroup) {
        var batch = new GroupBatch(file, footer, fields);
        while (group < endGroup && !batch.isFull()) {
          batch.addGroup(group++);
        }
        if (buffer.length < batch.getLength()) {
          buffer = new byte[batch.getLength()];
        }
        OpenFile.awaitResult(batch.startRequests(buffer));
        batch.awaitChunks();
      }
    }
  }
}
