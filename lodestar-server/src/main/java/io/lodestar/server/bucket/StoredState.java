package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * What a bucket stores atomically with its index: a restart replays only the log after it.
 *
 * @param indexedOffset the offset that the stored rows reflect, or {@link IndexTarget#INCOMPLETE}
 */
record StoredState(LogState logState, HotLogIndex hotLogIndex, long indexedOffset) {
  static StoredState ofEmptyBucket() {
    LogState logState = new LogState();
    return new StoredState(logState, new HotLogIndex(logState.getPosition()), 0);
  }

  byte[] encode(long durableKeyBlock) {
    ByteWriter output = new ByteWriter(1024);
    logState.write(logState.getPosition(), durableKeyBlock, output);
    hotLogIndex.write(output);
    output.writeLong(indexedOffset);
    return output.toByteArray();
  }

  static StoredState decode(byte[] encoded, KeyStore.BlockSource keyBlocks) {
    ByteReader input = new ByteReader(encoded);
    return new StoredState(
        LogState.read(input, keyBlocks), HotLogIndex.read(input), input.readLong());
  }
}
