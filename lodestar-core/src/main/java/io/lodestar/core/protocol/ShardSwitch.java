package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.runtime.Connection;

/**
 * Sends and reads {@link FrameType#SHARD_SWITCH}, which names the shard of the following frames on
 * a client's connection. Until the first one, they are those of shard 0.
 */
public final class ShardSwitch {
  private final ByteWriter frame = new ByteWriter();
  private int sendingShard;

  public static int readShard(byte[] frame) {
    var body = new ByteReader(frame);
    body.skip(1);
    return body.readVarInt();
  }

  /** Makes the frames that are sent next on {@code connection} those of {@code shard}. */
  public void selectShard(Connection connection, int shard) {
    if (shard != sendingShard) {
      sendingShard = shard;
      frame.clear();
      frame.writeByte(FrameType.SHARD_SWITCH);
      frame.writeVarInt(shard);
      connection.send(frame);
    }
  }
}
