package io.lodestar.parquet;

import io.lodestar.core.bytes.Bytes;
import java.io.IOException;
import java.util.BitSet;

/** Checks every byte of a changelog or base file against its checksums, without decoding it. */
public final class FileVerifier {
  private FileVerifier() {}

  /** Throws {@link UnreadableFileException} unless the file is intact and holds {@code slice}. */
  public static void verifyFile(FileOpener opener, FileSlice slice) throws IOException {
    try (var file = new OpenFile(opener, slice)) {
      FileFooter footer = OpenFile.awaitResult(new FooterCache(opener).fetchFooter(file));
      footer.getRange(slice);
      byte[] buffer = new byte[Integer.BYTES];
      OpenFile.awaitResult(file.startRead(0, buffer, 0, buffer.length));
      if (Bytes.getInt(buffer, 0) != FileFooter.MAGIC) {
        throw new CorruptFileException(file.getName(), "it does not start with PAR1");
      }
      BitSet fields = new BitSet();
      fields.set(0, footer.layout().getFields().size());
      for (int group = 0; group < footer.groups().size(); ) {
        var batch = new GroupBatch(file, footer, fields);
        while (group < footer.groups().size() && !batch.isFull()) {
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
