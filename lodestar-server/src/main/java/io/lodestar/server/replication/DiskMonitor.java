package io.lodestar.server.replication;

import io.lodestar.storage.wal.SpacePressure;
import io.lodestar.storage.wal.Wal;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the WAL's syncs, free space and index stalls whether this shard should lead. A disk
 * is slow only in comparison with those of its peers, since a handover gains nothing otherwise. A
 * stall of the whole host is left to the {@link SlowPeerDetector}.
 */
final class DiskMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskMonitor.class);

  /** Leadership stays away for this many stall timeouts after a slow sync has ended. */
  private static final int PENALTY_TIMEOUTS = 4;

  /** A write waits for up to two syncs, so shorter ones keep it within a latency of 20 ms. */
  private static final long MIN_SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  /** A sync is slow if it takes this many times as long as those of most peers. */
  private static final int SLOWDOWN_FACTOR = 4;

  /** Syncs must be slow for this fraction of the stall timeout, since a spike soon passes. */
  private static final double SLOW_FRACTION = 2.0 / 3;

  /** The weight that earlier syncs keep in the mean after each tick. */
  private static final double DECAY_FACTOR = 0.8;

  /** A sync in progress counts from this many ticks on; a shorter wait may be the loop's. */
  private static final int MIN_PENDING_TICKS = 4;

  /** A shard that is busier than this cannot lead more buckets within the latency limits. */
  private static final double MAX_CPU_RATIO = 0.7;

  /** What such a shard reports, so that its peers hand over only at syncs of about 50 ms. */
  private static final long BUSY_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  private record PeerReport(long syncNanos, long tickCount) {}

  private final Wal wal;
  private final int stallTicks;
  private final Int2ObjectMap<PeerReport> peerReports = new Int2ObjectOpenHashMap<>();

  /** The syncs that have completed since the last tick. */
  private final LongList newSyncNanos = new LongArrayList();

  private long latenessNanos;
  private long previousLatenessNanos;
  private long tickCount;
  private long lastSyncTickCount;

  // The mean weights each sync by its duration, as the writes that wait for it do.
  private double syncNanosSum;
  private double squaredSyncNanosSum;

  private double cpuRatio;

  private int syncTicks;

  // Since the mean became slow.
  private int slowTicks;
  private long slowNanosSum;
  private long fastNanosSum;
  private long longestSyncNanos;
  private int penaltyTicks;
  private boolean stalled;
  private boolean isIndexStalled;
  private boolean healthy = true;

  DiskMonitor(Wal wal, int stallTicks) {
    this.wal = wal;
    this.stallTicks = stallTicks;
  }

  /** Returns true while a sync has been in progress for longer than the stall timeout. */
  boolean isStalled() {
    return stalled;
  }

  /** Returns false while the disk is full, stalled or slow, or has recently been. */
  boolean isHealthy() {
    return healthy;
  }

  boolean isOutOfSpace() {
    return wal.getSpacePressure() == SpacePressure.RESERVE_ONLY;
  }

  boolean hasReserveFor(int byteCount) {
    return wal.hasReserveFor(byteCount);
  }

  /** Returns what peers compare their syncs with. See journal/disk-scheduler.md. */
  long getReportedSyncNanos() {
    return Math.max(getSyncNanos(), cpuRatio > MAX_CPU_RATIO ? BUSY_SYNC_NANOS : 0);
  }

  /** Records the share of the last tick in which the shard ran or waited for a core. */
  void recordCpuRatio(double ratio) {
    cpuRatio = DECAY_FACTOR * cpuRatio + (1 - DECAY_FACTOR) * Math.min(ratio, 1);
  }

  /**
   * A stalled index makes the shard unhealthy, but not {@link #isStalled}: its log works, and it
   * must remain electable in case the indexes of all replicas stall.
   */
  void setIndexStalled(boolean isIndexStalled) {
    this.isIndexStalled = isIndexStalled;
  }

  /** Returns the recent time of a sync, or 0 if there has been none for a stall timeout. */
  private long getSyncNanos() {
    boolean isIdle = tickCount - lastSyncTickCount > stallTicks;
    return Math.max(getPendingNanos(), isIdle ? 0 : (long) (squaredSyncNanosSum / syncNanosSum));
  }

  /** Records the {@link #getReportedSyncNanos} of a peer's shard. */
  void onPeerReport(int nodeId, long syncNanos) {
    if (syncNanos > 0) {
      peerReports.put(nodeId, new PeerReport(syncNanos, tickCount));
    }
  }

  /** Records by how much the next {@link #tick} is late, which shows stalls of the whole host. */
  void recordTickLateness(long nanos) {
    previousLatenessNanos = latenessNanos;
    latenessNanos = nanos;
  }

  void onSyncCompleted(long syncNanos) {
    newSyncNanos.add(syncNanos);
    lastSyncTickCount = tickCount;
    syncTicks = 0;
  }

  /** Returns true if {@link #isStalled} or {@link #isHealthy} has changed. */
  boolean tick(boolean syncing) {
    boolean wasStalled = stalled;
    boolean wasHealthy = healthy;
    tickCount++;
    stalled = syncing && ++syncTicks > stallTicks;
    boolean isSlow = updateSlowness();
    penaltyTicks =
        stalled || isSlow || isIndexStalled
            ? PENALTY_TIMEOUTS * stallTicks
            : Math.max(0, penaltyTicks - 1);
    // A WAL above its maximum size is no reason to hand over: the followers hold the same entries.
    boolean isDiskFull = wal.getSpacePressure().isAtLeast(SpacePressure.DISK_FULL);
    healthy = penaltyTicks == 0 && !isDiskFull;
    if (wasHealthy && isDiskFull) {
      logger.warn("The WAL's disk is full; handing over leadership");
    } else if (wasHealthy && isIndexStalled) {
      logger.warn("A disk call of the index has not returned; handing over leadership");
    } else if (wasHealthy && !healthy) {
      logger.warn(
          "The WAL's disk is slow, at {} ms per sync; handing over leadership",
          TimeUnit.NANOSECONDS.toMillis(getSyncNanos()));
    }
    return stalled != wasStalled || healthy != wasHealthy;
  }

  /** Returns whether syncs have been slow for enough time, and one still is. */
  private boolean updateSlowness() {
    long slowSyncNanos = computeSlowSyncNanos();
    boolean hasNewSlowSync = addNewSyncs(slowSyncNanos);
    if (getSyncNanos() > slowSyncNanos) {
      slowTicks++;
    } else {
      slowTicks = 0;
      slowNanosSum = 0;
      fastNanosSum = 0;
      longestSyncNanos = 0;
    }
    syncNanosSum *= DECAY_FACTOR;
    squaredSyncNanosSum *= DECAY_FACTOR;
    long pendingNanos = getPendingNanos() > slowSyncNanos ? getPendingNanos() : 0;
    // One spike keeps the mean high for a second, so the other syncs must be mostly slow too.
    return slowTicks >= SLOW_FRACTION * stallTicks
        && (hasNewSlowSync || pendingNanos > 0)
        && slowNanosSum + pendingNanos - Math.max(longestSyncNanos, pendingNanos) > fastNanosSum;
  }

  /** Skips the syncs that a stall of the host explains, and returns whether another was slow. */
  private boolean addNewSyncs(long slowSyncNanos) {
    // After a stall, the sync may complete before or after the late tick.
    long explainedNanos = SLOWDOWN_FACTOR * Math.max(latenessNanos, previousLatenessNanos);
    boolean hasSlowSync = false;
    for (int index = 0; index < newSyncNanos.size(); index++) {
      long syncNanos = newSyncNanos.getLong(index);
      if (syncNanos > MIN_SLOW_SYNC_NANOS && syncNanos <= explainedNanos) {
        continue;
      }
      syncNanosSum += (double) syncNanos;
      squaredSyncNanosSum += (double) syncNanos * (double) syncNanos;
      if (syncNanos > slowSyncNanos) {
        hasSlowSync = true;
        slowNanosSum += syncNanos;
        longestSyncNanos = Math.max(longestSyncNanos, syncNanos);
      } else {
        fastNanosSum += syncNanos;
      }
    }
    newSyncNanos.clear();
    return hasSlowSync;
  }

  private long getPendingNanos() {
    return syncTicks >= MIN_PENDING_TICKS ? wal.getStallNanos() : 0;
  }

  /** Compares with the median peer, or the slower of two: a commit needs a follower's sync too. */
  private long computeSlowSyncNanos() {
    peerReports.values().removeIf(report -> tickCount - report.tickCount() > stallTicks);
    long[] times =
        peerReports.values().stream().mapToLong(PeerReport::syncNanos).sorted().toArray();
    return times.length == 0
        ? Long.MAX_VALUE
        : Math.max(MIN_SLOW_SYNC_NANOS, SLOWDOWN_FACTOR * times[times.length / 2]);
  }
}
