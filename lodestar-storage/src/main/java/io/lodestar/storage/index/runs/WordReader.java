package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.zip.CRC32C;

/** Reads a section of longs in order, without holding all of it in memory. */
final class WordReader {
  private final RunFile file;
  private final long startPosition;
  private final long endPosition;
  private final CRC32C checksum = new CRC32C();

  /** Each read includes the four bytes after its words, so the last one has the checksum. */
  private final byte[] buffer;

  private long nextPosition;
  private int bufferOffset;
  private int bufferLength;

  WordReader(RunFile file, long position, int wordCount) {
    this.file = file;
    startPosition = position;
    nextPosition = position;
    endPosition = position + (long) wordCount * Long.BYTES;
    buffer =
        new byte
            [(int) Math.min(endPosition - position, DiskScheduler.REQUEST_LENGTH)
                + RunFile.CHECKSUM_LENGTH];
  }

  long readWord() throws CorruptIndexException {
    if (bufferOffset == bufferLength) {
      fillBuffer();
    }
    bufferOffset += Long.BYTES;
    return Bytes.getLong(buffer, bufferOffset - Long.BYTES);
  }

  long[] readWords(int count) throws CorruptIndexException {
    long[] words = new long[count];
    for (int i = 0; i < count; i++) {
      words[i] = readWord();
    }
    return words;
  }

  /** Verifies the section, all of whose words must have been read. */
  void verifyChecksum() throws CorruptIndexException {
    if (startPosition == endPosition) {
      fillBuffer();
    }
    file.verifyChecksum(checksum, startPosition, Bytes.getInt(buffer, bufferLength));
  }

  private void fillBuffer() throws CorruptIndexException {
    bufferOffset = 0;
    bufferLength = (int) Math.min(endPosition - nextPosition, DiskScheduler.REQUEST_LENGTH);
    file.read(nextPosition, buffer, bufferLength + RunFile.CHECKSUM_LENGTH);
    checksum.update(buffer, 0, bufferLength);
    nextPosition += bufferLength;
  }
}
