package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.parquet.column.ChunkInfo;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the needed column chunks of several row groups with few requests, and verifies their
 * checksums.
 */
final class ChunkFetcher {
  private static final int MAX_READ_AHEAD_BYTES = 4 << 20;

  private final ByteWriter buffer = new ByteWriter();

  /** For each fetched row group, the offset of each field's chunk in the buffer. */
  private final Map<Integer, int[]> chunkOffsets = new HashMap<>();

  private long runPosition;
  private int runLength;

  byte[] getArray() {
    return buffer.getArray();
  }

  /**
   * Returns the buffer offsets of the chunks of {@code group}, indexed by field, or null if it is
   * not fetched.
   */
  int @Nullable [] getChunkOffsets(int group) {
    return chunkOffsets.get(group);
  }

  void clear() {
    chunkOffsets.clear();
    buffer.clear();
  }

  /**
   * Replaces the buffer's contents with the first of {@code groups}, and as many of the next as
   * fit.
   */
  void fetch(RangeSource source, String fileName, FileFooter footer, BitSet fields, BitSet groups)
      throws IOException {
    clear();
    runLength = 0;
    for (int group = groups.nextSetBit(0);
        group >= 0 && buffer.getLength() + runLength < MAX_READ_AHEAD_BYTES;
        group = groups.nextSetBit(group + 1)) {
      List<ChunkInfo> chunks = footer.groups().get(group).chunks();
      int[] offsets = new int[chunks.size()];
      for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
        ChunkInfo chunk = chunks.get(field);
        if (runLength == 0
            || chunk.position() - (runPosition + runLength) > source.getMaxGapBytes()) {
          readRun(source);
          runPosition = chunk.position();
        }
        offsets[field] = buffer.getLength() + (int) (chunk.position() - runPosition);
        runLength = (int) (chunk.position() - runPosition) + chunk.length();
      }
      chunkOffsets.put(group, offsets);
    }
    readRun(source);
    for (Map.Entry<Integer, int[]> entry : chunkOffsets.entrySet()) {
      for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
        ChunkInfo chunk = footer.groups().get(entry.getKey()).chunks().get(field);
        if (FileFooter.computeChecksum(getArray(), entry.getValue()[field], chunk.length())
            != chunk.checksum()) {
          throw new CorruptFileException(
              fileName,
              "column '"
                  + footer.layout().getFields().get(field).name()
                  + "' of row group "
                  + entry.getKey()
                  + " fails the checksum");
        }
      }
    }
  }

  private void readRun(RangeSource source) throws IOException {
    if (runLength > 0) {
      int offset = buffer.reserve(runLength);
      source.readFully(runPosition, buffer.getArray(), offset, runLength);
      runLength = 0;
    }
  }
}
