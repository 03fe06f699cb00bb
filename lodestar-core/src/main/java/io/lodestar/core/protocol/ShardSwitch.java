package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.runtime.Connection;

/**
 * Sends and reads {@link FrameType#SHARD_SWITCH}, which names the shard of the following frames on
 * a connection that several shards share.
 */
public final class ShardSwitch {
  public static final int NO_SHARD = -1;

  private final ByteWriter frame = new ByteWriter();
  private int sendingShard;

  /** {@code initialShard} is the one that the other side assumes, or {@link #NO_SHARD}. */
  public ShardSwitch(int initialShard) {
    sendingShard = initialShard;
  }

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
