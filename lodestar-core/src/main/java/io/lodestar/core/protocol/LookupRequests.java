package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteWriter;

/**
 * Encodes {@link FrameType#LOOKUP} frames: the type byte, then any number of requests.
 *
 * <pre>
 * byte KEY,    header, varint length, key
 * byte PREFIX, header, varint length, bucket key, varint length, afterKey, varint maxRowCount
 *
 * header       varlong tag, varlong groupId, varint schemaId, varint timeoutMillis
 * </pre>
 *
 * Each gets one response that echoes {@code tag}, in any order. One whose disk read has not begun
 * within {@code timeoutMillis} of its arrival gets {@link Refusal#EXPIRED}.
 */
public final class LookupRequests {
  public static final int KEY = 1;
  public static final int PREFIX = 2;

  /** The rows of a bucket key that a {@code PREFIX} request selects. */
  public record PageRange(byte[] afterKey, int maxRowCount) {}

  private LookupRequests() {}

  public static void writeKeyLookup(
      ByteWriter frame, long tag, long groupId, int schemaId, int timeoutMillis, byte[] key) {
    writeHeader(frame, KEY, tag, groupId, schemaId, timeoutMillis);
    frame.writeSizedBytes(key);
  }

  /**
   * Asks for one page of the rows of a bucket key. {@code afterKey} is empty, or the last key of
   * the previous page.
   */
  public static void writePrefixLookup(
      ByteWriter frame,
      long tag,
      long groupId,
      int schemaId,
      int timeoutMillis,
      byte[] bucketKey,
      byte[] afterKey,
      int maxRowCount) {
    writeHeader(frame, PREFIX, tag, groupId, schemaId, timeoutMillis);
    frame.writeSizedBytes(bucketKey);
    frame.writeSizedBytes(afterKey);
    frame.writeVarInt(maxRowCount);
  }

  private static void writeHeader(
      ByteWriter frame, int kind, long tag, long groupId, int schemaId, int timeoutMillis) {
    frame.writeByte(kind);
    frame.writeVarLong(tag);
    frame.writeVarLong(groupId);
    frame.writeVarInt(schemaId);
    frame.writeVarInt(timeoutMillis);
  }
}
