package io.lodestar.storage.wal;

import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One segment. A <em>position</em> in the WAL is {@code sequence << 32 | offset}, and never 0. */
final class WalSegment {
  final SegmentHeader header;
  final long salt;

  /** The sum of the lengths of the earlier segments since the WAL was opened. */
  final long baseBytes;

  /** The end of the last record, flushed or not. */
  int length = SegmentHeader.SIZE;

  /** The bytes of the records that a group still needs. */
  long liveBytes;

  /** The reads in progress, which delay recycling. */
  int readerCount;

  /** Null unless the segment may have compressed entries. Set before its first entry. */
  @Nullable EntryCodec codec;

  /** Null until the first flush into this segment. */
  volatile @Nullable DiskFile file;

  WalSegment(SegmentHeader header, long baseBytes) {
    this.header = header;
    this.salt = header.computeSalt();
    this.baseBytes = baseBytes;
  }

  DiskFile getFile() {
    return Objects.requireNonNull(file);
  }

  long getEndPosition() {
    return toPosition(header.sequence(), length);
  }

  static long toPosition(int sequence, int offset) {
    return (long) sequence << 32 | offset;
  }

  static int getSequence(long position) {
    return (int) (position >>> 32);
  }

  static int getOffset(long position) {
    return (int) position;
  }

  static void closeFiles(List<WalSegment> segments) throws IOException {
    for (WalSegment segment : segments) {
      if (segment.file != null) {
        segment.getFile().close();
      }
    }
  }
}
