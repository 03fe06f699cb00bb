package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.trace.RequestTrace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes and decodes {@link FrameType#RESPONSE} frames: the type byte, then any number of
 * responses, each a kind byte, the request's varlong tag, and:
 *
 * <pre>
 * WRITE_RESULT    varlong sequence, byte status, string (REJECTED) or varlong: the offset
 *                 (APPLIED), else the 1-based number of a batch's failed operation, or 0
 * WRITE_REFUSAL   varlong firstSequence, varint count, byte refusal, varlong detail, string
 * ROW             varlong version, varint length, value
 * NO_ROW
 * PAGE            byte hasMore, varint count, count × (varlong version, sized key, sized value)
 * LOOKUP_REFUSAL  byte refusal, varlong detail, string
 * CREDIT          varlong limitBytes, varint count, count × varlong groupId
 * TRACE           byte requestKind, varlong firstSequence, varint count, {@link RequestTrace}
 * TRANSACTION_RESULT  varint count, count × varlong: the first offset of each part
 * </pre>
 *
 * The tag of {@code CREDIT} is a {@link RequestKind}. A {@code TRACE} precedes the other responses
 * to a request that asked for it.
 */
public final class Responses {
  private static final int WRITE_RESULT = 1;
  private static final int WRITE_REFUSAL = 2;
  private static final int ROW = 3;
  private static final int NO_ROW = 4;
  private static final int PAGE = 5;
  private static final int LOOKUP_REFUSAL = 6;
  private static final int CREDIT = 7;
  private static final int TRACE = 8;
  private static final int TRANSACTION_RESULT = 9;

  /** An encoded row and the offset of the change that last wrote it. */
  public record VersionedRow(byte[] key, byte[] value, long version) {}

  /** Receives the responses of a frame, in order. */
  public interface Handler {
    /**
     * {@code offset} is that of the write's first change if the status is {@code APPLIED}. After an
     * unmet condition it is the 1-based number of a batch's failed operation, or 0. {@code error}
     * is empty unless it is {@code REJECTED}.
     */
    void onWriteResult(long tag, long sequence, WriteStatus status, long offset, String error);

    /** Reports an applied transaction. See {@link EncodedTransaction#computeOffsets}. */
    default void onTransactionResult(long tag, long[] partOffsets) {}

    void onWriteRefusal(
        long tag, long firstSequence, int count, Refusal refusal, long detail, String message);

    /** The value may have more columns than the client's schema. */
    void onRow(long tag, long version, byte[] frame, int valueOffset, int valueLength);

    void onNoRow(long tag);

    void onPage(long tag, List<VersionedRow> rows, boolean hasMore);

    void onLookupRefusal(long tag, Refusal refusal, long detail, String message);

    /**
     * Replaces the limit of {@link CreditRequest}, possibly by a lower one, and the buckets to
     * which the client must send nothing.
     */
    void onCredit(RequestKind kind, long limitBytes, long[] fullGroupIds);

    /** For a lookup, {@code firstSequence} is 0 and {@code count} is 1. */
    default void onTrace(
        RequestKind kind, long tag, long firstSequence, int count, RequestTrace trace) {}
  }

  private Responses() {}

  public static void writeWriteResult(
      ByteWriter frame, long tag, long sequence, WriteStatus status, long offset, String error) {
    writeHeader(frame, WRITE_RESULT, tag);
    frame.writeVarLong(sequence);
    frame.writeByte(status.getCode());
    if (status == WriteStatus.REJECTED) {
      frame.writeString(error);
    } else {
      frame.writeVarLong(offset);
    }
  }

  public static void writeTransactionResult(ByteWriter frame, long tag, long[] partOffsets) {
    writeHeader(frame, TRANSACTION_RESULT, tag);
    frame.writeVarLongs(partOffsets);
  }

  public static void writeWriteRefusal(
      ByteWriter frame, WriteRequestBatch batch, Refusal refusal, long detail, String message) {
    writeHeader(frame, WRITE_REFUSAL, batch.tag());
    frame.writeVarLong(batch.firstSequence());
    frame.writeVarInt(batch.count());
    writeRefusal(frame, refusal, detail, message);
  }

  public static void writeRow(
      ByteWriter frame, long tag, long version, byte[] value, int offset, int length) {
    writeHeader(frame, ROW, tag);
    frame.writeVarLong(version);
    frame.writeSizedBytes(value, offset, length);
  }

  public static void writeNoRow(ByteWriter frame, long tag) {
    writeHeader(frame, NO_ROW, tag);
  }

  public static void writePage(
      ByteWriter frame, long tag, List<VersionedRow> rows, boolean hasMore) {
    writeHeader(frame, PAGE, tag);
    frame.writeBoolean(hasMore);
    frame.writeVarInt(rows.size());
    for (VersionedRow row : rows) {
      frame.writeVarLong(row.version());
      frame.writeSizedBytes(row.key());
      frame.writeSizedBytes(row.value());
    }
  }

  public static void writeLookupRefusal(
      ByteWriter frame, long tag, Refusal refusal, long detail, String message) {
    writeHeader(frame, LOOKUP_REFUSAL, tag);
    writeRefusal(frame, refusal, detail, message);
  }

  public static void writeCredit(
      ByteWriter frame, RequestKind kind, long limitBytes, long[] fullGroupIds) {
    writeHeader(frame, CREDIT, kind.getCode());
    frame.writeVarLong(limitBytes);
    frame.writeVarInt(fullGroupIds.length);
    for (long groupId : fullGroupIds) {
      frame.writeVarLong(groupId);
    }
  }

  public static void writeTrace(
      ByteWriter frame,
      RequestKind kind,
      long tag,
      long firstSequence,
      int count,
      RequestTrace trace) {
    writeHeader(frame, TRACE, tag);
    frame.writeByte(kind.getCode());
    frame.writeVarLong(firstSequence);
    frame.writeVarInt(count);
    trace.write(frame);
  }

  /** Passes each response of {@code frame}, which starts with its type byte, to {@code handler}. */
  public static void read(byte[] frame, Handler handler) {
    ByteReader input = new ByteReader(frame, 1, frame.length - 1);
    while (input.hasRemaining()) {
      int kind = input.readByte();
      long tag = input.readVarLong();
      switch (kind) {
        case WRITE_RESULT -> {
          long sequence = input.readVarLong();
          WriteStatus status = WriteStatus.fromCode(input.readByte());
          long offset = status == WriteStatus.REJECTED ? -1 : input.readVarLong();
          handler.onWriteResult(
              tag,
              sequence,
              status,
              offset,
              status == WriteStatus.REJECTED ? input.readString() : "");
        }
        case TRANSACTION_RESULT -> handler.onTransactionResult(tag, input.readVarLongs());
        case WRITE_REFUSAL ->
            handler.onWriteRefusal(
                tag,
                input.readVarLong(),
                input.readVarInt(),
                Refusal.fromCode(input.readByte()),
                input.readVarLong(),
                input.readString());
        case ROW -> {
          long version = input.readVarLong();
          int length = input.readVarInt();
          int offset = input.skip(length);
          checkValueHeader(frame, offset, length);
          handler.onRow(tag, version, frame, offset, length);
        }
        case NO_ROW -> handler.onNoRow(tag);
        case PAGE -> {
          boolean hasMore = input.readBoolean();
          handler.onPage(tag, readRows(input), hasMore);
        }
        case LOOKUP_REFUSAL ->
            handler.onLookupRefusal(
                tag, Refusal.fromCode(input.readByte()), input.readVarLong(), input.readString());
        case CREDIT -> {
          long limitBytes = input.readVarLong();
          long[] fullGroupIds = new long[input.readCount()];
          Arrays.setAll(fullGroupIds, index -> input.readVarLong());
          handler.onCredit(RequestKind.fromCode(tag), limitBytes, fullGroupIds);
        }
        case TRACE ->
            handler.onTrace(
                RequestKind.fromCode(input.readByte()),
                tag,
                input.readVarLong(),
                input.readVarInt(),
                RequestTrace.read(input));
        default -> throw new MalformedDataException("unknown response kind " + kind);
      }
    }
  }

  private static List<VersionedRow> readRows(ByteReader input) {
    List<VersionedRow> rows = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long version = input.readVarLong();
      var row = new VersionedRow(input.readSizedBytes(), input.readSizedBytes(), version);
      checkValueHeader(row.value(), 0, row.value().length);
      rows.add(row);
    }
    return rows;
  }

  /** Handlers read a value's column count unchecked, to decide whether they know its schema. */
  private static void checkValueHeader(byte[] array, int offset, int length) {
    new ByteReader(array, offset, length).readVarInt();
  }

  private static void writeHeader(ByteWriter frame, int kind, long tag) {
    frame.writeByte(kind);
    frame.writeVarLong(RequestTags.removeMark(tag));
  }

  private static void writeRefusal(ByteWriter frame, Refusal refusal, long detail, String message) {
    frame.writeByte(refusal.getCode());
    frame.writeVarLong(detail);
    frame.writeString(message);
  }
}
