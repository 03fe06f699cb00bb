package io.lodestar.core.protocol;

import com.google.common.collect.Collections2;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Tells the repetition of a write from another write that reuses its idempotency key. */
public final class WriteFingerprints {
  /** The fingerprint of a session that has no idempotency key. */
  public static final long NONE = 0;

  /** How a write relates to the one that a fingerprint stands for. */
  public enum Match {
    SAME,
    DIFFERENT,
    UNKNOWN
  }

  /**
   * The JSON fields, by the kind of their conditions. {@code IF_ABSENT} shares that of {@code
   * IF_EXISTS}.
   */
  private static final List<Integer> CONDITION_FIELDS =
      List.of(OperationWriter.IF_EXISTS, OperationWriter.IF_VERSION, OperationWriter.IF_COLUMN);

  private WriteFingerprints() {}

  /**
   * Returns a positive, even hash of an encoded write. It does not change when a column is added
   * between two attempts, although an upsert's encoding does, nor with the order of the conditions.
   */
  public static long computeFingerprint(Schema schema, byte[] write) {
    return (hashWrite(schema, write, Arrays::compare) & ~1L) | 2;
  }

  /** Returns whether a release up to transport version 2 computed {@code fingerprint}. */
  public static boolean isLegacy(long fingerprint) {
    return fingerprint % 2 != 0;
  }

  /** Compares the single write of {@code batch} with the one that has {@code storedFingerprint}. */
  public static Match compareBatch(Schema schema, WriteRequestBatch batch, long storedFingerprint) {
    if (batch.fingerprint() == storedFingerprint) {
      return Match.SAME;
    }
    if (!isLegacy(storedFingerprint)) {
      return Match.DIFFERENT;
    }
    try {
      return compareWithLegacy(
          schema,
          new ByteReader(batch.frame(), batch.operationsOffset(), batch.operationsLength())
              .readSizedBytes(),
          storedFingerprint);
    } catch (IllegalArgumentException | MalformedDataException e) {
      // An invalid write has no fingerprint.
      return Match.DIFFERENT;
    }
  }

  /**
   * Legacy fingerprints depend on the order of the conditions. Release 0.2.0 also rounded the
   * constant of a comparison, which the current encoding no longer shows.
   */
  private static Match compareWithLegacy(Schema schema, byte[] write, long fingerprint) {
    List<Comparator<byte[]>> orders = new ArrayList<>();
    orders.add(Comparator.comparingInt(unused -> 0));
    for (List<Integer> fields : Collections2.permutations(CONDITION_FIELDS)) {
      orders.add(
          Comparator.comparingInt(
              condition ->
                  fields.indexOf(
                      condition[0] == OperationWriter.IF_ABSENT
                          ? OperationWriter.IF_EXISTS
                          : (int) condition[0])));
    }
    if (orders.stream().anyMatch(order -> (hashWrite(schema, write, order) | 1) == fingerprint)) {
      return Match.SAME;
    }
    var operations = new OperationReader(schema);
    operations.wrap(write, 0, write.length);
    while (operations.next()) {
      if (operations.hasConditions()) {
        return Match.UNKNOWN;
      }
    }
    return Match.DIFFERENT;
  }

  private static long hashWrite(Schema schema, byte[] write, Comparator<byte[]> conditionOrder) {
    Hasher hasher = Hashing.sha256().newHasher();
    var operations = new OperationReader(schema);
    operations.wrap(write, 0, write.length);
    int position = 0;
    while (operations.next()) {
      hasher.putBytes(write, position, operations.getConditionsOffset() - position);
      position = operations.getConditionsOffset();
      List<byte[]> conditions = operations.listConditions();
      conditions.sort(conditionOrder);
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
