package io.lodestar.client.internal.dispatch;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/** The write frame and the lookup frame that a link is filling. All links of a client share it. */
final class RequestFrames {
  /** A frame is sent at this size, so that the shard starts on it while the next one travels. */
  private static final int TARGET_FRAME_BYTES = 128 << 10;

  private final int maxRowCount;
  private final ByteWriter writeFrame = new ByteWriter();
  private final ByteWriter lookupFrame = new ByteWriter();
  private final List<LookupQueue> keyLookupQueues = new ArrayList<>();
  private int writeCount;
  private int lookupCount;
  private long sendNanos;

  RequestFrames(int maxRowCount) {
    this.maxRowCount = maxRowCount;
    writeFrame.writeByte(FrameType.WRITE);
    lookupFrame.writeByte(FrameType.LOOKUP);
  }

  /** Sets the time that the requests of one flush share, so that they read no clock. */
  void setSendNanos(long nanos) {
    sendNanos = nanos;
  }

  long getSendNanos() {
    return sendNanos;
  }

  ByteWriter getWriteFrame() {
    return writeFrame;
  }

  ByteWriter getLookupFrame() {
    return lookupFrame;
  }

  /** Returns whether one more write fits after those of a request batch that is not yet encoded. */
  boolean hasWriteSpace(int batchCount, int runBytes) {
    return writeCount + batchCount < maxRowCount
        && writeFrame.getLength() + runBytes < TARGET_FRAME_BYTES;
  }

  boolean hasSpace(RequestKind kind) {
    return kind == RequestKind.WRITE
        ? hasWriteSpace(0, 0)
        : lookupCount < maxRowCount && lookupFrame.getLength() < TARGET_FRAME_BYTES;
  }

  void recordWrites(int count) {
    writeCount += count;
  }

  void recordLookup(Lookup lookup) {
    lookupCount++;
    // A queue encodes its lookups in one run. Only a shard serves pages, with its own ReadIndex.
    if (lookup instanceof KeyLookup
        && (keyLookupQueues.isEmpty()
            || !keyLookupQueues.get(keyLookupQueues.size() - 1).equals(lookup.queue))) {
      keyLookupQueues.add(lookup.getQueue());
    }
  }

  /** Returns the queues that have a key lookup in the lookup frame. */
  List<LookupQueue> getKeyLookupQueues() {
    return keyLookupQueues;
  }

  /** Sends and empties the frames, lookups first, and returns the number of writes. */
  int send(Connection connection) {
    if (lookupCount > 0) {
      connection.send(lookupFrame);
    }
    if (writeFrame.getLength() > 1) {
      connection.send(writeFrame);
    }
    int sentWriteCount = writeCount;
    lookupFrame.truncate(1);
    writeFrame.truncate(1);
    keyLookupQueues.clear();
    lookupCount = 0;
    writeCount = 0;
    return sentWriteCount;
  }
}
