package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The control frames of a stream connection. {@code docs/reference/formats/stream.md} describes the
 * exchange.
 */
public final class StreamFrames {
  public static final int VERSION = 4;

  /** A server sends a heartbeat at the end of each such interval in which it sent no block. */
  public static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  public static final int MAX_RACK_LENGTH = 255;

  /** Streams have event loops of their own, so that fan-out never delays a lookup. */
  private static final int SHARDS_PER_ENDPOINT = 4;

  /**
   * The first frame of a subscription.
   *
   * @param buckets all that the stream reads, on any node; equal sets share their blocks
   * @param columns the projection; it may name columns that do not exist yet
   * @param prefersHistory sends the reader to cold history for every tiered offset
   * @param rack the client's, or empty. A node in that rack also serves the buckets that it
   *     follows.
   */
  public record Subscribe(
      int tableId,
      UUID tableUuid,
      BitSet buckets,
      BitSet columns,
      boolean prefersHistory,
      String rack) {
    public ByteWriter encode() {
      ByteWriter frame = startFrame(FrameType.STREAM_SUBSCRIBE);
      frame.writeVarInt(VERSION);
      frame.writeVarInt(tableId);
      frame.writeLong(tableUuid.getMostSignificantBits());
      frame.writeLong(tableUuid.getLeastSignificantBits());
      frame.writeSizedBytes(buckets.toByteArray());
      frame.writeSizedBytes(columns.toByteArray());
      frame.writeBoolean(prefersHistory);
      frame.writeString(rack);
      return frame;
    }

    public static Subscribe decode(ByteReader body) {
      int version = body.readVarInt();
      if (version != VERSION) {
        throw new MalformedDataException(
            "stream protocol version " + version + " is not the supported " + VERSION);
      }
      int tableId = body.readVarInt();
      var tableUuid = new UUID(body.readLong(), body.readLong());
      return new Subscribe(
          tableId,
          tableUuid,
          readBitmap(body, Limits.MAX_BUCKET_COUNT, "buckets"),
          readBitmap(body, Limits.MAX_SCHEMA_VERSION, "columns"),
          body.readBoolean(),
          readRack(body));
    }

    private static String readRack(ByteReader body) {
      String rack = body.readString();
      if (rack.length() > MAX_RACK_LENGTH) {
        throw new MalformedDataException("the rack exceeds " + MAX_RACK_LENGTH + " characters");
      }
      return rack;
    }

    private static BitSet readBitmap(ByteReader body, int maxBitCount, String kind) {
      byte[] bitmap = body.readSizedBytes();
      if (bitmap.length > Bytes.getBitmapLength(maxBitCount)) {
        throw new MalformedDataException(
            "the subscription exceeds the limit of " + maxBitCount + " " + kind);
      }
      return BitSet.valueOf(bitmap);
    }
  }

  /**
   * What a server says about a bucket. All but {@link #SERVING} and {@link #TERM} remove it from
   * the connection.
   */
  public enum EventType {
    /** Precedes the changes. The values are the epoch's number and its history end offset. */
    SERVING(0),
    /** The value is the leader's node id, or 0 if it is unknown. */
    NOT_LEADER(1),
    /** The node has no replica: the routing is stale, or the table was dropped. */
    UNKNOWN_BUCKET(2),
    /** The next offset is in cold history. The value is the offset up to which that is so. */
    IN_HISTORY(3),
    /** The next offset is beyond the end of the bucket, which is the value. */
    BEYOND_END(4),
    PERMISSION_DENIED(5),
    /** Follows {@link #SERVING}, and precedes a term's changes. The values are its start and id. */
    TERM(6);

    private final int code;

    EventType(int code) {
      this.code = code;
    }

    static EventType fromCode(int code) {
      for (EventType type : values()) {
        if (type.code == code) {
          return type;
        }
      }
      throw new MalformedDataException("unknown bucket event " + code);
    }
  }

  /** A change in how a server serves a bucket. */
  public record BucketEvent(int bucket, EventType type, long value, long secondValue) {
    public ByteWriter encode() {
      ByteWriter frame = startFrame(FrameType.STREAM_BUCKET_EVENT);
      frame.writeVarInt(bucket);
      frame.writeByte(type.code);
      frame.writeVarLong(value);
      frame.writeVarLong(secondValue);
      return frame;
    }

    public static BucketEvent decode(ByteReader body) {
      return new BucketEvent(
          body.readVarInt(),
          EventType.fromCode(body.readByte()),
          body.readVarLong(),
          body.readVarLong());
    }
  }

  private StreamFrames() {}

  /** Returns the endpoint that serves the streams of {@code shard}. */
  public static int getEndpoint(int shard) {
    return Network.CONTROL_ENDPOINT - 1 - shard / SHARDS_PER_ENDPOINT;
  }

  /** Asks for a range. The server drops the bucket silently once it has sent the range's end. */
  public static ByteWriter encodeAddBucket(OffsetRange range) {
    ByteWriter frame = startFrame(FrameType.STREAM_ADD_BUCKET);
    frame.writeVarInt(range.bucket());
    frame.writeVarLong(range.startOffset());
    frame.writeVarLong(range.endOffset());
    return frame;
  }

  public static OffsetRange decodeAddBucket(ByteReader body) {
    int bucket = body.readVarInt();
    long startOffset = body.readVarLong();
    long endOffset = body.readVarLong();
    if (bucket >= Limits.MAX_BUCKET_COUNT || startOffset < 0 || endOffset <= startOffset) {
      throw new MalformedDataException(
          "invalid range " + startOffset + ".." + endOffset + " of bucket " + bucket);
    }
    return new OffsetRange(bucket, startOffset, endOffset);
  }

  /** Allows the server to send {@code byteCount} more bytes of change frames. */
  public static ByteWriter encodeCredit(int byteCount) {
    ByteWriter frame = startFrame(FrameType.STREAM_CREDIT);
    frame.writeVarInt(byteCount);
    return frame;
  }

  /** Precedes the first change frame that needs {@code schema}. */
  public static ByteWriter encodeSchema(Schema schema) {
    ByteWriter frame = startFrame(FrameType.STREAM_SCHEMA);
    frame.writeBytes(Json.encode(schema));
    return frame;
  }

  public static Schema decodeSchema(ByteReader body) {
    return Json.decode(body.readBytes(body.getRemaining()), Schema.class);
  }

  /** Says that only {@code ranges} of the next block are meant for this reader. */
  public static ByteWriter encodeSelection(List<OffsetRange> ranges) {
    ByteWriter frame = startFrame(FrameType.STREAM_SELECTION);
    ChangeBlock.writeRanges(ranges, frame);
    return frame;
  }

  public static ByteWriter encodeHeartbeat(long receivedFrameCount) {
    ByteWriter frame = startFrame(FrameType.STREAM_HEARTBEAT);
    frame.writeVarLong(receivedFrameCount);
    return frame;
  }

  static ByteWriter encodeSwitch(int subscriptionId) {
    ByteWriter frame = startFrame(FrameType.STREAM_SWITCH);
    frame.writeVarInt(subscriptionId);
    return frame;
  }

  static ByteWriter encodeUnsubscribe() {
    return startFrame(FrameType.STREAM_UNSUBSCRIBE);
  }

  private static ByteWriter startFrame(int frameType) {
    var frame = new ByteWriter();
    frame.writeByte(frameType);
    return frame;
  }
}
