package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.index.engine.RowLayout;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes one bucket's runs in one file of format 1, 2 or 3, with no code of the product's writer.
 */
final class LegacyIndexWriter {
  private static final long FILE_ID = 1;

  private final int version;
  private final int maxPaddingLength;
  private final ByteWriter file = new ByteWriter();
  private final ByteWriter descriptors = new ByteWriter();
  private int runCount;

  LegacyIndexWriter(int version) {
    this.version = version;
    maxPaddingLength = version == 1 ? 0 : 512;
  }

  /** Adds a run that is older than the earlier ones. */
  void addRun(List<byte[]> sortedRows, int blockLength, byte[] state) {
    int position = file.getLength();
    var lastSortKeys = new ByteWriter();
    var blockEnds = new ByteWriter();
    for (int i = 0; i < sortedRows.size(); ) {
      int paddingLength = -file.getLength() & 4095;
      file.writeZeros(i > 0 && paddingLength <= maxPaddingLength ? paddingLength : 0);
      var block = new ByteWriter();
      do {
        block.writeBytes(sortedRows.get(i++));
      } while (i < sortedRows.size()
          && block.getLength() + sortedRows.get(i).length + 4 <= blockLength);
      writeSection(block.toByteArray());
      lastSortKeys.writeLong(RowLayout.getSortKey(sortedRows.get(i - 1), 0));
      blockEnds.writeLong(file.getLength());
    }
    descriptors.writeVarLong(FILE_ID);
    descriptors.writeVarLong(position);
    descriptors.writeVarLong(file.getLength() - position);
    descriptors.writeVarLong(sortedRows.size());
    descriptors.writeVarInt(blockEnds.getLength() / Long.BYTES);
    descriptors.writeVarInt(/* value= */ 0); // The filter's words.
    descriptors.writeVarInt(state.length);
    if (version >= 2) {
      descriptors.writeVarInt(maxPaddingLength);
    }
    if (version >= 3) {
      descriptors.writeBoolean(false);
    }
    writeSection(lastSortKeys.toByteArray());
    writeSection(blockEnds.toByteArray());
    writeSection(new byte[0]);
    writeSection(state);
    runCount++;
  }

  void writeFiles(Disk disk, Path directory, long groupId) throws IOException {
    var manifest = new ByteWriter();
    manifest.writeInt(0x5844494c);
    manifest.writeInt(version);
    manifest.writeVarInt(1);
    manifest.writeLong(groupId);
    if (version >= 3) {
      manifest.writeBoolean(false);
    }
    manifest.writeVarInt(runCount);
    manifest.writeBytes(descriptors);
    manifest.writeInt(Checksums.computeCrc32c(manifest.getArray(), 0, manifest.getLength()));
    disk.createDirectories(directory);
    disk.writeFileAtomically(directory.resolve("000000000001.run"), file.toByteArray());
    disk.writeFileAtomically(directory.resolve("MANIFEST"), manifest.toByteArray());
  }

  private void writeSection(byte[] content) {
    int salt = (int) HashCommon.murmurHash3((FILE_ID << 40) + file.getLength());
    file.writeBytes(content);
    file.writeInt(Checksums.computeCrc32c(content, 0, content.length) ^ salt);
  }
}
