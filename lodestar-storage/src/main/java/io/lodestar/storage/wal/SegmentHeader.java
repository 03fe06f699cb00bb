package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Checksums;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes of a segment file.
 *
 * @param sequence consecutive, from 1
 * @param previousLength where the valid records of the previous segment end
 * @param startId the random id of the process start that wrote the segment
 * @param provenStartId the id in the witness that proved the WAL current at that start, or 0
 */
record SegmentHeader(int sequence, int previousLength, long startId, long provenStartId) {
  static final int SIZE = 36;

  private static final int MAGIC = 0x4c41574c; // "LWAL"
  private static final int VERSION = 2;

  /** Its segments have no compressed entries, and are otherwise the same. */
  private static final int MIN_VERSION = 1;

  long computeSalt() {
    return HashCommon.murmurHash3(startId + HashCommon.murmurHash3((long) sequence));
  }

  byte[] encode() {
    var output = new ByteWriter(SIZE);
    output.writeInt(MAGIC);
    output.writeInt(VERSION);
    output.writeInt(sequence);
    output.writeInt(previousLength);
    output.writeLong(startId);
    output.writeLong(provenStartId);
    output.writeInt(computeChecksum(output.getArray()));
    return output.toByteArray();
  }

  /** Returns null if {@code bytes} are damaged, and throws if a newer release wrote them. */
  static @Nullable SegmentHeader decode(byte[] bytes) throws IOException {
    var input = new ByteReader(bytes);
    int magic = input.readInt();
    int version = input.readInt();
    var header =
        new SegmentHeader(input.readInt(), input.readInt(), input.readLong(), input.readLong());
    if (magic != MAGIC || input.readInt() != computeChecksum(bytes)) {
      return null;
    }
    if (version < MIN_VERSION || version > VERSION) {
      throw new IOException(
          "WAL format version "
              + version
              + " is outside the supported "
              + MIN_VERSION
              + " to "
              + VERSION);
    }
    return header;
  }

  private static int computeChecksum(byte[] bytes) {
    return Checksums.computeCrc32c(bytes, 0, SIZE - Integer.BYTES);
  }
}
