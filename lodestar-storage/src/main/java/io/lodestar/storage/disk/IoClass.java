package io.lodestar.storage.disk;

/**
 * The classes of disk work, with their shares of the device's time. Requests of a foreground class
 * never wait in the {@link DiskScheduler}; while they keep arriving, their shares limit the others.
 */
public enum IoClass {
  WAL_SYNC(100, /* isForeground= */ true),
  LOOKUP_READ(100, /* isForeground= */ true),
  /** Index reads for the evaluation of writes. */
  WRITE_READ(50, /* isForeground= */ true),
  /** WAL reads for replicas, readers and tiering that are behind. */
  WAL_READ(25, /* isForeground= */ true),
  /** Reads of a whole bucket's index: for a peer, an audit or the row cache. */
  TRANSFER(25, /* isForeground= */ false),
  TIERING(25, /* isForeground= */ false),
  /** The zero-filling and recycling of WAL segments. */
  WAL_FILES(25, /* isForeground= */ false),
  FLUSH(15, /* isForeground= */ false),
  /** The maintenance of history in a blob directory. */
  COMPACTION(15, /* isForeground= */ false),
  MERGE(8, /* isForeground= */ false),
  DELETION(8, /* isForeground= */ false);

  final int shares;
  final boolean isForeground;

  IoClass(int shares, boolean isForeground) {
    this.shares = shares;
    this.isForeground = isForeground;
  }
}
