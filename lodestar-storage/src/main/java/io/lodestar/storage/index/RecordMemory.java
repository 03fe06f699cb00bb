package io.lodestar.storage.index;

import java.util.Arrays;

/**
 * Resolves record addresses. An address is a chunk id above an offset in 16-byte units. Immutable,
 * so that other threads can read the records that a flush or a cursor has frozen.
 */
record RecordMemory(byte[][] chunks, int offsetBitCount) {
  private static final int CACHE_LINE_LENGTH = 64;

  /** The offset of the last byte of a record header and a typical key. */
  private static final int KEY_END_OFFSET = 47;

  /**
   * How far {@link #touchRecord} reads, which covers a typical row. No record starts this close to
   * a chunk's end.
   */
  static final int TOUCHED_LENGTH = 4 * CACHE_LINE_LENGTH - 1;

  byte[] getArray(int address) {
    return chunks[getChunkId(address)];
  }

  int getChunkId(int address) {
    return address >>> offsetBitCount;
  }

  int getOffset(int address) {
    return (address & ((1 << offsetBitCount) - 1)) << RecordLayout.ALIGNMENT_SHIFT;
  }

  int getAddress(int chunkId, int offset) {
    return chunkId << offsetBitCount | offset >>> RecordLayout.ALIGNMENT_SHIFT;
  }

  /**
   * Loads a record into the CPU cache. Java has no prefetch instruction, but the processor overlaps
   * independent loads. The caller must store the result, or the compiler removes them.
   */
  int touchRecord(int address) {
    byte[] array = getArray(address);
    int offset = getOffset(address);
    return array[offset]
        + array[offset + CACHE_LINE_LENGTH]
        + array[offset + 2 * CACHE_LINE_LENGTH]
        + array[offset + 3 * CACHE_LINE_LENGTH]
        + array[offset + TOUCHED_LENGTH];
  }

  /** Like {@link #touchRecord}, but only as far as a put reads the record that it replaces. */
  int touchKey(int address) {
    byte[] array = getArray(address);
    int offset = getOffset(address);
    return array[offset] + array[offset + KEY_END_OFFSET];
  }

  /** Like {@link #touchRecord}, for a range whose {@code endOffset} is exclusive. */
  static int touchRange(byte[] array, int startOffset, int endOffset) {
    int sum = 0;
    for (int offset = startOffset; offset < endOffset; offset += CACHE_LINE_LENGTH) {
      sum += array[offset];
    }
    return sum;
  }

  RecordMemory withChunk(int chunkId, byte[] array) {
    byte[][] newChunks = Arrays.copyOf(chunks, Math.max(chunks.length, chunkId + 1));
    newChunks[chunkId] = array;
    return new RecordMemory(newChunks, offsetBitCount);
  }
}
