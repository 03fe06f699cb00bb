package io.lodestar.storage.wal;

/** How short of space a {@link Wal} is. Each level also has the effects of the lower ones. */
public enum SpacePressure {
  NONE,

  /** The WAL is near its maximum size, or its volume will soon be full. Retention ends. */
  SCARCE,

  /** The WAL exceeds its maximum size. New writes are refused. */
  MAX_SIZE,

  /** The volume is nearly full. Leadership is handed over. */
  DISK_FULL,

  /** Only the reserve is left, which the WAL needs to free segments. Followers stop appending. */
  RESERVE_ONLY;

  public boolean isAtLeast(SpacePressure level) {
    return compareTo(level) >= 0;
  }
}
