package io.lodestar.server.quota;

import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a caller's rate to the credit of one connection. Requests beyond the rate therefore wait
 * at the client, where they can still expire without effect, and none is sent twice. Credit is in
 * bytes, so a grant pays for an estimated count, and any excess is charged when it arrives.
 */
public final class QuotaGate {
  /** One grant has this much of the rate, so that many connections take turns. */
  private static final double GRANT_SECONDS = 0.02;

  /** Each connection's advance can be used at any time, so it is smaller. */
  private static final double ADVANCE_SECONDS = 0.01;

  /** A waiting demand notices a new rate or quota within this time. */
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Supplier<@Nullable RateLimiter> limiters;
  private final LongSupplier creditLimitBytes;
  private final Consumer<CreditRequest> onAdmitted;

  private @Nullable RateLimiter limiter;
  private @Nullable CreditRequest waitingDemand;

  /** The connection's total of credit when the quota began. Requests within it are not charged. */
  private long freeLimitBytes;

  private double bytesPerRequest = CreditRequest.OVERHEAD_BYTES;
  private long prepaidCount;
  private long ticket;

  /** {@code onAdmitted} gets each demand once it is paid for, reduced to that amount. */
  public QuotaGate(
      EventLoop loop,
      Supplier<@Nullable RateLimiter> limiters,
      LongSupplier creditLimitBytes,
      Consumer<CreditRequest> onAdmitted) {
    this.loop = loop;
    this.limiters = limiters;
    this.creditLimitBytes = creditLimitBytes;
    this.onAdmitted = onAdmitted;
  }

  /** Replaces the demand that waits, if any. */
  public void submitDemand(CreditRequest demand) {
    boolean wasWaiting = waitingDemand != null;
    waitingDemand = demand;
    if (!wasWaiting) {
      RateLimiter current = findLimiter();
      if (current != null) {
        double count =
            Math.min(demand.maxBytes() / bytesPerRequest, current.getRate() * GRANT_SECONDS);
        long unpaidCount = Math.max(0, Math.max(1, (long) count) - prepaidCount);
        ticket = current.reserve(unpaidCount, loop.getNanoTime());
        prepaidCount += unpaidCount;
      }
      admitDemandIfPaid();
    }
  }

  /** Returns how much of an advance of {@code byteCount} the connection may get. */
  public long limitAdvance(long byteCount) {
    RateLimiter current = findLimiter();
    if (current == null) {
      return byteCount;
    }
    return current.getNextDelayNanos(loop.getNanoTime()) > 0
        ? 0
        : Math.min(byteCount, (long) (current.getRate() * ADVANCE_SECONDS * bytesPerRequest));
  }

  /** Charges accepted requests, after which the connection has sent {@code receivedBytes}. */
  public void chargeRequests(int count, int cost, long receivedBytes) {
    RateLimiter current = findLimiter();
    if (current != null && count > 0) {
      bytesPerRequest = (double) cost / count;
      if (receivedBytes > freeLimitBytes) {
        var _ = current.reserve(Math.max(0, count - prepaidCount), loop.getNanoTime());
        prepaidCount = Math.max(0, prepaidCount - count);
      }
    }
  }

  public void close() {
    waitingDemand = null;
  }

  private void admitDemandIfPaid() {
    CreditRequest demand = waitingDemand;
    if (demand == null) {
      return;
    }
    RateLimiter current = findLimiter();
    long delayNanos = current == null ? 0 : current.getDelayNanos(ticket, loop.getNanoTime());
    if (delayNanos > 0) {
      loop.schedule(Math.min(delayNanos, MAX_POLL_NANOS), this::admitDemandIfPaid);
      return;
    }
    waitingDemand = null;
    onAdmitted.accept(
        current == null
            ? demand
            : new CreditRequest(
                demand.kind(),
                demand.consumedBytes(),
                demand.groupId(),
                demand.minBytes(),
                (int) Math.min(demand.maxBytes(), Math.ceil(prepaidCount * bytesPerRequest))));
  }

  private @Nullable RateLimiter findLimiter() {
    RateLimiter current = limiters.get();
    if (current != limiter) {
      limiter = current;
      freeLimitBytes = creditLimitBytes.getAsLong();
      prepaidCount = 0;
      ticket = 0;
    }
    return current;
  }
}
