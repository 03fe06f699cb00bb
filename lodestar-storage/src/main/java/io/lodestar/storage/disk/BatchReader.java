package io.lodestar.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Overlaps reads of {@link DirectFile}s with one submission and one wait. A thread per read would
 * cost a wake-up and a device notification each. Whatever it cannot read is read synchronously,
 * which also yields the proper exception.
 */
final class BatchReader {
  static final int MAX_READ_COUNT = 64;

  private static final int BUFFER_LENGTH = 6 * DirectFile.PAGE_LENGTH;

  // The layouts of struct iocb and struct io_event. The opcode of a read is zero.
  private static final long REQUEST_LENGTH = 64;
  private static final long REQUEST_DESCRIPTOR_OFFSET = 20;
  private static final long REQUEST_BUFFER_OFFSET = 24;
  private static final long REQUEST_BYTE_COUNT_OFFSET = 32;
  private static final long REQUEST_POSITION_OFFSET = 40;
  private static final long EVENT_LENGTH = 32;
  private static final long EVENT_RESULT_OFFSET = 16;

  /** As many readers as were ever in use at once. They last as long as the process. */
  private static final Deque<BatchReader> IDLE_READERS = new ConcurrentLinkedDeque<>();

  private final long context = LinuxCalls.createContext(MAX_READ_COUNT);
  private final MemorySegment requests =
      Arena.global().allocate(MAX_READ_COUNT * REQUEST_LENGTH, Long.BYTES);
  private final MemorySegment requestPointers = Arena.global().allocate(JAVA_LONG, MAX_READ_COUNT);
  private final MemorySegment events =
      Arena.global().allocate(MAX_READ_COUNT * EVENT_LENGTH, Long.BYTES);
  private final MemorySegment buffers =
      Arena.global().allocate((long) MAX_READ_COUNT * BUFFER_LENGTH, DirectFile.PAGE_LENGTH);

  private BatchReader() {}

  /** Returns whether the platform and the kernel offer asynchronous I/O. */
  static boolean isAvailable() {
    if (!SystemCalls.IS_SUPPORTED) {
      return false;
    }
    BatchReader reader = takeReader();
    IDLE_READERS.addFirst(reader);
    return reader.context != 0;
  }

  static void readAll(List<FileRead> reads) {
    checkArgument(
        reads.size() <= MAX_READ_COUNT,
        "%s reads exceed the limit of %s",
        reads.size(),
        MAX_READ_COUNT);
    BatchReader reader = takeReader();
    reader.runBatch(reads);
    IDLE_READERS.addFirst(reader);
  }

  private static BatchReader takeReader() {
    BatchReader reader = IDLE_READERS.pollFirst();
    return reader == null ? new BatchReader() : reader;
  }

  private void runBatch(List<FileRead> reads) {
    int requestCount = 0;
    for (int i = 0; i < reads.size(); i++) {
      if (prepareRequest(i, reads.get(i))) {
        requestPointers.setAtIndex(
            JAVA_LONG, requestCount++, requests.address() + i * REQUEST_LENGTH);
      }
    }
    long completedMask = 0;
    int pendingCount = LinuxCalls.submitRequests(context, requestCount, requestPointers.address());
    while (pendingCount > 0) {
      // With a valid context, only a signal fails the wait.
      int eventCount = Math.max(0, LinuxCalls.awaitEvents(context, pendingCount, events.address()));
      pendingCount -= eventCount;
      for (int event = 0; event < eventCount; event++) {
        int index = (int) events.get(JAVA_LONG, event * EVENT_LENGTH);
        FileRead read = reads.get(index);
        long skipped = read.position % DirectFile.PAGE_LENGTH;
        if (events.get(JAVA_LONG, event * EVENT_LENGTH + EVENT_RESULT_OFFSET)
            >= skipped + read.length) {
          MemorySegment.copy(
              buffers,
              JAVA_BYTE,
              (long) index * BUFFER_LENGTH + skipped,
              read.target,
              0,
              read.length);
          completedMask |= 1L << index;
        }
      }
    }
    for (int i = 0; i < reads.size(); i++) {
      if ((completedMask & 1L << i) == 0) {
        reads.get(i).readSynchronously();
      }
    }
  }

  private boolean prepareRequest(int index, FileRead read) {
    int skipped = (int) (read.position % DirectFile.PAGE_LENGTH);
    int length = DirectFile.roundUpToPage(skipped + read.length);
    int descriptor = read.file instanceof DirectFile file ? file.getReadDescriptor() : -1;
    if (descriptor < 0 || length > BUFFER_LENGTH) {
      return false;
    }
    long offset = index * REQUEST_LENGTH;
    requests.set(JAVA_LONG, offset, index);
    requests.set(JAVA_INT, offset + REQUEST_DESCRIPTOR_OFFSET, descriptor);
    requests.set(
        JAVA_LONG,
        offset + REQUEST_BUFFER_OFFSET,
        buffers.address() + (long) index * BUFFER_LENGTH);
    requests.set(JAVA_LONG, offset + REQUEST_BYTE_COUNT_OFFSET, length);
    requests.set(JAVA_LONG, offset + REQUEST_POSITION_OFFSET, read.position - skipped);
    return true;
  }
}
