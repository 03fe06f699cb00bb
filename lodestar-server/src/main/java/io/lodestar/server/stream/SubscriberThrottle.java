package io.lodestar.server.stream;

import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends subscribers while replication is short of bandwidth. On a saturated link, dozens of
 * streams and their packet loss starve the two connections that replicate a hot bucket, and its
 * writes time out. A reader can catch up later. See {@code journal/hot-buckets.md}.
 *
 * <p>Subscribers take turns: the one that has been active longest is suspended first, and the one
 * that has been suspended longest resumes first.
 */
final class SubscriberThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(SubscriberThrottle.class);

  /** This many streams cost about as much as replication itself, so they are never the cause. */
  static final int MIN_ACTIVE_COUNT = 3;

  /** A shorter delay is a burst, and a longer gap between reports ends the congestion. */
  private static final long CONGESTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time that a suspension needs to take effect. */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The link is saturated if more than one in this many streams are recovering from a loss. */
  private static final int LOSS_DIVISOR = 8;

  // Resumed streams catch up, and the loss that one too many causes takes seconds to show.
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RESUMPTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int RESUMPTION_DIVISOR = 40;

  private final LinkedHashSet<Subscriber> active = new LinkedHashSet<>();
  private final LinkedHashSet<Subscriber> suspended = new LinkedHashSet<>();
  private long firstReportNanos;
  private long lastReportNanos;
  private long lastStepNanos;

  SubscriberThrottle(long nowNanos) {
    lastReportNanos = nowNanos - TimeUnit.DAYS.toNanos(1);
    lastStepNanos = lastReportNanos;
  }

  void addSubscriber(Subscriber subscriber) {
    active.add(subscriber);
  }

  void removeSubscriber(Subscriber subscriber) {
    active.remove(subscriber);
    suspended.remove(subscriber);
  }

  boolean isSuspended(Subscriber subscriber) {
    return !suspended.isEmpty() && suspended.contains(subscriber);
  }

  /** Records that an entry of a hot bucket has just committed, after {@code latencyNanos}. */
  void recordReplicationDelay(long nowNanos, long latencyNanos) {
    // Nothing commits during a retransmission timeout, but the congestion lasts.
    if (nowNanos - latencyNanos - lastReportNanos > CONGESTION_NANOS) {
      firstReportNanos = nowNanos;
    }
    lastReportNanos = nowNanos;
    boolean wasThrottling = !suspended.isEmpty();
    if ((!wasThrottling && nowNanos - firstReportNanos < CONGESTION_NANOS)
        || nowNanos - lastStepNanos < STEP_NANOS) {
      return;
    }
    lastStepNanos = nowNanos;
    if (!wasThrottling && !hasPacketLoss()) {
      return;
    }
    // The congestion may never end, so subscribers take turns.
    resumeSubscribers(1);
    int targetCount = Math.max(MIN_ACTIVE_COUNT, active.size() / 2);
    while (active.size() > targetCount) {
      suspended.add(active.removeFirst());
    }
    if (!wasThrottling && !suspended.isEmpty()) {
      LOG.warn(
          "A hot bucket takes {} ms to commit; suspending some of {} streams to free the network",
          TimeUnit.NANOSECONDS.toMillis(latencyNanos),
          countSubscribers());
    }
  }

  /** Called periodically. Resumes a few subscribers if replication has been current for a while. */
  void resumeIfDue(long nowNanos) {
    if (!suspended.isEmpty()
        && nowNanos - lastReportNanos > QUIET_NANOS
        && nowNanos - lastStepNanos >= RESUMPTION_INTERVAL_NANOS) {
      lastStepNanos = nowNanos;
      resumeSubscribers(Math.ceilDiv(countSubscribers(), RESUMPTION_DIVISOR));
    }
  }

  /** A slow disk or a busy CPU delays commits too, but then the streams lose no packets. */
  private boolean hasPacketLoss() {
    long recoveringCount = active.stream().filter(Subscriber::isRecoveringFromLoss).count();
    return recoveringCount > active.size() / LOSS_DIVISOR;
  }

  private void resumeSubscribers(int maxCount) {
    for (int count = 0; count < maxCount && !suspended.isEmpty(); count++) {
      Subscriber subscriber = suspended.removeFirst();
      active.add(subscriber);
      subscriber.requestCatchUp();
    }
  }

  private int countSubscribers() {
    return active.size() + suspended.size();
  }
}
