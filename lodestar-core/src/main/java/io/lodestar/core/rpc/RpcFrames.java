package io.lodestar.core.rpc;

import com.google.common.base.Enums;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import java.util.concurrent.TimeUnit;

/**
 * Encodes RPC frames.
 *
 * <pre>
 * request  = RPC_REQUEST  callId:varlong method:string timeoutMillis:varlong json
 * response = RPC_RESPONSE callId:varlong (1 json | 0 error:string message:string leaderHint:varint)
 * </pre>
 */
final class RpcFrames {

  record RequestHeader(long callId, String method, long timeoutNanos) {}

  private RpcFrames() {}

  static ByteWriter encodeRequest(long callId, String method, long timeoutNanos, Object request) {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.RPC_REQUEST);
    frame.writeVarLong(callId);
    frame.writeString(method);
    frame.writeVarLong(TimeUnit.NANOSECONDS.toMillis(Math.max(0, timeoutNanos)));
    frame.writeBytes(Json.encode(request));
    return frame;
  }

  static RequestHeader decodeHeader(ByteReader reader) {
    int frameType = reader.readByte();
    if (frameType != FrameType.RPC_REQUEST) {
      throw new MalformedDataException("frame type " + frameType + " is not an RPC request");
    }
    return new RequestHeader(
        reader.readVarLong(),
        reader.readString(),
        TimeUnit.MILLISECONDS.toNanos(reader.readVarLong()));
  }

  static ByteWriter encodeResponse(long callId, Object response) {
    ByteWriter frame = beginResponse(callId, true);
    frame.writeBytes(Json.encode(response));
    return frame;
  }

  static ByteWriter encodeFailure(long callId, RpcException failure) {
    ByteWriter frame = beginResponse(callId, false);
    frame.writeString(failure.getError().name());
    frame.writeString(failure.getMessage());
    frame.writeVarInt(failure.getLeaderHint());
    return frame;
  }

  static RpcException decodeFailure(ByteReader reader) {
    RpcError error = Enums.getIfPresent(RpcError.class, reader.readString()).or(RpcError.INTERNAL);
    return new RpcException(error, reader.readString(), reader.readVarInt());
  }

  /** Ignores the fields that a later release has added for its own clients. */
  static <T> T decodeResponse(ByteReader reader, Class<T> type) {
    return Json.decodeKnownFields(
        reader.getArray(), reader.getPosition(), reader.getRemaining(), type);
  }

  static <T> T decodeRequest(ByteReader reader, Class<T> type) {
    return Json.decode(reader.getArray(), reader.getPosition(), reader.getRemaining(), type);
  }

  private static ByteWriter beginResponse(long callId, boolean succeeded) {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.RPC_RESPONSE);
    frame.writeVarLong(callId);
    frame.writeBoolean(succeeded);
    return frame;
  }
}
