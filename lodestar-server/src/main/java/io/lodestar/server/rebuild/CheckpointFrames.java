package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.storage.index.RowBatch;

/** The frames with which a replica copies the rows of a peer's index. */
final class CheckpointFrames {
  /** How many frames of rows may be on their way, so that reading, sending and storing overlap. */
  static final int WINDOW_SIZE = 4;

  private static final int FORMAT_VERSION = 1;

  /**
   * Asks for the rows of a bucket from a sort key on.
   *
   * @param minEndOffset the offset that the peer's index must have reached
   * @param maxRowCount the index size above which the requester prefers cold history
   */
  record Request(long groupId, int epoch, long minEndOffset, long maxRowCount, long startSortKey) {
    ByteWriter encode() {
      ByteWriter frame = new ByteWriter();
      frame.writeByte(FrameType.CHECKPOINT_REQUEST);
      frame.writeByte(FORMAT_VERSION);
      frame.writeLong(groupId);
      frame.writeVarInt(epoch);
      frame.writeVarLong(minEndOffset);
      frame.writeVarLong(maxRowCount);
      frame.writeLong(startSortKey);
      return frame;
    }

    static Request decode(byte[] frame) {
      ByteReader input = new ByteReader(frame, 1, frame.length - 1);
      int version = input.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException(
            "checkpoint format version " + version + " differs from " + FORMAT_VERSION);
      }
      return new Request(
          input.readLong(),
          input.readVarInt(),
          input.readVarLong(),
          input.readVarLong(),
          input.readLong());
    }
  }

  /**
   * All rows from the end of the previous frame up to {@code nextSortKey}, as of {@code endOffset}.
   */
  record Rows(long endOffset, boolean isLast, long nextSortKey, RowBatch rows) {
    ByteWriter encode() {
      ByteWriter frame = new ByteWriter(rows.getLength() + 32);
      frame.writeByte(FrameType.CHECKPOINT_ROWS);
      frame.writeVarLong(endOffset);
      frame.writeBoolean(isLast);
      frame.writeLong(nextSortKey);
      frame.writeBytes(rows.getArray(), rows.getOffset(), rows.getLength());
      frame.writeInt(Checksums.computeCrc32c(frame.getArray(), 0, frame.getLength()));
      return frame;
    }
  }

  private CheckpointFrames() {}

  static ByteWriter encodeRefusal(String reason) {
    ByteWriter frame = new ByteWriter();
    frame.writeByte(FrameType.CHECKPOINT_REFUSAL);
    frame.writeString(reason);
    return frame;
  }

  /** Returns the rows of a response, or throws {@link RpcException} for a refusal. */
  static Rows decodeResponse(byte[] frame) {
    if (frame[0] == FrameType.CHECKPOINT_REFUSAL) {
      throw new RpcException(
          RpcError.UNAVAILABLE, new ByteReader(frame, 1, frame.length - 1).readString());
    }
    int length = frame.length - Integer.BYTES;
    if (frame[0] != FrameType.CHECKPOINT_ROWS
        || length < 1
        || Bytes.getInt(frame, length) != Checksums.computeCrc32c(frame, 0, length)) {
      throw new MalformedDataException(
          "checksum mismatch in a checkpoint frame of type " + frame[0]);
    }
    ByteReader input = new ByteReader(frame, 1, length - 1);
    return new Rows(
        input.readVarLong(),
        input.readBoolean(),
        input.readLong(),
        new RowBatch(frame, input.getPosition(), input.getRemaining()));
  }
}
