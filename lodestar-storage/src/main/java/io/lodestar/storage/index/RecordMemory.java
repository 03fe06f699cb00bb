package io.lodestar.storage.index;

import java.util.Arrays;

/**
 * Resolves record addresses. An address is a chunk id above an offset in 16-byte units. Immutable,
 * so that other threads can read the records that a flush or a cursor has frozen.
 */
record RecordMemory(byte[][] chunks, int offsetBitCount) {
  private static final int CACHE_LINE_LENGTH = 64;

  /** Covers a typical row. The hardware prefetcher takes over for longer ones. */
  private static final int TOUCHED_LINE_COUNT = 4;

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
    int sum = 0;
    for (int line = 0; line < TOUCHED_LINE_COUNT; line++) {
      sum += array[Math.min(offset + line * CACHE_LINE_LENGTH, array.length - 1)];
    }
    return sum;
  }

  RecordMemory withChunk(int chunkId, byte[] array) {
    byte[][] newChunks = Arrays.copyOf(chunks, Math.max(chunks.length, chunkId + 1));
    newChunks[chunkId] = array;
    return new RecordMemory(newChunks, offsetBitCount);
  }
}
