package io.lodestar.server.frontend;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.ConfirmationRequest;
import io.lodestar.core.protocol.FrameType;

/**
 * A follower's reply to one {@link ConfirmationRequest}, which it sends to the leader. A {@link
 * FrameType#PEER_TERMS} frame holds any number of them.
 *
 * @param minTerms for each group, the lowest term in which the follower confirms a leader, or the
 *     greatest long if it confirms none
 */
record FollowerTerms(long connectionId, long nonce, long[] groupIds, long[] minTerms) {
  static FollowerTerms read(ByteReader in) {
    var terms =
        new FollowerTerms(in.readLong(), in.readLong(), in.readVarLongs(), in.readVarLongs());
    if (terms.groupIds.length != terms.minTerms.length) {
      throw new MalformedDataException(
          "groupCount=" + terms.groupIds.length + " is not termCount=" + terms.minTerms.length);
    }
    return terms;
  }

  void write(ByteWriter out) {
    out.writeLong(connectionId);
    out.writeLong(nonce);
    out.writeVarLongs(groupIds);
    out.writeVarLongs(minTerms);
  }
}
