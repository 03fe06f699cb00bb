package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.SymbolTable;
import org.jspecify.annotations.Nullable;

/** The messages with which a replica copies key ranges of a peer's index. */
final class TransferFrames {
  /** How many frames of rows may be on their way, so that reading, sending and storing overlap. */
  static final int WINDOW_SIZE = 4;

  private static final int FORMAT_VERSION = 3;

  /** Fails unless the peer has a ready index of that log. */
  static final RpcMethod<LogIdentity, IndexDescription> DESCRIBE_INDEX =
      RpcMethod.of("index.describe", LogIdentity.class, IndexDescription.class, Permission.NODE);

  /**
   * The counts are estimates that include replaced rows.
   *
   * @param isPeerIdle whether the peer's node uses less than half of its capacity for transfers
   */
  record IndexDescription(long rowCount, long byteCount, boolean isPeerIdle) {}

  /** The peer has an index, but is at its limit of transfers. */
  static final class PeerBusyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    PeerBusyException(String message) {
      super(message);
    }
  }

  /**
   * Asks for a snapshot of {@code range}.
   *
   * @param minEndOffset the offset that the peer's index must have reached
   * @param isUrgent whether the request may use the capacity that the peer reserves
   */
  record Request(LogIdentity log, long minEndOffset, boolean isUrgent, KeyRange range) {
    ByteWriter encode() {
      ByteWriter frame = new ByteWriter();
      frame.writeByte(FrameType.TRANSFER_REQUEST);
      frame.writeByte(FORMAT_VERSION);
      log.write(frame);
      frame.writeVarLong(minEndOffset);
      frame.writeBoolean(isUrgent);
      range.write(frame);
      return frame;
    }

    static Request decode(byte[] frame) {
      ByteReader input = new ByteReader(frame, 1, frame.length - 1);
      int version = input.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException(
            "transfer format version " + version + " differs from " + FORMAT_VERSION);
      }
      return new Request(
          LogIdentity.read(input), input.readVarLong(), input.readBoolean(), KeyRange.read(input));
    }
  }

  /**
   * All rows from the end of the previous frame up to {@code nextSortKey}, as of {@code endOffset}.
   *
   * @param symbols only in a range's first frame, and only if its values are compressed
   */
  record Rows(
      long endOffset,
      boolean isLast,
      long nextSortKey,
      @Nullable SymbolTable symbols,
      RowBatch rows) {
    ByteWriter encode() {
      ByteWriter frame = new ByteWriter(rows.getLength() + 32);
      frame.writeByte(FrameType.TRANSFER_ROWS);
      frame.writeVarLong(endOffset);
      frame.writeBoolean(isLast);
      frame.writeLong(nextSortKey);
      frame.writeBoolean(symbols != null);
      if (symbols != null) {
        symbols.write(frame);
      }
      frame.writeBytes(rows.getArray(), rows.getOffset(), rows.getLength());
      frame.writeInt(Checksums.computeCrc32c(frame.getArray(), 0, frame.getLength()));
      return frame;
    }
  }

  private TransferFrames() {}

  static ByteWriter encodeRefusal(String reason, boolean isBusy) {
    ByteWriter frame = new ByteWriter();
    frame.writeByte(FrameType.TRANSFER_REFUSAL);
    frame.writeString(reason);
    frame.writeBoolean(isBusy);
    return frame;
  }

  /** Returns the rows of a response, or throws for a refusal. */
  static Rows decodeResponse(byte[] frame) {
    if (frame[0] == FrameType.TRANSFER_REFUSAL) {
      ByteReader input = new ByteReader(frame, 1, frame.length - 1);
      String reason = input.readString();
      throw input.readBoolean()
          ? new PeerBusyException(reason)
          : new RpcException(RpcError.UNAVAILABLE, reason);
    }
    int length = frame.length - Integer.BYTES;
    if (frame[0] != FrameType.TRANSFER_ROWS
        || length < 1
        || Bytes.getInt(frame, length) != Checksums.computeCrc32c(frame, 0, length)) {
      throw new MalformedDataException("checksum mismatch in a transfer frame of type " + frame[0]);
    }
    ByteReader input = new ByteReader(frame, 1, length - 1);
    return new Rows(
        input.readVarLong(),
        input.readBoolean(),
        input.readLong(),
        input.readBoolean() ? SymbolTable.read(input) : null,
        new RowBatch(frame, input.getPosition(), input.getRemaining()));
  }
}
