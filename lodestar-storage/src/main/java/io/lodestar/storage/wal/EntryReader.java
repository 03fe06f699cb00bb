package io.lodestar.storage.wal;

import io.lodestar.core.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads entries that are no longer cached, off the loop, and verifies their checksums. The reads
 * that one task of the loop starts make one pass over the files, in which the entries of different
 * groups share system calls.
 */
final class EntryReader {
  /** Copying this many unneeded bytes from the page cache costs about one system call. */
  private static final int MAX_GAP_BYTES = 4096;

  private static final int MAX_MERGED_READ_BYTES = 256 << 10;

  /** An entry on disk, and the element of {@code results} that receives it. */
  private record Location(
      WalSegment segment,
      long position,
      int length,
      long groupId,
      long index,
      WalEntry[] results,
      int resultIndex) {
    long getEndPosition() {
      return position + length;
    }
  }

  private final SegmentLog log;
  private final SegmentFiles files;
  private final EventLoop loop;
  private final Executor executor;
  private final Executor catchUpExecutor;
  private final BiConsumer<String, Throwable> failureHandler;

  /** Collects reads until the loop's queued tasks have run. */
  private Pass nextPass = new Pass();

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
    Pass pass = isCatchUp ? new Pass() : nextPass;
    var results = new WalEntry[count];
    List<WalSegment> segments = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long index = fromIndex + i;
      byte[] payload = entries.getPayload(index);
      if (payload != null) {
        results[i] = new WalEntry(index, entries.getTerm(index), entries.getType(index), payload);
      } else {
        long position = entries.getPosition(index);
        WalSegment segment = retainSegment(segments, position);
        pass.locations.add(
            new Location(
                segment, position, entries.getStoredLength(index), groupId, index, results, i));
      }
    }
    Runnable completion =
        () -> {
          segments.forEach(segment -> segment.readerCount--);
          callback.accept(Arrays.asList(results));
        };
    if (segments.isEmpty()) {
      loop.execute(completion);
      return;
    }
    pass.completions.add(completion);
    if (isCatchUp) {
      catchUpExecutor.execute(pass);
    } else if (pass.completions.size() == 1) {
      loop.execute(
          () -> {
            nextPass = new Pass();
            executor.execute(pass);
          });
    }
  }

  /** Returns the segment of {@code position}, which it adds unless it is the last one already. */
  private WalSegment retainSegment(List<WalSegment> segments, long position) {
    if (segments.isEmpty()
        || segments.getLast().header.sequence() != WalSegment.getSequence(position)) {
      segments.add(Objects.requireNonNull(log.getSegment(position)));
      segments.getLast().readerCount++;
    }
    return segments.getLast();
  }

  private final class Pass implements Runnable {
    final List<Location> locations = new ArrayList<>();
    final List<Runnable> completions = new ArrayList<>();
    private byte[] buffer = new byte[0];

    @Override
    public void run() {
      try {
        locations.sort(Comparator.comparingLong(Location::position));
        for (int first = 0; first < locations.size(); ) {
          int last = findLastInRead(first);
          readLocations(locations.subList(first, last + 1));
          first = last + 1;
        }
        completions.forEach(loop::execute);
      } catch (IOException | RuntimeException e) {
        failureHandler.accept("the WAL could not be read", e);
      }
    }

    /**
     * Returns the last entry that shares a read with {@code first}. Each entry saves a system call,
     * and so pays for {@link #MAX_GAP_BYTES} of the gaps in that read, wherever they are.
     */
    private int findLastInRead(int first) {
      long startPosition = locations.get(first).position();
      long paidBytes = 0;
      int last = first;
      for (int next = first + 1; next < locations.size(); next++) {
        long distance = locations.get(next).position() - startPosition;
        if (distance > MAX_MERGED_READ_BYTES) {
          break;
        }
        paidBytes += locations.get(next - 1).length() + MAX_GAP_BYTES;
        if (distance <= paidBytes) {
          last = next;
        }
      }
      return last;
    }

    private void readLocations(List<Location> neighbors) throws IOException {
      Location first = neighbors.getFirst();
      int length = (int) (neighbors.getLast().getEndPosition() - first.position());
      if (length > buffer.length) {
        buffer = new byte[Math.max(length, Math.min(2 * length, MAX_MERGED_READ_BYTES))];
      }
      first.segment().getFile().read(WalSegment.getOffset(first.position()), buffer, 0, length);
      for (Location location : neighbors) {
        location.results()[location.resultIndex()] =
            decodeEntry(location, (int) (location.position() - first.position()));
      }
    }

    private WalEntry decodeEntry(Location location, int start) throws IOException {
      WalSegment segment = location.segment();
      if (RecordFormat.getLength(buffer, start) != location.length()
          || !RecordFormat.hasValidChecksum(buffer, start, segment.salt)
          || RecordFormat.getGroupId(buffer, start) != location.groupId()
          || RecordFormat.getIndex(buffer, start) != location.index()) {
        throw new IOException(
            "entry %d of group %d is damaged, at offset %d of %s"
                .formatted(
                    location.index(),
                    location.groupId(),
                    WalSegment.getOffset(location.position()),
                    files.getSegmentPath(segment.header.sequence())));
      }
      int payloadOffset = start + RecordFormat.INDEXED_HEADER_SIZE;
      int endOffset = start + location.length();
      return new WalEntry(
          location.index(),
          RecordFormat.getTerm(buffer, start),
          RecordFormat.getEntryType(buffer, start),
          RecordFormat.isCompressed(buffer, start)
              ? Objects.requireNonNull(segment.codec)
                  .decode(buffer, payloadOffset, endOffset - payloadOffset)
              : Arrays.copyOfRange(buffer, payloadOffset, endOffset));
    }
  }
}
