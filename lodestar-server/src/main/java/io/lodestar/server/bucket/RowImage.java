package io.lodestar.server.bucket;

/**
 * One version of a row, or its absence, as ranges of arrays. The evaluator reuses one for index
 * rows.
 */
final class RowImage {
  /** The version of a key that has no row. */
  static final long ABSENT = -1;

  private static final byte[] EMPTY = new byte[0];

  long version = ABSENT;
  byte[] array = EMPTY;
  int valueOffset;
  int valueLength;

  boolean exists() {
    return version != ABSENT;
  }

  void set(long newVersion, byte[] newArray, int newValueOffset, int newValueLength) {
    version = newVersion;
    array = newArray;
    valueOffset = newValueOffset;
    valueLength = newValueLength;
  }

  void setAbsent() {
    set(ABSENT, EMPTY, 0, 0);
  }
}
