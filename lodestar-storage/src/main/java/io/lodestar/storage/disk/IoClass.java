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
  /** Reads of a whole bucket: for a peer, a rebuild, an audit or the row cache. */
  TRANSFER(25, /* isForeground= */ false),
  TIERING(25, /* isForeground= */ false),
  /** The zero-filling and recycling of WAL segments. */
  WAL_FILES(25, /* isForeground= */ false),
  FLUSH(15, /* isForeground= */ false),
  /** Compaction, bases and audits of history in a blob directory. */
  HISTORY(15, /* isForeground= */ false),
  MERGE(8, /* isForeground= */ false),
  DELETION(8, /* isForeground= */ false);

  /** A replica waits for each transfer, so none has the lowest CPU weight. */
  public static final double TRANSFER_BACKLOG = 0.5;

  /**
   * That of a copy between peers, on both sides. Beside all foreground classes, it gives a queue
   * nine tenths of the time, in which a foreground request waits for one of its requests. See
   * journal/index-transfer.md.
   */
  public static final double PEER_COPY_BACKLOG = 0.9;

  final int shares;
  final boolean isForeground;

  IoClass(int shares, boolean isForeground) {
    this.shares = shares;
    this.isForeground = isForeground;
  }
}
