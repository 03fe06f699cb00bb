package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * When the idempotency keys were used, to about a second, by the bucket's <em>key clock</em>. Each
 * leader continues that clock from its last logged value with its own monotonic clock. So it
 * survives restarts, never runs fast, and a wall clock that jumps expires nothing.
 */
public final class KeyAges {
  /** The time of the uses that no logged value of the clock has followed yet. */
  public static final long UNDATED = Long.MAX_VALUE;

  private static final long RESOLUTION_MILLIS = 500;

  /** Every flush and log cut repeats the stored samples. */
  private static final int STORED_SAMPLE_COUNT = 64;

  /**
   * The uses up to {@code lastIndex} happened by {@code millis}, with stamps up to {@code stamp}.
   */
  public record Sample(long lastIndex, long millis, long stamp) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);

  /**
   * The keys that were repeated after their last record. They get a new one instead of expiring.
   */
  private final LongOpenHashSet renewedIds = new LongOpenHashSet(0);

  private long maxStamp;

  /** A call that began by this time may be the timely repetition of a forgotten key. */
  private long horizonMillis = Long.MIN_VALUE;

  private long loggedMillis;

  /** When this process learned of {@link #loggedMillis}. */
  private long loggedNanos;

  public KeyAges(long maxStamp) {
    this.maxStamp = maxStamp;
  }

  public long getMaxStamp() {
    return maxStamp;
  }

  public @Nullable Sample getOldest() {
    return samples.peekFirst();
  }

  public long getHorizonMillis() {
    return horizonMillis;
  }

  /** Returns the time of this process's monotonic clock from which a new leader counts. */
  public long getClockOriginNanos() {
    return loggedNanos - loggedMillis * 1_000_000;
  }

  public LongOpenHashSet getRenewedIds() {
    return renewedIds;
  }

  public void recordUse(long index, long stamp) {
    recordStamp(stamp);
    addSample(samples, new Sample(index, UNDATED, stamp), RESOLUTION_MILLIS);
  }

  public void recordStamp(long stamp) {
    maxStamp = Math.max(maxStamp, stamp);
  }

  public void recordClock(long millis, long nowNanos) {
    loggedMillis = millis;
    loggedNanos = nowNanos;
    if (!samples.isEmpty() && samples.getLast().millis() == UNDATED) {
      Sample undated = samples.removeLast();
      addSample(
          samples, new Sample(undated.lastIndex(), millis, undated.stamp()), RESOLUTION_MILLIS);
    }
  }

  /** Continues the clock of a decoded state. */
  public void resumeClock(long nowNanos) {
    loggedNanos = nowNanos;
  }

  public void raiseHorizon(long millis) {
    horizonMillis = Math.max(horizonMillis, millis);
  }

  /** Makes all keys of {@code keys} count as used at the next logged value of the clock. */
  public void restart(IdempotencyTable keys) {
    samples.clear();
    renewedIds.clear();
    renewedIds.trim();
    if (!keys.isEmpty()) {
      recordUse(keys.getLastIndex(), maxStamp);
    }
  }

  public void removeExpired(long lastIndex) {
    while (!samples.isEmpty() && samples.getFirst().lastIndex() <= lastIndex) {
      samples.removeFirst();
    }
  }

  public void write(ByteWriter output) {
    output.writeLong(maxStamp);
    output.writeVarLong(loggedMillis);
    output.writeLong(horizonMillis);
    var merged = new ArrayDeque<Sample>();
    for (Sample sample : samples) {
      long spanMillis = loggedMillis - samples.getFirst().millis();
      addSample(merged, sample, Math.max(RESOLUTION_MILLIS, spanMillis / STORED_SAMPLE_COUNT));
    }
    output.writeVarInt(merged.size());
    for (Sample sample : merged) {
      output.writeVarLong(sample.lastIndex());
      output.writeVarLong(sample.millis());
      output.writeLong(sample.stamp());
    }
    output.writeVarInt(renewedIds.size());
    renewedIds.forEach(output::writeLong);
  }

  public static KeyAges read(ByteReader input) {
    var ages = new KeyAges(input.readLong());
    ages.loggedMillis = input.readVarLong();
    ages.horizonMillis = input.readLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      ages.samples.add(new Sample(input.readVarLong(), input.readVarLong(), input.readLong()));
    }
    int renewedCount = input.readCount();
    // Insertion in hash order into a growing set takes quadratic time.
    ages.renewedIds.ensureCapacity(renewedCount);
    for (int index = 0; index < renewedCount; index++) {
      ages.renewedIds.add(input.readLong());
    }
    return ages;
  }

  /** Merges {@code sample} with the last one in the same interval, which only delays an expiry. */
  private static void addSample(ArrayDeque<Sample> target, Sample sample, long intervalMillis) {
    long stamp = sample.stamp();
    if (!target.isEmpty()
        && target.getLast().millis() / intervalMillis == sample.millis() / intervalMillis) {
      stamp = Math.max(stamp, target.removeLast().stamp());
    }
    target.addLast(new Sample(sample.lastIndex(), sample.millis(), stamp));
  }
}
