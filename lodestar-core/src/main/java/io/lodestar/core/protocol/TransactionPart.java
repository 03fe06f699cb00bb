package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The operations of a transaction in one bucket. {@link EncodedTransaction} gives the layout.
 *
 * @param operationIndexes the index in the transaction of each of these operations, ascending
 * @param write the operations as a batch of {@link OperationWriter}, which is not yet validated.
 *     They need not share a bucket key.
 */
@SuppressWarnings("ArrayRecordComponent")
public record TransactionPart(long groupId, int schemaId, byte[] operationIndexes, byte[] write) {
  /**
   * Decodes the parts of a transaction, or throws {@link IllegalArgumentException} or {@link
   * MalformedDataException}.
   */
  public static List<TransactionPart> readParts(byte[] array, int offset, int length) {
    OperationWriter.checkOperationLength(length);
    var input = new ByteReader(array, offset, length);
    checkArgument(input.readByte() == EncodedTransaction.KIND, "the write is no transaction");
    int operationCount = input.readVarInt();
    EncodedTransaction.checkOperationCount(operationCount);
    List<TransactionPart> parts = new ArrayList<>();
    var missingIndexes = new BitSet();
    missingIndexes.set(0, operationCount);
    while (input.hasRemaining()) {
      var part =
          new TransactionPart(
              input.readVarLong(),
              input.readVarInt(),
              input.readSizedBytes(),
              input.readSizedBytes());
      part.checkOperationIndexes(missingIndexes);
      checkArgument(
          parts.isEmpty() || parts.get(parts.size() - 1).groupId < part.groupId,
          "the transaction's parts must ascend by groupId");
      parts.add(part);
    }
    checkArgument(missingIndexes.isEmpty(), "the transaction lacks operations %s", missingIndexes);
    return parts;
  }

  private void checkOperationIndexes(BitSet missingIndexes) {
    var header = new ByteReader(write);
    checkArgument(
        operationIndexes.length > 0
            && header.readByte() == OperationWriter.BATCH
            && header.readVarInt() == operationIndexes.length,
        "the part for groupId=%s must be a batch of its %s operations",
        groupId,
        operationIndexes.length);
    int previousIndex = -1;
    for (int index : operationIndexes) {
      checkArgument(
          index > previousIndex && missingIndexes.get(index),
          "operation index %s is out of range, repeated or out of order",
          index);
      missingIndexes.clear(index);
      previousIndex = index;
    }
  }
}
