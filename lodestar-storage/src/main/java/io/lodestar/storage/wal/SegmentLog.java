package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The sequence of segments, and the records that wait for the next flush. Owned by the loop. */
final class SegmentLog {
  /** Consecutive unflushed records of one segment, which start at {@code offset}. */
  record Chunk(WalSegment segment, int offset, ByteWriter records) {}

  private static final int MAX_IDLE_BUFFER_BYTES = 2 << 20;

  /** One buffer is being flushed while the other fills. */
  private static final int MAX_IDLE_BUFFER_COUNT = 2;

  private final int segmentSize;
  private final Int2ObjectLinkedOpenHashMap<WalSegment> segments =
      new Int2ObjectLinkedOpenHashMap<>();
  private WalSegment activeSegment;

  /** The length from which the active segment takes no more records. */
  private int activeSegmentLimit;

  private List<Chunk> chunks = new ArrayList<>();
  private final ArrayDeque<ByteWriter> idleBuffers = new ArrayDeque<>();
  private long syncedPosition;
  private @Nullable EntryCodecTrainer trainer;

  /** The last of {@code recoveredSegments} is the new, empty active segment. */
  SegmentLog(int segmentSize, List<WalSegment> recoveredSegments) {
    this.segmentSize = segmentSize;
    activeSegmentLimit = segmentSize;
    recoveredSegments.forEach(segment -> segments.put(segment.header.sequence(), segment));
    activeSegment = recoveredSegments.getLast();
    syncedPosition = activeSegment.getEndPosition();
  }

  /** Makes later segments compress their data entries, once {@code newTrainer} has a codec. */
  void enableCompression(EntryCodecTrainer newTrainer) {
    trainer = newTrainer;
  }

  void setErasableGroups(LongPredicate groupIds) {
    if (trainer != null) {
      trainer.setErasableGroups(groupIds);
    }
  }

  void discardSymbols() {
    if (trainer != null) {
      trainer.discardCodec();
    }
  }

  /** Makes the next record start a segment. */
  void endActiveSegment() {
    activeSegmentLimit = 0;
  }

  /** Appends a record whose body is {@code payload}, and returns its position. */
  long appendRecord(int type, long groupId, int sequence, byte[] payload) {
    checkLength(RecordFormat.HEADER_SIZE, payload);
    ByteWriter buffer = getBuffer();
    int start = buffer.reserve(RecordFormat.HEADER_SIZE);
    buffer.writeBytes(payload);
    return finishRecord(buffer, start, type, groupId, sequence);
  }

  /** Appends a record with an index and a term, and returns its position. */
  long appendIndexedRecord(
      int type,
      long groupId,
      int sequence,
      long index,
      int term,
      byte entryType,
      byte[] payload,
      @Nullable CompressedPayload compressed) {
    checkLength(RecordFormat.INDEXED_HEADER_SIZE, payload);
    ByteWriter buffer = getBuffer();
    int start = buffer.reserve(RecordFormat.INDEXED_HEADER_SIZE);
    boolean isCompressed =
        (type == RecordFormat.ENTRY || type == RecordFormat.MOVED_ENTRY)
            && entryType == GroupLog.DATA_TYPE
            && tryCompress(groupId, payload, compressed, buffer);
    if (!isCompressed) {
      buffer.writeBytes(payload);
    }
    RecordFormat.putIndexedFields(buffer.getArray(), start, index, term, entryType);
    return finishRecord(
        buffer,
        start,
        isCompressed ? type | RecordFormat.COMPRESSED_FLAG : type,
        groupId,
        sequence);
  }

  /**
   * Returns null unless the entry at {@code position} is compressed for peers too, and in the
   * newest chunk.
   */
  @Nullable CompressedPayload copyCompressedPayload(long position) {
    if (chunks.isEmpty()
        || activeSegment.codec == null
        || activeSegment.codec.isPrivate()
        || WalSegment.getSequence(position) != activeSegment.header.sequence()) {
      return null;
    }
    byte[] records = chunks.getLast().records().getArray();
    int start = WalSegment.getOffset(position) - chunks.getLast().offset();
    if (start < 0 || !RecordFormat.isCompressed(records, start)) {
      return null;
    }
    byte[] bytes =
        Arrays.copyOfRange(
            records,
            start + RecordFormat.INDEXED_HEADER_SIZE,
            start + RecordFormat.getLength(records, start));
    return new CompressedPayload(activeSegment.codec, bytes, 0, bytes.length);
  }

  /** Hands the unflushed records to a flush. */
  List<Chunk> takeChunks() {
    List<Chunk> taken = chunks;
    if (!taken.isEmpty() && taken.getFirst().offset() != SegmentHeader.SIZE) {
      long startPosition =
          WalSegment.toPosition(
              taken.getFirst().segment().header.sequence(), taken.getFirst().offset());
      // Recovery tells a torn write from damage only because flushes never overlap.
      checkState(
          startPosition == syncedPosition,
          "a flush starts at position=%s, but syncedPosition=%s",
          startPosition,
          syncedPosition);
    }
    chunks = new ArrayList<>();
    return taken;
  }

