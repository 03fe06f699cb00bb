package io.lodestar.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Overlaps reads of {@link DirectFile}s with one submission and one wait. A thread per read would
 * cost a wake-up and a device notification each. Whatever it cannot read is read synchronously,
 * which also yields the proper exception.
 */
final class BatchReader {
  static final int MAX_READ_COUNT = AioContext.SLOT_COUNT;

  /** As many contexts as were ever in use at once. They last as long as the process. */
  private static final Deque<AioContext> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

  private BatchReader() {}

  /** Returns whether the platform and the kernel offer asynchronous I/O. */
  static boolean isAvailable() {
    if (!SystemCalls.IS_SUPPORTED) {
      return false;
    }
    AioContext context = takeContext();
    IDLE_CONTEXTS.addFirst(context);
    return context.isAvailable();
  }

  static void readAll(List<FileRead> reads) {
    checkArgument(
        reads.size() <= MAX_READ_COUNT,
        "%s reads exceed the limit of %s",
        reads.size(),
        MAX_READ_COUNT);
    AioContext context = takeContext();
    runBatch(context, reads);
    IDLE_CONTEXTS.addFirst(context);
  }

  private static AioContext takeContext() {
    return Objects.requireNonNullElseGet(IDLE_CONTEXTS.pollFirst(), AioContext::new);
  }

  private static void runBatch(AioContext context, List<FileRead> reads) {
    long preparedMask = 0;
    for (int slot = 0; slot < reads.size(); slot++) {
      FileRead read = reads.get(slot);
      if (context.tryPrepareRead(slot, read.file, read.position, read.length)) {
        preparedMask |= 1L << slot;
      }
    }
    long completedMask = 0;
    int pendingCount = Long.bitCount(preparedMask & ~context.submitReads(preparedMask));
    while (pendingCount > 0) {
      int eventCount = context.takeEvents(pendingCount);
      pendingCount -= eventCount;
      for (int event = 0; event < eventCount; event++) {
        int slot = context.getEventSlot(event);
        if (context.tryCopyData(event, reads.get(slot).target)) {
          completedMask |= 1L << slot;
        }
      }
    }
    for (int slot = 0; slot < reads.size(); slot++) {
      if ((completedMask & 1L << slot) == 0) {
        reads.get(slot).readSynchronously();
      }
    }
  }
}
