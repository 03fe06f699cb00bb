package io.lodestar.modeltest.generator;

/** The dimension in which a table is large. Only one is, so that a seed stays cheap. */
public enum TableShape {
  SMALL,
  /** More than 64 columns, so that bitmaps span several words. */
  MANY_COLUMNS,
  /** Enough changes in one bucket to fill Parquet pages and overflow their dictionaries. */
  MANY_ROWS,
  /** Values of many KiB, so that blocks, pages and lookup responses end by size. */
  LARGE_VALUES,
  /** More buckets than one scan split holds, most of them empty. */
  MANY_BUCKETS;

  /** Any 12 consecutive seeds have every shape. */
  public static TableShape ofSeed(long seed) {
    return switch (Math.floorMod(seed, 12)) {
      case 1, 7 -> MANY_COLUMNS;
      case 2 -> MANY_ROWS;
      case 3 -> LARGE_VALUES;
      case 5 -> MANY_BUCKETS;
      default -> SMALL;
    };
  }
}
