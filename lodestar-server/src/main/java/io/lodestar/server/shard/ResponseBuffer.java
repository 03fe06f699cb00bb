package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.ReplicaHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Collects the responses to one connection, and sends them as one frame per loop iteration.
 *
 * <p>On a slow network, the results of writes wait up to four round trips after the previous frame,
 * unless a lookup's answer takes them along. Fewer packets shorten the round trip where packets
 * cause it (journal/packet-rate.md). A client that waits for each result is never delayed, since
 * its write takes that long.
 */
final class ResponseBuffer {
  private static final int TARGET_FRAME_BYTES = 128 << 10;
  private static final int MIN_RETAINED_CAPACITY = 1 << 10;
  private static final int MAX_RETAINED_CAPACITY = 32 << 10;

  private static final long MAX_RESULT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long DEFERRAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Waits for the next frame. */
  interface SendListener {
    /** Responses in {@code precedingFrame} reach the client just before those of that frame. */
    void beforeSend(ByteWriter precedingFrame, long nowNanos);
  }

  private record DeferredTask(Runnable task, Runnable onTimeout, long deadlineNanos) {}

  private final EventLoop loop;
  private final ReplicaHost host;
  private final MemoryAccount memory;
  private final ClientChannel channel;
  private final Consumer<ByteWriter> trailerWriter;
  private final ByteWriter frame = new ByteWriter();
  private final ArrayDeque<DeferredTask> deferredTasks = new ArrayDeque<>();
  private final List<SendListener> sendListeners = new ArrayList<>(0);
  private final Runnable flushTask = this::runScheduledFlush;
  private final Runnable resultFlushTask = this::flushResults;
  private int retainedBytes;

  private long holdEndNanos;
  private boolean flushScheduled;
  private boolean resultFlushScheduled;
  private boolean expiryScheduled;

  private boolean closed;

  /** {@code trailerWriter} may append to each frame just before it is sent. */
  ResponseBuffer(
      EventLoop loop,
      ReplicaHost host,
      ClientChannel channel,
      MemoryAccount memory,
      Consumer<ByteWriter> trailerWriter) {
    this.trailerWriter = trailerWriter;
    this.host = host;
    this.memory = memory;
    this.loop = loop;
    this.channel = channel;
  }

  ByteWriter getFrame() {
    requestFlush();
    return openFrame();
  }

  void requestFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.executeBeforeFlush(flushTask);
    }
  }

  /**
   * Writes that have waited {@code queueingNanos} for their turn may wait an eighth of that for
   * more results.
   */
  ByteWriter getResultFrame(long queueingNanos) {
    if (!resultFlushScheduled) {
      resultFlushScheduled = true;
      holdEndNanos = loop.getNanoTime() + Math.min(queueingNanos / 8, MAX_HOLD_NANOS);
      host.runAfterApplying(resultFlushTask);
    }
    return openFrame();
  }

  void addSendListener(SendListener listener) {
    sendListeners.add(listener);
  }

  boolean isCongested() {
    return !closed && !channel.isWritable();
  }

  void runWhenDrained(Runnable task, Runnable onTimeout) {
    deferredTasks.addLast(
        new DeferredTask(task, onTimeout, loop.getNanoTime() + DEFERRAL_TIMEOUT_NANOS));
    scheduleExpiry();
  }

  void onWritable() {
    while (!deferredTasks.isEmpty() && !isCongested()) {
      deferredTasks.removeFirst().task().run();
    }
  }

  void onClose() {
    closed = true;
    // The credit of answered lookups is freed with their frame.
    flush();
    onWritable();
  }

  private void scheduleExpiry() {
    if (!expiryScheduled && !deferredTasks.isEmpty()) {
      expiryScheduled = true;
      loop.schedule(DEFERRAL_TIMEOUT_NANOS / 4, this::expireTasks);
    }
  }

  private void expireTasks() {
    expiryScheduled = false;
    long nowNanos = loop.getNanoTime();
    while (!deferredTasks.isEmpty() && nowNanos - deferredTasks.getFirst().deadlineNanos() >= 0) {
      deferredTasks.removeFirst().onTimeout().run();
    }
    scheduleExpiry();
  }

  private ByteWriter openFrame() {
    if (frame.getLength() >= TARGET_FRAME_BYTES) {
      flush();
    }
    if (frame.getLength() == 0) {
      frame.writeByte(FrameType.RESPONSE);
    }
    return frame;
  }

  private void flushResults() {
    long intervalNanos = Math.min(4 * host.getRoundTripNanos(), MAX_RESULT_INTERVAL_NANOS);
    long delayNanos = holdEndNanos - loop.getNanoTime();
    if (delayNanos >= ClientChannel.MIN_DELAY_NANOS && frame.getLength() > 0) {
      loop.schedule(delayNanos, resultFlushTask);
    } else {
      resultFlushScheduled = false;
      flush(flushScheduled ? 0 : intervalNanos);
    }
  }

  /** Thousands of connections cannot each keep the buffer of their largest frame. */
  private void trimFrame() {
    memory.release(retainedBytes);
    frame.clearAndTrim(
        closed ? 0 : memory.isFull() ? MIN_RETAINED_CAPACITY : MAX_RETAINED_CAPACITY);
    retainedBytes = closed ? 0 : frame.getArray().length;
    memory.acquire(retainedBytes);
  }

  private void runScheduledFlush() {
    flushScheduled = false;
    flush();
  }

  void flush() {
    flush(0);
  }

  private void flush(long intervalNanos) {
    if (frame.getLength() == 0) {
      frame.writeByte(FrameType.RESPONSE);
    }
    trailerWriter.accept(frame);
    if (frame.getLength() > 1) {

      if (!sendListeners.isEmpty()) {
        notifySendListeners(intervalNanos);
      }
      sendFrame(frame, intervalNanos);
    }
    trimFrame();
  }

  private void notifySendListeners(long intervalNanos) {
    var precedingFrame = new ByteWriter();
    precedingFrame.writeByte(FrameType.RESPONSE);
    long nowNanos = loop.getNanoTime();
    sendListeners.forEach(listener -> listener.beforeSend(precedingFrame, nowNanos));
    sendListeners.clear();
    if (precedingFrame.getLength() > 1) {
      sendFrame(precedingFrame, intervalNanos);
    }
  }

  private void sendFrame(ByteWriter content, long intervalNanos) {
    // Nothing limits the answers to a closed connection, so they must not fill the network thread's
    // queue. An empty frame still returns their credit.
    channel.send(closed ? new byte[] {FrameType.RESPONSE} : content.toByteArray(), intervalNanos);
  }
}
