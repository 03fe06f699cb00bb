package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;

/**
 * A {@link FrameType#CONFIRMATION_REQUEST} frame: a client asks a follower to send its terms in
 * {@code groupIds} to their leader. The client gets no response.
 *
 * @param nonce that of the {@link LookupNonce} which precedes the lookups
 */
public record ConfirmationRequest(ConfirmationAddress leader, long nonce, long[] groupIds) {
  public static final int MAX_GROUP_COUNT = 1024;

  public static ConfirmationRequest read(byte[] frame) {
    var in = new ByteReader(frame, 1, frame.length - 1);
    var request =
        new ConfirmationRequest(ConfirmationAddress.read(in), in.readLong(), in.readVarLongs());
    if (request.groupIds.length > MAX_GROUP_COUNT) {
      throw new MalformedDataException(
          "groupCount=" + request.groupIds.length + " exceeds " + MAX_GROUP_COUNT);
    }
    return request;
  }

  public void write(ByteWriter frame) {
    frame.writeByte(FrameType.CONFIRMATION_REQUEST);
    leader.write(frame);
    frame.writeLong(nonce);
    frame.writeVarLongs(groupIds);
  }
}
