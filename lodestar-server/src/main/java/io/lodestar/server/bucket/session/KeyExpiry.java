package io.lodestar.server.bucket.session;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedSubtract;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.server.bucket.idempotency.KeyAges;
import io.lodestar.server.bucket.idempotency.KeyRecords;
import io.lodestar.server.bucket.idempotency.KeyResult;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.request.RequestRefusal;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's key clock, and its decisions on which idempotency keys to forget. See {@link KeyAges}.
 */
public final class KeyExpiry {
  /** This many take about a millisecond on every replica. */
  private static final int MAX_EXPIRY_COUNT = 2048;

  /** The margin is this fraction of the timeout, which by default is a client's request timeout. */
  private static final int MARGIN_DIVISOR = 20;

  /** Covers a failover. */
  private static final long MIN_MARGIN_MILLIS = 2000;

  private final SessionTable table;
  private final LongSupplier nanoClock;
  private final long originNanos;
  private final long timeoutMillis;

  /** The timeout, and a margin in which a delayed repetition still finds its key. */
  private final long retentionMillis;

  public KeyExpiry(SessionTable table, LongSupplier nanoClock, long timeoutMillis) {
    this.table = table;
    this.nanoClock = nanoClock;
    this.timeoutMillis = timeoutMillis;
    originNanos = table.getKeyAges().getClockOriginNanos();
    retentionMillis = timeoutMillis + Math.max(timeoutMillis / MARGIN_DIVISOR, MIN_MARGIN_MILLIS);
  }

  /**
   * Returns whether the call of {@code batch} began so long ago that its key may have expired
   * since.
   */
  boolean mayHaveExpired(WriteRequestBatch batch) {
    return isBeforeHorizon(batch.ageMillis());
  }

  /**
   * Refuses a request batch with an unknown key if its time in transit may hide that the key has
   * expired.
   */
  @Nullable RequestRefusal checkTransitTime(WriteRequestBatch batch) {
    long nowMillis = NANOSECONDS.toMillis(nanoClock.getAsLong());
    long maxAgeMillis =
        saturatedAdd(batch.ageMillis(), saturatedSubtract(nowMillis, batch.sentMillis()));
    return isBeforeHorizon(maxAgeMillis) && !mayHaveExpired(batch)
        ? new RequestRefusal(
            Refusal.POSSIBLY_DELAYED, nowMillis, "the request may have been delayed in transit")
        : null;
  }

  /** Returns the time until {@link #logExpiry} has something to log for {@code oldest}. */
  public long getDelayNanos(KeyAges.Sample oldest) {
    return oldest.millis() == KeyAges.UNDATED
        ? 0
        : MILLISECONDS.toNanos(Math.max(0, oldest.millis() + retentionMillis - readClockMillis()));
  }

  /** Dates the uses of keys so far, including those in {@code entry}. */
  public void logClock(EntryBuilder entry) {
    entry.addKeyClock(readClockMillis());
  }

  /** Logs that the calls so far may repeat a key that only lost entries held. */
  void logLostKeyHorizon(EntryBuilder entry) {
    entry.addKeyHorizon(readClockMillis());
    logClock(entry);
  }

  /**
   * Logs the next step in the expiry of the oldest keys if it is due, and returns whether it did.
   */
  public boolean logExpiry(EntryBuilder entry, LongPredicate isRenewed) {
    KeyAges ages = table.getKeyAges();
    KeyAges.Sample oldest = ages.getOldest();
    if (oldest == null || getDelayNanos(oldest) > 0) {
      return false;
    }
    if (oldest.millis() != KeyAges.UNDATED) {
      long lastIndex =
          Math.min(oldest.lastIndex(), table.getKeys().findIndexAfter(MAX_EXPIRY_COUNT));
      List<KeyResult> renewed = table.getKeys().listKeys(lastIndex, isRenewed, MAX_EXPIRY_COUNT);
      renewed.forEach(
          result -> KeyRecords.addKeyResult(entry, result.markCommitted(), ages.getMaxStamp()));
      if (renewed.size() < MAX_EXPIRY_COUNT) {
        entry.addKeyExpiry(lastIndex, oldest.stamp());
        entry.addKeyHorizon(oldest.millis() + timeoutMillis);
      }
    }
    logClock(entry);
    return true;
  }

  private boolean isBeforeHorizon(long ageMillis) {
    return readClockMillis() - ageMillis <= table.getKeyAges().getHorizonMillis();
  }

  private long readClockMillis() {
    return NANOSECONDS.toMillis(nanoClock.getAsLong() - originNanos);
  }
}
