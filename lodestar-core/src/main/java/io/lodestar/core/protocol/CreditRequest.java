package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Limits;

/**
 * A {@link FrameType#CREDIT_REQUEST} frame, with which a client reports that its next request costs
 * more than the credit that it has left.
 *
 * <pre>
 * byte type, byte kind, varlong consumedBytes, varlong groupId, varint minBytes, varint maxBytes
 * </pre>
 *
 * <p>For each connection and {@link RequestKind}, a shard announces a limit on the total cost of
 * the requests since the connection opened; see {@link Responses}. The limit starts at 0. Each
 * credit request leads to an announcement, and a later request replaces an earlier one.
 *
 * @param consumedBytes the total cost of the requests that were sent
 * @param groupId the bucket of the next request
 * @param minBytes the cost of the next request
 * @param maxBytes the cost of all requests that wait, which the client need not count beyond {@link
 *     #QUANTUM_BYTES}
 */
public record CreditRequest(
    RequestKind kind, long consumedBytes, long groupId, int minBytes, int maxBytes) {
  /**
   * The cost of a request batch or a lookup beyond its payload, so that tiny requests are bounded
   * too.
   */
  public static final int OVERHEAD_BYTES = 256;

  /** A page is rarely full, so it costs a fraction of its limit. */
  private static final int PAGE_BYTES = 16 << 10;

  /** The most that one credit request obtains, unless {@code minBytes} is larger. */
  public static final int QUANTUM_BYTES = 256 << 10;

  /** The cost of a request batch of the largest write, with its length prefix. */
  public static final int MAX_COST_BYTES =
      Limits.MAX_OPERATION_BYTES + Integer.BYTES + OVERHEAD_BYTES;

  public static int getKeyLookupCost(byte[] key) {
    return key.length + OVERHEAD_BYTES;
  }

  public static int getPageLookupCost(byte[] bucketKey, byte[] afterKey) {
    return bucketKey.length + afterKey.length + PAGE_BYTES;
  }

  /** Decodes a frame that starts with its type byte. */
  public static CreditRequest read(byte[] frame) {
    var input = new ByteReader(frame, 1, frame.length - 1);
    var request =
        new CreditRequest(
            RequestKind.fromCode(input.readByte()),
            input.readVarLong(),
            input.readVarLong(),
            input.readVarInt(),
            input.readVarInt());
    if (request.minBytes <= 0 || request.minBytes > MAX_COST_BYTES) {
      throw new MalformedDataException(
          "minBytes=" + request.minBytes + " is outside 1.." + MAX_COST_BYTES);
    }
    return request;
  }

  public ByteWriter encode() {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.CREDIT_REQUEST);
    frame.writeByte(kind.getCode());
    frame.writeVarLong(consumedBytes);
    frame.writeVarLong(groupId);
    frame.writeVarInt(minBytes);
    frame.writeVarInt(maxBytes);
    return frame;
  }
}
