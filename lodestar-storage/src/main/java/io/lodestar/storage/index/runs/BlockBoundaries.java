package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;

/**
 * Encodes the last sort keys of consecutive blocks in about one byte each, and iterates over them.
 * An entry names only an aligned <em>cell</em> of 2^shift keys that contains its key. A search for
 * a key of that cell also reads the next block, which happens for about 1% of the keys.
 *
 * <pre>
 * 0 to 254   the cell's distance from the previous one, in cells
 * 255        byte shift, then 8 - shift / 8 bytes: the high bytes of the cell's first key
 * </pre>
 *
 * No cell contains a later block's different key, so the cells' ends never descend.
 */
final class BlockBoundaries {
  private static final int ESCAPE = 0xff;

  /** A new shift makes the distance to the next key 2^6 to 2^7 cells. */
  private static final int DISTANCE_BITS = 7;

  /** A shift is kept while that distance has this many bits. */
  private static final int MIN_DISTANCE_BITS = 4;

  private final byte[] entries;
  private int offset;
  private int shift;
  private long minSortKey = Long.MIN_VALUE;

  /** Starts before the first entry. */
  BlockBoundaries(byte[] entries) {
    this.entries = entries;
  }

  /** Encodes the first {@code count} of {@code lastSortKeys}, which do not descend. */
  static byte[] encodeKeys(long[] lastSortKeys, int count) {
    var output = new ByteWriter(count + 32);
    int shift = 0;
    long previous = Long.MIN_VALUE;
    for (int i = 0, next = 0; i < count; i++) {
      long key = lastSortKeys[i];
      while (next < count && lastSortKeys[next] <= key) {
        next++;
      }
      // Differences are unsigned.
      long distance = next < count ? lastSortKeys[next] - key : key - previous;
      int distanceBits = Long.SIZE - Long.numberOfLeadingZeros(distance);
      long cellCount = (key - previous) >>> shift;
      boolean isPrecise = shift == 0 || next == count || distanceBits - shift >= MIN_DISTANCE_BITS;
      if (isPrecise && Long.compareUnsigned(cellCount, ESCAPE) < 0) {
        output.writeByte((int) cellCount);
      } else {
        shift = Math.max(0, distanceBits - DISTANCE_BITS);
        output.writeByte(ESCAPE);
        output.writeByte(shift);
        for (int bit = shift & -Byte.SIZE; bit < Long.SIZE; bit += Byte.SIZE) {
          output.writeByte((int) ((key >> shift << shift) >>> bit));
        }
      }
      previous = key >> shift << shift;
    }
    return output.toByteArray();
  }

  /** Moves to the next entry, which must exist. */
  void advance() {
    int cellCount = entries[offset++] & 0xff;
    if (cellCount != ESCAPE) {
      minSortKey += (long) cellCount << shift;
      return;
    }
    shift = entries[offset++];
    minSortKey = 0;
    for (int bit = shift & -Byte.SIZE; bit < Long.SIZE; bit += Byte.SIZE) {
      minSortKey |= (entries[offset++] & 0xffL) << bit;
    }
  }

  /** Skips entries whose cells end below {@code sortKey}, eight at a time; returns their count. */
  int skipCellsBelow(long sortKey) {
    int skippedCount = 0;
    for (; offset + Long.BYTES < entries.length; offset += Long.BYTES) {
      long word = Bytes.getLong(entries, offset);
      boolean hasEscape = ((~word - 0x0101_0101_0101_0101L) & word & 0x8080_8080_8080_8080L) != 0;
      long pairSums = (word & 0x00ff_00ff_00ff_00ffL) + (word >>> 8 & 0x00ff_00ff_00ff_00ffL);
      long lastCell = minSortKey + ((pairSums * 0x0001_0001_0001_0001L) >>> 48 << shift);
      if (hasEscape || (lastCell | getCellMask()) >= sortKey) {
        break;
      }
      minSortKey = lastCell;
      skippedCount += Long.BYTES;
    }
    return skippedCount;
  }

  /** Returns the first key of the current cell. */
  long getMinSortKey() {
    return minSortKey;
  }

  long getMaxSortKey() {
    return minSortKey | getCellMask();
  }

  private long getCellMask() {
    return (1L << shift) - 1;
  }
}
