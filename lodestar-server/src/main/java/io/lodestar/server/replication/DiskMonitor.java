package io.lodestar.server.replication;

import io.lodestar.storage.wal.Wal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from the WAL's syncs and free space whether this shard should lead. */
final class DiskMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskMonitor.class);

  /** Leadership stays away for this many stall timeouts after a slow sync has ended. */
  private static final int PENALTY_TIMEOUTS = 4;

  /** A sync that takes a tenth of the stall timeout shows that the disk has not recovered. */
  private static final int SLOW_SYNC_DIVISOR = 10;

  /** Slow syncs extend a penalty for this many stall timeouts; all disks may be that slow. */
  private static final int EXTENSION_TIMEOUTS = 400;

  /** One such sync may be a spike, which has passed by the time of a handover. */
  private static final int MAX_OUTPACED_SYNCS = 3;

  private final Wal wal;
  private final int stallTicks;
  private int syncTicks;
  private int penaltyTicks;
  private int extensionTicks;
  private boolean syncOutpaced;

  /** The number of consecutive syncs during which a follower completed several. */
  private int outpacedSyncCount;

  private boolean stalled;
  private boolean healthy = true;

  DiskMonitor(Wal wal, int stallTicks) {
    this.wal = wal;
    this.stallTicks = stallTicks;
  }

  /** Returns true while a sync has been in progress for longer than the stall timeout. */
  boolean isStalled() {
    return stalled;
  }

  /**
   * Returns false while the disk is full, stalled or slower than a follower's, or has recently
   * been.
   */
  boolean isHealthy() {
    return healthy;
  }

  boolean isOutOfSpace() {
    return wal.isOutOfSpace();
  }

  boolean hasReserveFor(int byteCount) {
    return wal.hasReserveFor(byteCount);
  }

  /** Reports that a follower has completed several syncs during the one in progress. */
  void onSyncOutpaced() {
    syncOutpaced = true;
  }

  void onSyncCompleted() {
    outpacedSyncCount = syncOutpaced ? outpacedSyncCount + 1 : 0;
    syncOutpaced = false;
    syncTicks = 0;
  }

  /** Returns true if {@link #isStalled} or {@link #isHealthy} has changed. */
  boolean tick(boolean syncing) {
    boolean wasStalled = stalled;
    boolean wasHealthy = healthy;
    stalled = syncing && ++syncTicks > stallTicks;
    updatePenalty();
    // A WAL above its maximum size is no reason to hand over: the followers hold the same entries.
    healthy = penaltyTicks == 0 && !wal.isDiskFull();
    if (wasHealthy && !healthy) {
      logger.warn(
          "The WAL's disk is {}; handing over leadership", wal.isDiskFull() ? "full" : "slow");
    }
    return stalled != wasStalled || healthy != wasHealthy;
  }

  private void updatePenalty() {
    if (stalled || outpacedSyncCount >= MAX_OUTPACED_SYNCS) {
      outpacedSyncCount = 0;
      penaltyTicks = PENALTY_TIMEOUTS * stallTicks;
      extensionTicks = EXTENSION_TIMEOUTS * stallTicks;
    } else if (penaltyTicks > 0) {
      boolean isSlow = --extensionTicks > 0 && syncTicks > stallTicks / SLOW_SYNC_DIVISOR;
      penaltyTicks = isSlow ? PENALTY_TIMEOUTS * stallTicks : penaltyTicks - 1;
    }
  }
}
