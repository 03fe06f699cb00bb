package io.lodestar.server.rebuild;

import com.google.common.primitives.Ints;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.SlotQueue;
import io.lodestar.server.network.SendWindows;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.IoClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Bounds the copies of indexes that a node's shards receive and send. Thread-safe. See
 * journal/index-transfer.md.
 */
public final class TransferService {
  /** More copies at once would only delay the first to finish. */
  private static final int MAX_COPY_COUNT = 4;

  /** Urgent requests may take as many again. */
  private static final int MAX_RECEIVER_COUNT = 8;

  /** A load's rows are flushed and merged, so more would only take the disk from the copies. */
  private static final int MAX_OVERFLOW_LOAD_COUNT = 2;

  /** Each takes its share of the device's time. */
  private static final int WRITE_QUEUE_COUNT = 2;

  /** Two disk requests, which halves the thread handovers per byte. */
  private static final int MAX_FRAME_LENGTH = 2 * DiskScheduler.REQUEST_LENGTH;

  private final SendWindows sendWindows;
  private final int frameLength;
  private final Throttle receiveThrottle;
  private final Throttle sendThrottle;
  private final SlotQueue copies = new SlotQueue(MAX_COPY_COUNT);
  private final List<Executor> writeQueues = new ArrayList<>();
  private final int[] writerCounts = new int[WRITE_QUEUE_COUNT];
  private int receiverCount;
  private final Set<EventLoop> overflowLoops = new HashSet<>();

  /** {@code maxBytesPerSecond} limits each direction. */
  public TransferService(
      DiskScheduler diskScheduler, SendWindows sendWindows, long maxBytesPerSecond) {
    frameLength = (int) Math.min(MAX_FRAME_LENGTH, maxBytesPerSecond);
    receiveThrottle = new Throttle(maxBytesPerSecond);
    sendThrottle = new Throttle(maxBytesPerSecond);
    this.sendWindows = sendWindows;
    for (int i = 0; i < WRITE_QUEUE_COUNT; i++) {
      writeQueues.add(
          diskScheduler.newBackgroundQueue(
              "index-receive", IoClass.TRANSFER, () -> IoClass.PEER_COPY_BACKLOG));
    }
  }

  SendWindows getSendWindows() {
    return sendWindows;
  }

  /** Returns the length of the rows in a frame: at most a second of the rate limit. */
  int getFrameLength() {
    return frameLength;
  }

  Throttle getReceiveThrottle() {
    return receiveThrottle;
  }

  Throttle getSendThrottle() {
    return sendThrottle;
  }

  SlotQueue getCopies() {
    return copies;
  }

  /** Returns the disk queue that has the fewest writers. {@link #releaseWriteQueue} must follow. */
  synchronized Executor acquireWriteQueue() {
    int queueIndex = Ints.indexOf(writerCounts, Ints.min(writerCounts));
    writerCounts[queueIndex]++;
    return writeQueues.get(queueIndex);
  }

  synchronized void releaseWriteQueue(Executor queue) {
    writerCounts[writeQueues.indexOf(queue)]--;
  }

  synchronized boolean tryAddReceiver(boolean isUrgent) {
    boolean hasCapacity = receiverCount < (isUrgent ? 2 : 1) * MAX_RECEIVER_COUNT;
    receiverCount += hasCapacity ? 1 : 0;
    return hasCapacity;
  }

  /** A slot that is free only between two copies does not make this true. */
  synchronized boolean isSenderIdle() {
    return receiverCount < MAX_RECEIVER_COUNT / 2;
  }

  synchronized void removeReceiver() {
    receiverCount--;
  }

  /** Lets one bucket per shard, whose peers are busy, load from cold history. */
  synchronized boolean tryStartOverflowLoad(EventLoop shardLoop) {
    return overflowLoops.size() < MAX_OVERFLOW_LOAD_COUNT && overflowLoops.add(shardLoop);
  }

  synchronized void endOverflowLoad(EventLoop shardLoop) {
    overflowLoops.remove(shardLoop);
  }
}
