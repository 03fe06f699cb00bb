package io.lodestar.server.replication;

/**
 * Decides when a shard may start its next round, frames and WAL sync. Every entry, frame and sync
 * has a fixed cost, so each round delays the next in proportion to the groups that it sealed. A few
 * writes never wait; many busy groups get fewer, larger entries. See journal/shard-cycle.md.
 */
final class BatchingPolicy {
  private static final long MIN_DELAY_PER_GROUP_NANOS = 100_000;

  /** For writes that keep arriving. Those of one waiting client come at once, and gain nothing. */
  private static final long STEADY_DELAY_PER_GROUP_NANOS = 250_000;

  /** A disk read costs a third as much in a large batch. See journal/large-index.md. */
  private static final long DELAY_PER_READ_NANOS = 200_000;

  /** A write that needs a read waits for two rounds. */
  private static final long MAX_READ_DELAY_NANOS = 3_000_000;

  private static final long STEADY_ARRIVAL_NANOS = 1_000_000;
  private static final long MAX_PAUSE_NANOS = 20_000_000;

  /** One write on an idle shard takes at most this many sends: its entry and acknowledgments. */
  private static final int BURST_COUNT = 4;

  /** Enough for a shard's own round and those of two peers. More peers share these syncs. */
  private static final int SYNCS_PER_PAUSE = 3;

  /**
   * Limits the average rate of an event. After an idle period, a few may follow each other at once.
   */
  private static final class RateLimit {
    private final long burstNanos;
    private long debtEndNanos;

    RateLimit(long nowNanos, long burstNanos) {
      this.burstNanos = burstNanos;
      debtEndNanos = nowNanos;
    }

    void charge(long nowNanos, long intervalNanos) {
      debtEndNanos = nowNanos + Math.max(0, debtEndNanos - nowNanos) + intervalNanos;
    }

    long getDelayNanos(long nowNanos) {
      return debtEndNanos - burstNanos - nowNanos;
    }
  }

  private final ReplicationOptions options;
  private final RateLimit roundLimit;
  private final RateLimit sendLimit;
  private final RateLimit syncLimit;
  private long pauseNanos;
  private long pauseEndNanos;
  private boolean hasRequest;
  private long firstRequestNanos;
  private long lastRequestNanos;

  BatchingPolicy(ReplicationOptions options, long nowNanos) {
    this.options = options;
    long burstNanos = (BURST_COUNT - 1) * options.minIntervalNanos();
    roundLimit = new RateLimit(nowNanos, burstNanos);
    sendLimit = new RateLimit(nowNanos, burstNanos);
    syncLimit = new RateLimit(nowNanos, burstNanos);
    pauseEndNanos = nowNanos;
  }

  /** Notes that one more group has changes to seal. */
  void recordRequest(long nowNanos) {
    lastRequestNanos = nowNanos;
    if (!hasRequest) {
      hasRequest = true;
      firstRequestNanos = nowNanos;
    }
  }

  /**
   * Starts the pause until the next round. A long round trip makes it longer, since it costs less
   * in proportion.
   *
   * @param readCount the disk reads that writes have requested since the previous round
   */
  void recordRound(long nowNanos, int groupCount, long readCount, long roundTripNanos) {
    long limitNanos =
        Math.min(Math.max(options.sealIntervalNanos(), 2 * roundTripNanos), MAX_PAUSE_NANOS);
    long groupDelayNanos =
        lastRequestNanos - firstRequestNanos > STEADY_ARRIVAL_NANOS
            ? STEADY_DELAY_PER_GROUP_NANOS
            : MIN_DELAY_PER_GROUP_NANOS;
    long delayNanos = (groupCount - 1) * Math.max(groupDelayNanos, roundTripNanos / 4);
    long readDelayNanos = Math.min((readCount - 1) * DELAY_PER_READ_NANOS, MAX_READ_DELAY_NANOS);
    hasRequest = false;
    pauseNanos = Math.min(Math.max(delayNanos, readDelayNanos), limitNanos);
    pauseEndNanos = nowNanos + pauseNanos;
    roundLimit.charge(nowNanos, options.minIntervalNanos());
  }

  void recordSend(long nowNanos) {
    sendLimit.charge(nowNanos, options.minIntervalNanos());
  }

  void recordSync(long nowNanos) {
    // A shard that has stopped leading keeps no long interval.
    boolean isPauseCurrent = nowNanos - pauseEndNanos < pauseNanos;
    syncLimit.charge(
        nowNanos,
        Math.max(options.minIntervalNanos(), isPauseCurrent ? pauseNanos / SYNCS_PER_PAUSE : 0));
  }

  /** Returns the time until the next round may start, which is negative if that has passed. */
  long getRoundDelayNanos(long nowNanos) {
    return Math.max(pauseEndNanos - nowNanos, roundLimit.getDelayNanos(nowNanos));
  }

  long getSendDelayNanos(long nowNanos) {
    return sendLimit.getDelayNanos(nowNanos);
  }

  long getSyncDelayNanos(long nowNanos) {
    return syncLimit.getDelayNanos(nowNanos);
  }
}