  void completeFlush(List<Chunk> flushedChunks, long endPosition) {
    checkState(
        endPosition >= syncedPosition,
        "endPosition=%s is below syncedPosition=%s",
        endPosition,
        syncedPosition);
    checkState(
        endPosition <= getEndPosition(),
        "endPosition=%s is beyond the WAL's end %s",
        endPosition,
        getEndPosition());
    syncedPosition = endPosition;
    if (!flushedChunks.isEmpty() && idleBuffers.size() < MAX_IDLE_BUFFER_COUNT) {
      ByteWriter buffer = flushedChunks.getFirst().records();
      buffer.clearAndTrim(MAX_IDLE_BUFFER_BYTES);
      idleBuffers.push(buffer);
    }
  }

  /** Counts a record as needed or, with a negative {@code byteCount}, as obsolete. */
  void addLiveBytes(long position, int byteCount) {
    WalSegment segment = getSegment(position);
    segment.liveBytes += byteCount;
    checkState(
        segment.liveBytes >= 0,
        "the record at position=%s leaves liveBytes=%s",
        position,
        segment.liveBytes);
  }

  WalSegment getSegment(long position) {
    WalSegment segment = segments.get(WalSegment.getSequence(position));
    checkState(segment != null, "position=%s is in a deleted segment", position);
    return segment;
  }

  WalSegment getOldestSegment() {
    return segments.get(segments.firstIntKey());
  }

  WalSegment getActiveSegment() {
    return activeSegment;
  }

  /** Returns a view of the segments, oldest first. */
  Collection<WalSegment> getSegments() {
    return segments.values();
  }

  void removeSegment(WalSegment segment) {
    int sequence = segment.header.sequence();
    checkState(
        sequence == segments.firstIntKey()
            && sequence < WalSegment.getSequence(syncedPosition)
            && segment.liveBytes == 0
            && segment.readerCount == 0,
        "cannot delete segment=%s with liveBytes=%s and readerCount=%s; oldest=%s, syncedPosition=%s",
        sequence,
        segment.liveBytes,
        segment.readerCount,
        segments.firstIntKey(),
        syncedPosition);
    segments.remove(sequence);
  }

  long getEndPosition() {
    return activeSegment.getEndPosition();
  }

  long getSyncedPosition() {
    return syncedPosition;
  }

  /** Returns the bytes from {@code position} to the end of the WAL. */
  long getBytesAfter(long position) {
    long startBytes = getSegment(position).baseBytes + WalSegment.getOffset(position);
    return getAppendedBytes() - startBytes;
  }

  /** Returns a counter of the bytes that have been appended. */
  long getAppendedBytes() {
    return activeSegment.baseBytes + activeSegment.length;
  }

  long getSizeBytes() {
    return getAppendedBytes() - getOldestSegment().baseBytes;
  }

  private boolean tryCompress(
      long groupId, byte[] payload, @Nullable CompressedPayload compressed, ByteWriter buffer) {
    if (trainer == null) {
      return false;
    }
    trainer.offerPayload(groupId, payload);
    if (compressed != null && compressed.codec() instanceof EntryCodec codec) {
      if (codec.equals(activeSegment.codec)) {
        buffer.writeBytes(compressed.array(), compressed.offset(), compressed.length());
        return true;
      }
      trainer.offerCodec(codec);
    }
    return activeSegment.codec != null && activeSegment.codec.tryEncode(payload, buffer);
  }

  private static void checkLength(int headerSize, byte[] payload) {
    checkArgument(
        payload.length <= RecordFormat.MAX_RECORD_SIZE - headerSize,
        "payload of %s bytes exceeds the record limit of %s",
        payload.length,
        RecordFormat.MAX_RECORD_SIZE);
  }

  /** Completes the record from {@code start} to the end of {@code buffer}. Returns its position. */
  @CanIgnoreReturnValue
  private long finishRecord(ByteWriter buffer, int start, int type, long groupId, int sequence) {
    long position = getEndPosition();
    int length = buffer.getLength() - start;
    RecordFormat.putHeader(buffer.getArray(), start, length, type, groupId, sequence);
    activeSegment.length += length;
    return position;
  }

  /** A record never spans segments: the last one of a segment extends it by as much as needed. */
  private ByteWriter getBuffer() {
    if (activeSegment.length >= activeSegmentLimit) {
      activeSegmentLimit = segmentSize;
      SegmentHeader previous = activeSegment.header;
      var header =
          new SegmentHeader(
              previous.sequence() + 1,
              activeSegment.length,
              previous.startId(),
              previous.provenStartId());
      activeSegment = new WalSegment(header, activeSegment.baseBytes + activeSegment.length);
      segments.put(header.sequence(), activeSegment);
      activeSegment.codec = trainer == null ? null : trainer.startSegment();
    } else if (!chunks.isEmpty()) {
      return chunks.getLast().records();
    }
    ByteWriter buffer = idleBuffers.isEmpty() ? new ByteWriter(4096) : idleBuffers.pop();
    chunks.add(new Chunk(activeSegment, activeSegment.length, buffer));
    if (activeSegment.codec != null && activeSegment.length == SegmentHeader.SIZE) {
      int start = buffer.reserve(RecordFormat.HEADER_SIZE);
      buffer.writeBytes(activeSegment.codec.encodeSymbols());
      finishRecord(buffer, start, RecordFormat.SYMBOLS, 0, 0);
    }
    return buffer;
  }
}
