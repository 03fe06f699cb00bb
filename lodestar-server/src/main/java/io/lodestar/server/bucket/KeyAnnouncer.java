package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.index.BucketIndex;

/**
 * Announces the keys of writes to the index before they are evaluated, so that CPU cache misses
 * overlap.
 */
final class KeyAnnouncer {
  private final Schema schema;
  private final BucketIndex index;
  private final ByteReader operations = new ByteReader();
  private final ByteReader operation = new ByteReader();

  KeyAnnouncer(Schema schema, BucketIndex index) {
    this.schema = schema;
    this.index = index;
  }

  void announce(WriteRun run) {
    byte[] frame = run.frame();
    operations.wrap(frame, run.operationsOffset(), run.operationsLength());
    try {
      while (operations.hasRemaining()) {
        int length = operations.readVarInt();
        operation.wrap(frame, operations.skip(length), length);
        if (operation.readByte() != OperationWriter.BATCH) {
          int keyLength = operation.readVarInt();
          int keyOffset = operation.getPosition();
          for (int slot = 0; slot < schema.getBucketKeyColumnCount(); slot++) {
            int width = schema.getWidth(schema.getKeyColumn(slot));
            operation.skip(width == DataType.VARIABLE_WIDTH ? operation.readVarInt() : width);
          }
          int prefixLength = operation.getPosition() - keyOffset;
          operation.skip(keyLength - prefixLength);
          index.prefetch(
              frame, keyOffset, keyLength, Schema.hashKey(frame, keyOffset, prefixLength));
        }
      }
    } catch (MalformedDataException e) {
      // Evaluation rejects the write.
    }
    operations.clear();
    operation.clear();
  }
}
