package io.lodestar.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A context of Linux's asynchronous I/O, with a request and an aligned buffer for each of its
 * slots. Used by one thread at a time.
 */
final class AioContext {
  static final int BUFFER_LENGTH = 6 * DirectFile.PAGE_LENGTH;

  // The layouts of struct iocb and struct io_event. The opcode of a read is zero.
  private static final long REQUEST_LENGTH = 64;
  private static final long REQUEST_READ_FLAGS_OFFSET = 12;
  private static final long REQUEST_DESCRIPTOR_OFFSET = 20;
  private static final long REQUEST_BUFFER_OFFSET = 24;
  private static final long REQUEST_BYTE_COUNT_OFFSET = 32;
  private static final long REQUEST_POSITION_OFFSET = 40;
  private static final long REQUEST_FLAGS_OFFSET = 56;
  private static final long REQUEST_EVENT_DESCRIPTOR_OFFSET = 60;
  private static final long EVENT_LENGTH = 32;
  private static final long EVENT_RESULT_OFFSET = 16;
  private static final int RWF_NOWAIT = 8;
  private static final int IOCB_FLAG_RESFD = 1;

  private final int slotCount;
  private final long context;

  /** Only {@link #close} frees it, because the kernel may write to an unreachable buffer. */
  private final Arena arena = Arena.ofShared();

  private final MemorySegment requests;
  private final MemorySegment requestPointers;
  private final MemorySegment events;
  private final MemorySegment buffers;
  private final int[] skippedLengths;
  private final int[] lengths;

  AioContext(int slotCount) {
    this.slotCount = slotCount;
    context = LinuxCalls.createContext(slotCount);
    requests = arena.allocate(slotCount * REQUEST_LENGTH, Long.BYTES);
    requestPointers = arena.allocate(JAVA_LONG, slotCount);
    events = arena.allocate(slotCount * EVENT_LENGTH, Long.BYTES);
    buffers = arena.allocate((long) slotCount * BUFFER_LENGTH, DirectFile.PAGE_LENGTH);
    skippedLengths = new int[slotCount];
    lengths = new int[slotCount];
  }

  /** Returns false if the kernel has refused the context. */
  boolean isAvailable() {
    return context != 0;
  }

  /** Makes every read signal {@code eventDescriptor}, and fail where its submission would block. */
  void enableNonBlockingReads(int eventDescriptor) {
    for (long offset = 0; offset < requests.byteSize(); offset += REQUEST_LENGTH) {
      requests.set(JAVA_INT, offset + REQUEST_READ_FLAGS_OFFSET, RWF_NOWAIT);
      requests.set(JAVA_INT, offset + REQUEST_FLAGS_OFFSET, IOCB_FLAG_RESFD);
      requests.set(JAVA_INT, offset + REQUEST_EVENT_DESCRIPTOR_OFFSET, eventDescriptor);
    }
  }

  /** Returns false if {@code file} is not an open {@link DirectFile}, or the read is too long. */
  boolean tryPrepareRead(int slot, DiskFile file, long position, int length) {
    int skippedLength = (int) (position % DirectFile.PAGE_LENGTH);
    int descriptor = file instanceof DirectFile direct ? direct.getReadDescriptor() : -1;
    if (descriptor < 0 || length > BUFFER_LENGTH - skippedLength) {
      return false;
    }
    skippedLengths[slot] = skippedLength;
    lengths[slot] = length;
    long offset = slot * REQUEST_LENGTH;
    requests.set(JAVA_LONG, offset, slot);
    requests.set(JAVA_INT, offset + REQUEST_DESCRIPTOR_OFFSET, descriptor);
    requests.set(
        JAVA_LONG, offset + REQUEST_BUFFER_OFFSET, buffers.address() + (long) slot * BUFFER_LENGTH);
    requests.set(
        JAVA_LONG,
        offset + REQUEST_BYTE_COUNT_OFFSET,
        DirectFile.roundUpToPage(skippedLength + length));
    requests.set(JAVA_LONG, offset + REQUEST_POSITION_OFFSET, position - skippedLength);
    return true;
  }

  /**
   * Submits prepared reads with one system call, and returns how many of the first were accepted.
   */
  int submitReads(IntList slots) {
    for (int index = 0; index < slots.size(); index++) {
      requestPointers.setAtIndex(
          JAVA_LONG, index, requests.address() + slots.getInt(index) * REQUEST_LENGTH);
    }
    return slots.isEmpty()
        ? 0
        : Math.max(0, LinuxCalls.submitRequests(context, slots.size(), requestPointers.address()));
  }

  /** Returns the number of events that it took. Does not block. */
  int takeEvents() {
    // With a valid context, only a signal fails the call.
    return Math.max(0, LinuxCalls.takeEvents(context, slotCount, events.address()));
  }

  int getEventSlot(int event) {
    return (int) events.get(JAVA_LONG, event * EVENT_LENGTH);
  }

  /** Copies the data of an event to {@code target}. Returns false after a failed or short read. */
  boolean tryCopyData(int event, byte[] target) {
    int slot = getEventSlot(event);
    long byteCount = events.get(JAVA_LONG, event * EVENT_LENGTH + EVENT_RESULT_OFFSET);
    if (byteCount < skippedLengths[slot] + lengths[slot]) {
      return false;
    }
    long offset = (long) slot * BUFFER_LENGTH + skippedLengths[slot];
    MemorySegment.copy(buffers, JAVA_BYTE, offset, target, 0, lengths[slot]);
    return true;
  }

  /** Blocks until the reads in progress have ended, and frees the buffers. */
  void close() {
    if (isAvailable()) {
      LinuxCalls.destroyContext(context);
    }
    arena.close();
  }
}
