package io.lodestar.storage.disk;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link DirectFile}s from an event loop. The kernel wakes the loop, so a read involves no
 * other thread. It refuses a request that would block the loop. Confined to that loop. See
 * journal/index-latency.md.
 */
public final class AsyncReader {
  /** Receives the outcome of one read. */
  public interface Callback {
    /** The data starts at offset 0, and is valid during the call. It must not be changed. */
    void onRead(byte[] data);

    /** The read needs a blocking call, which also yields the exception if there is one. */
    void onRefused();
  }

  private record Read(DiskFile file, int length, List<Callback> callbacks) {}

  private final AioContext context;
  private final Runnable onCompletions;
  private final byte[] data = new byte[AioContext.BUFFER_LENGTH];
  private final @Nullable Read[] reads;
  private final long[] positions;
  private final long[] pendingNanos;
  private final BitSet usedSlots = new BitSet();
  private final IntArrayList unsubmittedSlots = new IntArrayList();
  private int pendingCount;
  private boolean isClosed;

  private AsyncReader(int maxReadCount, Runnable onCompletions) {
    this.onCompletions = onCompletions;
    context = new AioContext(maxReadCount);
    reads = new Read[maxReadCount];
    positions = new long[maxReadCount];
    pendingNanos = new long[maxReadCount];
  }

  /**
   * Returns null if {@code loop} or the kernel lacks support. Blocks, and may run on any thread.
   *
   * @param maxReadCount the number of reads that may be in progress
   * @param onCompletions runs after each group of completions, and must call {@link #submitReads}
   */
  public static @Nullable AsyncReader tryOpen(
      EventLoop loop, int maxReadCount, Runnable onCompletions) {
    if (!SystemCalls.IS_SUPPORTED) {
      return null;
    }
    var reader = new AsyncReader(maxReadCount, onCompletions);
    int eventDescriptor =
        reader.context.isAvailable() ? loop.openEventDescriptor(reader::completeReads) : -1;
    if (eventDescriptor < 0) {
      reader.close();
      return null;
    }
    reader.context.enableNonBlockingReads(eventDescriptor);
    return reader;
  }

  /** Returns the number of reads that are added and not complete. */
  public int getPendingCount() {
    return pendingCount;
  }

  /** Returns how many of the pending reads wait for {@link #submitReads}. */
  public int getUnsubmittedCount() {
    return unsubmittedSlots.size();
  }

  /** Adds {@code tickNanos} to the age of each pending read, and returns the greatest, or 0. */
  public long advanceClock(long tickNanos) {
    long maxNanos = 0;
    for (int slot = usedSlots.nextSetBit(0); slot >= 0; slot = usedSlots.nextSetBit(slot + 1)) {
      pendingNanos[slot] += tickNanos;
      maxNanos = Math.max(maxNanos, pendingNanos[slot]);
    }
    return maxNanos;
  }

  /**
   * Prepares a read of an immutable range, joins an pending one that covers it, or refuses it at
   * once. {@code file} must stay open until {@link #submitReads}, from which on the kernel holds
   * its own reference.
   *
   * @return whether the device gets another read
   */
  @CanIgnoreReturnValue
  public boolean addRead(DiskFile file, long position, int length, Callback callback) {
    for (int slot = isClosed ? -1 : usedSlots.length() - 1; slot >= 0; slot--) {
      Read read = positions[slot] == position ? reads[slot] : null;
      if (read != null && read.file().equals(file) && read.length() >= length) {
        read.callbacks().add(callback);
        return false;
      }
    }
    int slot = usedSlots.nextClearBit(0);
    if (isClosed || slot == reads.length || !context.tryPrepareRead(slot, file, position, length)) {
      callback.onRefused();
      return false;
    }
    List<Callback> callbacks = new ArrayList<>(1);
    callbacks.add(callback);
    reads[slot] = new Read(file, length, callbacks);
    positions[slot] = position;
    pendingNanos[slot] = 0;
    usedSlots.set(slot);
    pendingCount++;
    unsubmittedSlots.add(slot);
    return true;
  }

  /** Starts the added reads with one system call and one notification of the device. */
  public void submitReads() {
    int acceptedCount = isClosed ? unsubmittedSlots.size() : context.submitReads(unsubmittedSlots);
    int[] refusedSlots =
        Arrays.copyOfRange(unsubmittedSlots.elements(), acceptedCount, unsubmittedSlots.size());
    unsubmittedSlots.clear();
    for (int slot : refusedSlots) {
      releaseSlot(slot).forEach(Callback::onRefused);
    }
  }

  /** Blocks until the kernel has released the buffers. The pending reads get no callback. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      context.close();
    }
  }

  private void completeReads() {
    int eventCount = isClosed ? 0 : context.takeEvents();
    for (int event = 0; event < eventCount && !isClosed; event++) {
      boolean hasData = context.tryCopyData(event, data);
      for (Callback callback : releaseSlot(context.getEventSlot(event))) {
        if (hasData) {
          callback.onRead(data);
        } else {
          callback.onRefused();
        }
      }
    }
    if (eventCount > 0) {
      onCompletions.run();
    }
  }

  private List<Callback> releaseSlot(int slot) {
    Read read = requireNonNull(reads[slot]);
    reads[slot] = null;
    usedSlots.clear(slot);
    pendingCount--;
    return read.callbacks();
  }
}
