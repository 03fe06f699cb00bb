package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A transaction as its client sends it: the one write of a request batch with an idempotency key,
 * to the bucket of {@link #selectCoordinator}. It has one {@link TransactionPart} for each bucket.
 *
 * <pre>
 * transaction  byte KIND, varint operationCount, parts in ascending order of groupId
 * part         varlong groupId, varint schemaId, varint count, count × byte operationIndex,
 *              varint length, batch
 * </pre>
 *
 * The coordinator retries after conflicts until the request's deadline. An applied transaction gets
 * {@link Responses.Handler#onTransactionResult}. Any other outcome is that of a keyed write, in
 * which an unmet condition always has the 1-based number of its operation.
 */
public final class EncodedTransaction {
  /** The first byte, which no operation or writer command has. */
  public static final int KIND = 11;

  /** The fingerprint for a key that the client has generated, and that nobody else can repeat. */
  public static final long UNCHECKED_FINGERPRINT = 2;

  /** Follows the index of an operation in the rejection of a transaction on a dropped table. */
  public static final String DROPPED_ERROR = "the table was dropped";

  /** A valid single operation of {@link OperationWriter}, for the schema of {@code table}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Element(TableInfo table, byte[] operation) {}

  private final List<Element> elements;
  private final long[] bucketKeyHashes;
  private final int[] buckets;

  /** By group id, the indexes of a part's operations. */
  private final Map<Long, List<Integer>> parts = new TreeMap<>();

  private final byte[] bytes;

  /** Throws {@link IllegalArgumentException} if the transaction is empty or too large. */
  public EncodedTransaction(List<Element> elements) {
    checkOperationCount(elements.size());
    this.elements = List.copyOf(elements);
    bucketKeyHashes = new long[elements.size()];
    buckets = new int[elements.size()];
    int capacity = 0;
    for (int index = 0; index < buckets.length; index++) {
      TableInfo table = elements.get(index).table();
      byte[] operation = elements.get(index).operation();
      checkArgument(
          operation[0] < OperationWriter.BATCH, "ops[%s]: expected a single operation", index);
      bucketKeyHashes[index] = OperationWriter.hashBucketKey(table.schema(), operation, 0);
      buckets[index] = Schema.getBucket(bucketKeyHashes[index], table.bucketCount());
      parts
          .computeIfAbsent(table.getGroupId(buckets[index]), unused -> new ArrayList<>(2))
          .add(index);
      capacity += operation.length + 20;
      checkArgument(
          capacity <= Limits.MAX_OPERATION_BYTES - 1024,
          "ops[%s]: the transaction is too large: its limit is %s bytes",
          index,
          Limits.MAX_OPERATION_BYTES);
    }
    var output = new ByteWriter(capacity + 2);
    output.writeByte(KIND);
    output.writeVarInt(buckets.length);
    parts.forEach((groupId, indexes) -> writePart(output, groupId, indexes));
    bytes = output.toByteArray();
  }

  public static void checkOperationCount(int count) {
    checkArgument(
        count >= 1 && count <= Limits.MAX_TRANSACTION_OPERATION_COUNT,
        "the transaction has %s operations; expected 1 to %s",
        count,
        Limits.MAX_TRANSACTION_OPERATION_COUNT);
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getBucket(int operationIndex) {
    return buckets[operationIndex];
  }

  /**
   * Returns the index of the operation whose bucket coordinates, and remembers the key. The choice
   * spreads the transactions on one popular row. It depends on no table id, so a repetition finds
   * the key even after another of its tables was restored.
   */
  public int selectCoordinator(KeyIdentity key) {
    long maxWeight = Long.MIN_VALUE;
    int selectedIndex = 0;
    for (int index = 0; index < bucketKeyHashes.length; index++) {
      // The key's id depends on the interface, and only its time does not.
      long weight =
          Hashing.murmur3_128().hashLong(bucketKeyHashes[index] + key.creationMillis()).asLong();
      if (weight > maxWeight) {
        maxWeight = weight;
        selectedIndex = index;
      }
    }
    return selectedIndex;
  }

  /** Like {@link WriteFingerprints#computeFingerprint}, for the whole transaction. */
  public long computeFingerprint() {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Element element : elements) {
      hasher
          .putInt(element.table().id())
          .putLong(
              WriteFingerprints.computeFingerprint(element.table().schema(), element.operation()));
    }
    return (hasher.hash().asLong() >>> 1 & ~1L) | 2;
  }

  /** Returns the offset of each operation, from the first offset of each part. */
  public long[] computeOffsets(long[] partOffsets) {
    checkArgument(
        partOffsets.length == parts.size(),
        "the result has %s offsets for %s parts",
        partOffsets.length,
        parts.size());
    long[] offsets = new long[buckets.length];
    int partIndex = 0;
    for (List<Integer> indexes : parts.values()) {
      long offset = partOffsets[partIndex++];
      for (int index : indexes) {
        offsets[index] = offset++;
      }
    }
    return offsets;
  }

  private void writePart(ByteWriter output, long groupId, List<Integer> indexes) {
    output.writeVarLong(groupId);
    Schema schema = elements.get(indexes.get(0)).table().schema();
    output.writeVarInt(schema.getId());
    output.writeVarInt(indexes.size());
    for (int index : indexes) {
      checkArgument(
          elements.get(index).table().schema().getId() == schema.getId(),
          "ops[%s]: the operations on one table must use one schema",
          index);
      output.writeByte(index);
    }
    int lengthOffset = output.reserve(1);
    OperationWriter.writeBatchHeader(output, indexes.size());
    indexes.forEach(index -> output.writeBytes(elements.get(index).operation()));
    output.finishSizedSection(lengthOffset);
  }
}
