package io.lodestar.server.audit;

import java.util.Arrays;

/**
 * The keys that one pass of an audit covers: those whose hash has one of {@code suffixes} as its
 * low {@code bitCount} bits. Each suffix is divided into cells by the next bits.
 *
 * @param suffixes in ascending order
 * @param listsRows whether the digests list their rows, which is possible once those are few
 */
record KeySample(int bitCount, long[] suffixes, boolean listsRows) {
  static final KeySample ALL = new KeySample(0, new long[] {0}, false);
  static final int NO_CELL = -1;
  static final int MAX_SUFFIX_COUNT = 16;

  private static final int CELL_BIT_COUNT = 10;
  private static final int CELL_MASK = (1 << CELL_BIT_COUNT) - 1;
  private static final long MAX_LISTED_ROW_COUNT = 2000;

  int countCells() {
    return suffixes.length << CELL_BIT_COUNT;
  }

  int findCell(long keyHash) {
    int index = Arrays.binarySearch(suffixes, keyHash & ((1L << bitCount) - 1));
    return index < 0
        ? NO_CELL
        : index << CELL_BIT_COUNT | ((int) (keyHash >>> bitCount) & CELL_MASK);
  }

  /** Returns the keys of {@code cells}, given that this sample has {@code rowCount} rows. */
  KeySample narrowTo(int[] cells, long rowCount) {
    long[] cellSuffixes =
        Arrays.stream(cells)
            .mapToLong(
                cell -> (long) (cell & CELL_MASK) << bitCount | suffixes[cell >>> CELL_BIT_COUNT])
            .sorted()
            .toArray();
    return new KeySample(
        bitCount + CELL_BIT_COUNT,
        cellSuffixes,
        rowCount / countCells() * cells.length <= MAX_LISTED_ROW_COUNT);
  }
}
