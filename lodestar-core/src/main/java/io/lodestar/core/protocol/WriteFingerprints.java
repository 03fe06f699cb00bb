package io.lodestar.core.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.List;

/** Tells the repetition of a write from another write that reuses its idempotency key. */
public final class WriteFingerprints {
  /** The fingerprint of a session that has no idempotency key. */
  public static final long NONE = 0;

  private WriteFingerprints() {}

  /**
   * Returns a positive, even hash of an encoded write. It does not change when a column is added
   * between two attempts, although an upsert's encoding does, nor with the order of the conditions.
   */
  public static long computeFingerprint(Schema schema, byte[] write) {
    return (hashWrite(schema, write) & ~1L) | 2;
  }

  private static long hashWrite(Schema schema, byte[] write) {
    Hasher hasher = Hashing.sha256().newHasher();
    var operations = new OperationReader(schema);
    operations.wrap(write, 0, write.length);
    int position = 0;
    while (operations.next()) {
      hasher.putBytes(write, position, operations.getConditionsOffset() - position);
      position = operations.getConditionsOffset();
      List<byte[]> conditions = operations.listConditions();
      conditions.sort(Arrays::compare);
      for (byte[] condition : conditions) {
        hasher.putBytes(condition);
        position += condition.length;
      }
      if (operations.getKind() == OperationWriter.UPSERT) {
        int offset = operations.getValueOffset();
        int length = operations.getValueLength();
        hasher.putBytes(write, position, offset - Bytes.getVarIntLength(length) - position);
        hashValue(hasher, write, offset, length);
        position = offset + length;
      }
    }
    return hasher.putBytes(write, position, write.length - position).hash().asLong() >>> 1;
  }

  /** Hashes only the slots that are not null. */
  private static void hashValue(Hasher hasher, byte[] array, int offset, int length) {
    var value = new ByteReader();
    value.wrap(array, offset, length);
    int slotCount = value.readVarInt();
    int bitmapOffset = value.skip((slotCount + 7) / 8);
    for (int slot = 0; slot < slotCount; slot++) {
      if ((array[bitmapOffset + slot / 8] & (1 << (slot % 8))) == 0) {
        hasher.putInt(slot);
      }
    }
    hasher.putInt(~value.getRemaining()).putBytes(array, value.getPosition(), value.getRemaining());
  }
}
