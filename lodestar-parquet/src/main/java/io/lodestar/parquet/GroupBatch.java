package io.lodestar.parquet;

import io.lodestar.parquet.column.ChunkInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The needed column chunks of some row groups of one file, which share a buffer. Chunks that are
 * close in the file share a request.
 */
final class GroupBatch {
  /** A longer range is split, because one connection to a blob store has a low bandwidth. */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A batch takes further row groups up to this length. */
  private static final int MIN_BATCH_BYTES = 1 << 20;

  /**
   * A batch of one remote range grows up to this length. An erasure-coded store fetches whole
   * blocks from its other machines, which for MinIO adds about 1 MiB to each request.
   */
  private static final int MAX_CONTIGUOUS_BATCH_BYTES = 8 << 20;

  /** A row group, with the offset of each field's chunk in the buffer. */
  private record Entry(int group, int[] chunkOffsets) {}

  /** A range of the file, and its offset in the buffer. */
  private record Range(long position, int offset, int length) {}

  private final OpenFile file;
  private final FileFooter footer;
  private final BitSet fields;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Range> ranges = new ArrayList<>();
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private byte[] buffer = new byte[0];
  private int length;

  GroupBatch(OpenFile file, FileFooter footer, BitSet fields) {
    this.file = file;
    this.footer = footer;
    this.fields = fields;
  }

  void addGroup(int group) {
    List<ChunkInfo> chunks = footer.groups().get(group).chunks();
    int[] offsets = new int[chunks.size()];
    for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
      offsets[field] = addChunk(chunks.get(field));
    }
    entries.add(new Entry(group, offsets));
  }

  /** Returns whether the batch should take no further row group. */
  boolean isFull() {
    if (length < MIN_BATCH_BYTES) {
      return false;
    }
    int meanGroupBytes = length / entries.size();
    return !file.isAsynchronous()
        || ranges.size() > 1
        || length > MAX_CONTIGUOUS_BATCH_BYTES - meanGroupBytes;
  }

  int getGroupCount() {
    return entries.size();
  }

  /** Returns the index in the file of the batch's row group {@code index}. */
  int getGroup(int index) {
    return entries.get(index).group();
  }

  /** Returns the buffer offsets of the chunks of the batch's row group {@code index}, by field. */
  int[] getChunkOffsets(int index) {
    return entries.get(index).chunkOffsets();
  }

  /** Returns the number of bytes that the buffer needs. */
  int getLength() {
    return length;
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getRequestCount() {
    return requests.size();
  }

  /** Starts to read into {@code target}. The future completes when every request has ended. */
  CompletableFuture<?> startRequests(byte[] target) {
    buffer = target;
    for (Range range : ranges) {
      int partCount = 1 + (range.length() - 1) / MAX_REQUEST_BYTES;
      int partLength = 1 + (range.length() - 1) / partCount;
      for (int start = 0; start < range.length(); start += partLength) {
        requests.add(
            file.startRead(
                range.position() + start,
                target,
                range.offset() + start,
                Math.min(partLength, range.length() - start)));
      }
    }
    return CompletableFuture.allOf(requests.toArray(new CompletableFuture<?>[0]));
  }

  /** Waits for the requests, and verifies the checksums. */
  void awaitChunks() throws IOException {
    for (CompletableFuture<?> request : requests) {
      OpenFile.awaitResult(request);
    }
    for (Entry entry : entries) {
      for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
        ChunkInfo chunk = footer.groups().get(entry.group()).chunks().get(field);
        if (FileFooter.computeChecksum(buffer, entry.chunkOffsets()[field], chunk.length())
            != chunk.checksum()) {
          throw new CorruptFileException(
              file.getName(),
              "column '"
                  + footer.layout().getLeaves().get(field).getName()
                  + "' of row group "
                  + entry.group()
                  + " fails the checksum");
        }
      }
    }
  }

  /** Returns the chunk's offset in the buffer. */
  private int addChunk(ChunkInfo chunk) {
    Range range = new Range(chunk.position(), length, 0);
    if (!ranges.isEmpty()) {
      Range last = ranges.get(ranges.size() - 1);
      long gapBytes = chunk.position() - (last.position() + last.length());
      if (gapBytes >= 0 && gapBytes <= file.getMaxGapBytes()) {
        range = ranges.remove(ranges.size() - 1);
      }
    }
    int chunkOffset = range.offset() + (int) (chunk.position() - range.position());
    length = chunkOffset + chunk.length();
    ranges.add(new Range(range.position(), range.offset(), length - range.offset()));
    return chunkOffset;
  }
}
