package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;

/**
 * A {@link FrameType#LOOKUP_NONCE} frame, which applies to the connection's next {@link
 * FrameType#LOOKUP} frame. The first one is answered with a {@link ConfirmationAddress}.
 *
 * @param nonce greater than the connection's previous one. No follower may learn it before all
 *     lookups of the frame have begun.
 * @param followerIds the nodes that get a {@link ConfirmationRequest} with this nonce
 */
public record LookupNonce(long nonce, int[] followerIds) {
  public static final int MAX_FOLLOWER_COUNT = 16;

  public static LookupNonce read(byte[] frame) {
    var in = new ByteReader(frame, 1, frame.length - 1);
    long nonce = in.readLong();
    int followerCount = in.readCount();
    if (followerCount > MAX_FOLLOWER_COUNT) {
      throw new MalformedDataException(
          "followerCount=" + followerCount + " exceeds " + MAX_FOLLOWER_COUNT);
    }
    int[] followerIds = new int[followerCount];
    for (int i = 0; i < followerCount; i++) {
      followerIds[i] = in.readVarInt();
    }
    return new LookupNonce(nonce, followerIds);
  }

  public void write(ByteWriter frame) {
    frame.writeByte(FrameType.LOOKUP_NONCE);
    frame.writeLong(nonce);
    frame.writeVarInt(followerIds.length);
    for (int followerId : followerIds) {
      frame.writeVarInt(followerId);
    }
  }
}
