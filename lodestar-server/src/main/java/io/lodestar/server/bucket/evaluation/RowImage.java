package io.lodestar.server.bucket.evaluation;

/**
 * One version of a row, or its absence, as ranges of arrays. The evaluator reuses one for index
 * rows.
 */
public final class RowImage {
  /** The version of a key that has no row. */
  public static final long ABSENT = -1;

  private static final byte[] EMPTY = new byte[0];

  public long version = ABSENT;
  public byte[] array = EMPTY;
  public int valueOffset;
  public int valueLength;

  boolean exists() {
    return version != ABSENT;
  }

  public void set(long newVersion, byte[] newArray, int newValueOffset, int newValueLength) {
    version = newVersion;
    array = newArray;
    valueOffset = newValueOffset;
    valueLength = newValueLength;
  }

  public void setAbsent() {
    set(ABSENT, EMPTY, 0, 0);
  }
}
