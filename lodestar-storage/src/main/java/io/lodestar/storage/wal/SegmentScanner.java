package io.lodestar.storage.wal;

import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;

/** Iterates over the valid records of one segment, skipping whatever lies between them. */
final class SegmentScanner {
  private static final int WINDOW_BYTES = 1 << 20;

  private final SegmentFiles files;
  private final int sequence;
  private final DiskFile file;
  private final long salt;
  private final int limit;
  private byte[] window = new byte[0];
  private int windowOffset;
  private int windowEnd;
  private int offset;
  private int endOffset = SegmentHeader.SIZE;

  /** Scans no further than {@code maxLength} and the end of the file. */
  SegmentScanner(SegmentFiles files, WalSegment segment, int maxLength) throws IOException {
    this.files = files;
    this.sequence = segment.header.sequence();
    this.file = segment.getFile();
    this.salt = segment.salt;
    this.limit = (int) Math.min(maxLength, files.getSegmentSize(sequence, file));
  }

  /** Moves to the next valid record, and returns false if there is none. */
  boolean findNextRecord() throws IOException {
    for (offset = endOffset; offset <= limit - RecordFormat.HEADER_SIZE; offset++) {
      loadWindow(RecordFormat.HEADER_SIZE);
      if (RecordFormat.hasValidTag(window, getStart(), salt, offset)) {
        int length = RecordFormat.getLength(window, getStart());
        if (length >= RecordFormat.HEADER_SIZE && length <= limit - offset) {
          loadWindow(length);
          if (RecordFormat.hasValidChecksum(window, getStart(), salt)) {
            endOffset = offset + length;
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns the array that holds the current record, until the next move. */
  byte[] getArray() {
    return window;
  }

  /** Returns the current record's offset in {@link #getArray}. */
  int getStart() {
    return offset - windowOffset;
  }

  /** Returns the current record's offset in the file. */
  int getOffset() {
    return offset;
  }

  int getEndOffset() {
    return endOffset;
  }

  private void loadWindow(int length) throws IOException {
    if (offset + length > windowEnd) {
      int windowLength = Math.min(Math.max(length, WINDOW_BYTES), limit - offset);
      if (windowLength > window.length) {
        window = new byte[windowLength];
      }
      files.readSegment(sequence, file, offset, window, windowLength);
      windowOffset = offset;
      windowEnd = offset + windowLength;
    }
  }
}
