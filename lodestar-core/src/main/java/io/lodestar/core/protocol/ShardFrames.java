package io.lodestar.core.protocol;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.Arrays;

/**
 * Encodes {@link FrameType#SHARD_FRAME}: the type byte, an int32 shard index, and a frame to or
 * from that shard.
 */
public final class ShardFrames {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private ShardFrames() {}

  public static byte[] wrap(int shard, byte[] frame, int offset, int length) {
    byte[] wrapped = new byte[HEADER_BYTES + length];
    wrapped[0] = FrameType.SHARD_FRAME;
    Bytes.putInt(wrapped, 1, shard);
    System.arraycopy(frame, offset, wrapped, HEADER_BYTES, length);
    return wrapped;
  }

  public static int readShard(byte[] wrapped) {
    if (wrapped.length <= HEADER_BYTES) {
      throw new MalformedDataException("a shard frame of " + wrapped.length + " bytes is empty");
    }
    return Bytes.getInt(wrapped, 1);
  }

  public static int readInnerType(byte[] wrapped) {
    return wrapped[HEADER_BYTES];
  }

  public static byte[] unwrap(byte[] wrapped) {
    return Arrays.copyOfRange(wrapped, HEADER_BYTES, wrapped.length);
  }
}
