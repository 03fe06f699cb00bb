package io.lodestar.server.replication;

import io.lodestar.storage.wal.Wal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from the WAL's syncs and free space whether this shard should lead. */
final class DiskMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskMonitor.class);

  /** Leadership stays away for this many stall timeouts after a slow sync has ended. */
  private static final int PENALTY_TIMEOUTS = 4;

  private final Wal wal;
  private final int stallTicks;
  private int syncTicks;
  private int penaltyTicks;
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

  /** Returns false while the disk is full, stalled or has recently been. */
  boolean isHealthy() {
    return healthy;
  }

  void onSyncCompleted() {
    syncTicks = 0;
  }

  /** Returns true if {@link #isStalled} or {@link #isHealthy} has changed. */
  boolean tick(boolean syncing) {
    boolean wasStalled = stalled;
    boolean wasHealthy = healthy;
    stalled = syncing && ++syncTicks > stallTicks;
    penaltyTicks = stalled ? PENALTY_TIMEOUTS * stallTicks : Math.max(0, penaltyTicks - 1);
    // A WAL above its maximum size is no reason to hand over: the followers hold the same entries.
    healthy = penaltyTicks == 0 && !wal.isDiskFull();
    if (wasHealthy && !healthy) {
      logger.warn("The WAL's disk is {}; handing over leadership", stalled ? "stalled" : "full");
    }
    return stalled != wasStalled || healthy != wasHealthy;
  }
}
