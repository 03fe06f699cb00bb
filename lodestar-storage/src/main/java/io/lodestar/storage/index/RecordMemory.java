package io.lodestar.storage.index;

import java.util.Arrays;

/**
 * Resolves record addresses. An address is a chunk id above an offset in 16-byte units. Immutable,
 * so that other threads can read the records that a flush or a cursor has frozen.
 */
record RecordMemory(byte[][] chunks, int offsetBitCount) {
  private static final int CACHE_LINE_LENGTH = 64;

  /**
   * How far {@link #touchRecord} reads, which covers a typical row. No record starts this close to
   * a chunk's end.
   */
  static final int TOUCHED_LENGTH = 3 * CACHE_LINE_LENGTH;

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
        + array[offset + TOUCHED_LENGTH];
  }

  RecordMemory withChunk(int chunkId, byte[] array) {
    byte[][] newChunks = Arrays.copyOf(chunks, Math.max(chunks.length, chunkId + 1));
    newChunks[chunkId] = array;
    return new RecordMemory(newChunks, offsetBitCount);
  }
}
