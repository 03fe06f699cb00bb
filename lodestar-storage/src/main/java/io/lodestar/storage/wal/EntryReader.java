package io.lodestar.storage.wal;

import io.lodestar.core.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads entries that are no longer cached, off the loop, and verifies their checksums. */
final class EntryReader {
  /** Copying this many unneeded bytes from the page cache costs about one system call. */
  private static final int MAX_GAP_BYTES = 4096;

  private static final int MAX_MERGED_READ_BYTES = 256 << 10;

  private final SegmentLog log;
  private final SegmentFiles files;
  private final EventLoop loop;
  private final Executor executor;
  private final Executor catchUpExecutor;
  private final BiConsumer<String, Throwable> failureHandler;

  EntryReader(
      SegmentLog log,
      SegmentFiles files,
      EventLoop loop,
      Executor executor,
      Executor catchUpExecutor,
      BiConsumer<String, Throwable> failureHandler) {
    this.log = log;
    this.files = files;
    this.loop = loop;
    this.executor = executor;
    this.catchUpExecutor = catchUpExecutor;
    this.failureHandler = failureHandler;
  }

  /** Reads {@code count} entries as they are now. {@code callback} runs later, on the loop. */
  void readEntries(
      long groupId,
      EntryIndex entries,
      long fromIndex,
      int count,
      boolean isCatchUp,
      Consumer<List<WalEntry>> callback) {
    var read = new Read(groupId, fromIndex, count);
    for (int i = 0; i < count; i++) {
      long index = fromIndex + i;
      byte[] payload = entries.getPayload(index);
      if (payload != null) {
        read.results[i] =
            new WalEntry(index, entries.getTerm(index), entries.getType(index), payload);
      } else {
        read.positions[i] = entries.getPosition(index);
        read.lengths[i] = entries.getStoredLength(index);
        read.retainSegment(read.positions[i]);
      }
    }
    Runnable completion =
        () -> {
          read.segments.forEach(segment -> segment.readerCount--);
          callback.accept(Arrays.asList(read.results));
        };
    if (read.segments.isEmpty()) {
      loop.execute(completion);
      return;
    }
    (isCatchUp ? catchUpExecutor : executor)
        .execute(
            () -> {
              try {
                read.readFromDisk();
                loop.execute(completion);
              } catch (IOException | RuntimeException e) {
                failureHandler.accept("the WAL could not be read", e);
              }
            });
  }

  private final class Read {
    final long groupId;
    final long fromIndex;
    final WalEntry[] results;

    /** 0 for an entry that was cached. */
    final long[] positions;

    final int[] lengths;

    /** The segment of each run of positions, in order. */
    final List<WalSegment> segments = new ArrayList<>();

    Read(long groupId, long fromIndex, int count) {
      this.groupId = groupId;
      this.fromIndex = fromIndex;
      results = new WalEntry[count];
      positions = new long[count];
      lengths = new int[count];
    }

    void retainSegment(long position) {
      if (segments.isEmpty() || !isInSegment(position, segments.getLast())) {
        segments.add(Objects.requireNonNull(log.getSegment(position)));
        segments.getLast().readerCount++;
      }
    }

    void readFromDisk() throws IOException {
      byte[] buffer = new byte[0];
      int segmentIndex = 0;
      for (int first = 0; first < positions.length; ) {
        if (positions[first] == 0) {
          first++;
          continue;
        }
        if (!isInSegment(positions[first], segments.get(segmentIndex))) {
          segmentIndex++;
        }
        WalSegment segment = segments.get(segmentIndex);
        int last = findLastNeighbor(first);
        int length = (int) (positions[last] - positions[first]) + lengths[last];
        if (length > buffer.length) {
          buffer = new byte[Math.max(length, Math.min(2 * length, MAX_MERGED_READ_BYTES))];
        }
        segment.getFile().read(WalSegment.getOffset(positions[first]), buffer, 0, length);
        for (int i = first; i <= last; i++) {
          results[i] = decodeEntry(i, segment, buffer, (int) (positions[i] - positions[first]));
        }
        first = last + 1;
      }
    }

    /** Returns the last entry that is near enough to {@code first} to share one read. */
    private int findLastNeighbor(int first) {
      int last = first;
      while (last + 1 < positions.length) {
        long gap = positions[last + 1] - positions[last] - lengths[last];
        if (gap < 0
            || gap > MAX_GAP_BYTES
            || positions[last + 1] - positions[first] > MAX_MERGED_READ_BYTES) {
          break;
        }
        last++;
      }
      return last;
    }

    private WalEntry decodeEntry(int i, WalSegment segment, byte[] buffer, int start)
        throws IOException {
      int offset = WalSegment.getOffset(positions[i]);
      if (RecordFormat.getLength(buffer, start) != lengths[i]
          || !RecordFormat.hasValidChecksum(buffer, start, segment.salt)
          || RecordFormat.getGroupId(buffer, start) != groupId
          || RecordFormat.getIndex(buffer, start) != fromIndex + i) {
        throw new IOException(
            "entry %d of group %d is damaged, at offset %d of %s"
                .formatted(
                    fromIndex + i,
                    groupId,
                    offset,
                    files.getSegmentPath(segment.header.sequence())));
      }
      int payloadOffset = start + RecordFormat.INDEXED_HEADER_SIZE;
      int endOffset = start + lengths[i];
      return new WalEntry(
          fromIndex + i,
          RecordFormat.getTerm(buffer, start),
          RecordFormat.getEntryType(buffer, start),
          RecordFormat.isCompressed(buffer, start)
              ? Objects.requireNonNull(segment.codec)
                  .decode(buffer, payloadOffset, endOffset - payloadOffset)
              : Arrays.copyOfRange(buffer, payloadOffset, endOffset));
    }

    private static boolean isInSegment(long position, WalSegment segment) {
      return WalSegment.getSequence(position) == segment.header.sequence();
    }
  }
}
