package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;

/**
 * Encodes the writes that carry a {@link WriterToken}. Each replaces an operation of {@link
 * OperationWriter} in a request batch, and gets one result.
 *
 * <pre>
 * byte FENCED_WRITE, token, varlong checkpointId, operation or batch
 * byte ACQUIRE, varint bucket, token, long expectedGeneration
 * byte RELEASE, varint bucket, token
 * byte FIND_LATER_CHANGES, varint bucket, token, long generation, varlong checkpointId,
 *     varlong endOffset
 * byte COMPLETE_CHECKPOINT, varint bucket, token, varlong checkpointId
 * byte FIND_COMPLETED_CHECKPOINT, varint bucket, token, long generation
 * </pre>
 *
 * All but {@code ACQUIRE} and {@code FIND_COMPLETED_CHECKPOINT} are rejected unless the token is
 * the bucket's current one.
 */
public final class WriterCommands {
  public static final int FENCED_WRITE = 5;
  public static final int ACQUIRE = 6;
  public static final int RELEASE = 7;
  public static final int FIND_LATER_CHANGES = 8;
  public static final int COMPLETE_CHECKPOINT = 9;
  public static final int FIND_COMPLETED_CHECKPOINT = 10;

  public static final long NO_CHECKPOINT = 0;

  private WriterCommands() {}

  /**
   * Starts a write that applies only while {@code token} is current. Its operation must follow.
   *
   * @param checkpointId the writer's first checkpoint that contains this write, or {@link
   *     #NO_CHECKPOINT} if a replay from any checkpoint repeats it
   */
  public static void writePrefix(ByteWriter output, WriterToken token, long checkpointId) {
    output.writeByte(FENCED_WRITE);
    token.write(output);
    output.writeVarLong(checkpointId);
  }

  /**
   * Makes {@code token} current if the writer is unknown, or has the token's generation or {@code
   * expectedGeneration}. The result's offset is the writer's generation afterward. It is rejected
   * if a higher attempt is current. It has no effect if another job has replaced the token's
   * {@linkplain WriterToken#getJobHash job}.
   */
  public static void writeAcquire(
      ByteWriter output, int bucket, WriterToken token, long expectedGeneration) {
    writeHeader(output, ACQUIRE, bucket, token);
    output.writeLong(expectedGeneration);
  }

  /** Ends the writes of {@code token}. A bucket evicts writers that have ended before others. */
  public static void writeRelease(ByteWriter output, int bucket, WriterToken token) {
    writeHeader(output, RELEASE, bucket, token);
  }

  /**
   * Asks for the writer's changes that a checkpoint of {@code generation} does not contain. The
   * status is {@code NOT_FOUND} if there are none, and {@code CONDITION_FAILED} if another writer's
   * changes are among or after them, or if the bucket may have evicted its record of them.
   * Otherwise they are all changes from the result's offset on.
   *
   * @param endOffset the end of the writer's changes at that checkpoint
   */
  public static void writeFindLaterChanges(
      ByteWriter output,
      int bucket,
      WriterToken token,
      long generation,
      long checkpointId,
      long endOffset) {
    writeHeader(output, FIND_LATER_CHANGES, bucket, token);
    output.writeLong(generation);
    output.writeVarLong(checkpointId);
    output.writeVarLong(endOffset);
  }

  /**
   * Records that the table has all writes of a checkpoint of the token's generation. The bucket
   * keeps that through later generations. {@link #NO_CHECKPOINT} removes the record.
   */
  public static void writeCompleteCheckpoint(
      ByteWriter output, int bucket, WriterToken token, long checkpointId) {
    writeHeader(output, COMPLETE_CHECKPOINT, bucket, token);
    output.writeVarLong(checkpointId);
  }

  /**
   * Asks for the writer's completed checkpoint. The status is {@code NOT_FOUND} if the writer is
   * unknown. The result's offset is {@link #NO_CHECKPOINT} unless {@code generation} completed it.
   */
  public static void writeFindCompletedCheckpoint(
      ByteWriter output, int bucket, WriterToken token, long generation) {
    writeHeader(output, FIND_COMPLETED_CHECKPOINT, bucket, token);
    output.writeLong(generation);
  }

  /** Returns whether a write whose first byte is {@code kind} names a bucket instead of a key. */
  public static boolean isBucketCommand(int kind) {
    return kind >= ACQUIRE && kind <= FIND_COMPLETED_CHECKPOINT;
  }

  public static int getBucket(byte[] command, int offset) {
    return Bytes.getVarInt(command, offset + 1);
  }

  /** Returns the number of bytes before a write's operation, which is 0 without a token. */
  public static int getPrefixLength(byte[] array, int offset, int length) {
    if (length == 0 || array[offset] != FENCED_WRITE) {
      return 0;
    }
    var input = new ByteReader(array, offset, length);
    input.skip(1 + 2 * Long.BYTES);
    input.readVarInt();
    input.readVarInt();
    input.readVarLong();
    return input.getPosition() - offset;
  }

  private static void writeHeader(ByteWriter output, int kind, int bucket, WriterToken token) {
    output.writeByte(kind);
    output.writeVarInt(bucket);
    token.write(output);
  }
}
