package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.index.BucketIndex;

/**
 * Prefetches the keys of writes in the index before they are evaluated, so that CPU cache misses
 * overlap.
 */
final class KeyPrefetcher {
  private final ByteReader operation = new ByteReader();

  /**
   * Prefetches the keys of up to {@code maxCount} of the sized {@code writes}, and returns their
   * number.
   */
  int prefetchKeys(Schema schema, ByteReader writes, int maxCount, BucketIndex index) {
    int count = 0;
    for (; count < maxCount && writes.hasRemaining(); count++) {
      int length = writes.readVarInt();
      operation.wrap(writes.getArray(), writes.skip(length), length);
      try {
        operation.skip(
            WriterCommands.getPrefixLength(operation.getArray(), operation.getPosition(), length));
        prefetchKey(schema, index);
      } catch (MalformedDataException e) {
        // Evaluation rejects the write.
      }
    }
    return count;
  }

  /** Prefetches the first key of a transaction's part, which usually has no other. */
  void prefetchPart(Schema schema, byte[] write, BucketIndex index) {
    operation.wrap(write, 0, write.length);
    try {
      operation.skip(1);
      operation.readVarInt();
      prefetchKey(schema, index);
    } catch (MalformedDataException e) {
      // Evaluation vetoes the part.
    }
  }

  void releaseInput() {
    operation.clear();
  }

  private void prefetchKey(Schema schema, BucketIndex index) {
    if (operation.readByte() >= OperationWriter.BATCH) {
      return;
    }
    int keyLength = operation.readVarInt();
    int keyOffset = operation.skip(keyLength);
    byte[] frame = operation.getArray();
    int prefixLength = keyLength;
    if (schema.getBucketKeyColumnCount() < schema.getKeyColumnCount()) {
      operation.wrap(frame, keyOffset, keyLength);
      for (int slot = 0; slot < schema.getBucketKeyColumnCount(); slot++) {
        int width = schema.getWidth(schema.getKeyColumn(slot));
        operation.skip(width == DataType.VARIABLE_WIDTH ? operation.readVarInt() : width);
      }
      prefixLength = operation.getPosition() - keyOffset;
    }
    index.prefetch(frame, keyOffset, keyLength, Schema.hashKey(frame, keyOffset, prefixLength));
  }
}
