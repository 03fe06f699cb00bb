package io.lodestar.server.network;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each {@link TrafficClass} of a node the bandwidth that the more urgent ones leave. Nothing
 * is limited until the {@link PacedFlow}s see queues or losses in the network. Then the pacing rate
 * of the least urgent busy class falls until they end, and the most urgent class recovers first.
 * See {@code journal/network-priorities.md}. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The classes are declared in the order of their priority.
public final class BandwidthScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(BandwidthScheduler.class);

  static final long UNLIMITED = Long.MAX_VALUE;

  /** In bytes per second and flow. It keeps a reader from taking the node for silent. */
  static final long MIN_RATE = 64 << 10;

  private static final long INTERVAL_NANOS = 2 * PacedFlow.SAMPLE_INTERVAL_NANOS;

  // A congestion level of 1. A delayed acknowledgment alone adds up to 40 ms to a round trip.
  private static final double CONGESTED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double CONGESTED_LOSS_RATIO = 0.01;

  /** Fewer in one interval may be chance. */
  private static final int MIN_LOST_SEGMENT_COUNT = 8;

  /** That of the first decrease. Each further one in the same congestion is steeper. */
  private static final double DECREASE_FACTOR = 0.85;

  /** Each interval without congestion adds this to the growth, so losses recur only in seconds. */
  private static final double GROWTH_STEP = 0.005;

  /** Below this share of the throughput at the last congestion, the rates grow faster. */
  private static final double RECOVERY_SHARE = 0.85;

  private static final double MAX_GROWTH = 2;

  /** Congestion that outlasts this many intervals at the lowest rates has another cause. */
  private static final int MAX_INEFFECTIVE_INTERVAL_COUNT = 5;

  private static final long COMMIT_DELAY_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Congestion that returns this soon after the limits were lifted is this node's own. */
  private static final long LIFT_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int LIVE = TrafficClass.LIVE_STREAM.ordinal();

  private final long[] pacingRates = new long[TrafficClass.values().length];

  // The samples of the current interval. Delays are weighted by the rates of their flows.
  private final double[] maxFlowRates = new double[pacingRates.length];
  private final double[] classRateSums = new double[pacingRates.length];
  private double rateSum;
  private double weightedDelaySum;
  private long segmentCount;
  private long lostSegmentCount;

  private long intervalIndex;
  private int uncongestedIntervalCount;
  private int decreaseCount;
  private int ineffectiveIntervalCount;
  private double previousLevel;
  private boolean justLowered;

  /** The highest {@link #rateSum} of the last congestion. */
  private double congestedRateSum;

  /** The level that others cause. Yielding to it would keep readers behind for ever. */
  private double toleratedLevel;

  /** The limits are lifted if commits become timely with live streams below this rate. */
  private double liftRate;

  private boolean onProbation;
  private long liftNanos;

  private boolean commitsDelayed;
  private long lastCommitDelayNanos;

  public BandwidthScheduler() {
    Arrays.fill(pacingRates, UNLIMITED);
  }

  /** Records that a bucket with readers commits late. Only then do live streams yield. */
  public synchronized void recordCommitDelay(long nowNanos) {
    commitsDelayed = true;
    lastCommitDelayNanos = nowNanos;
  }

  /** Returns the pacing rate for the sampled flow, in bytes per second. */
  synchronized long addSample(PacedFlow.Sample sample, long nowNanos) {
    long newIntervalIndex = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (newIntervalIndex != intervalIndex) {
      intervalIndex = newIntervalIndex;
      finishInterval(nowNanos);
    }
    int classIndex = sample.trafficClass().ordinal();
    maxFlowRates[classIndex] = Math.max(maxFlowRates[classIndex], sample.bytesPerSecond());
    classRateSums[classIndex] += sample.bytesPerSecond();
    rateSum += sample.bytesPerSecond();
    weightedDelaySum += sample.bytesPerSecond() * sample.queueingDelayNanos();
    segmentCount += sample.segmentCount();
    lostSegmentCount += sample.lostSegmentCount();
    return pacingRates[classIndex];
  }

  private void finishInterval(long nowNanos) {
    commitsDelayed &= nowNanos - lastCommitDelayNanos < COMMIT_DELAY_MEMORY_NANOS;
    onProbation &= nowNanos - liftNanos < LIFT_PROBATION_NANOS;
    if (commitsDelayed && !onProbation) {
      toleratedLevel = 0;
    }
    boolean wasLowered = justLowered;
    justLowered = false;
    double level = computeCongestionLevel();
    boolean isPacingIneffective =
        !onProbation
            && pacingRates[LIVE] == MIN_RATE
            && ineffectiveIntervalCount >= MAX_INEFFECTIVE_INTERVAL_COUNT;
    if (isPacingIneffective || (!commitsDelayed && pacingRates[LIVE] < liftRate)) {
      liftLimits(level, nowNanos);
    }
    if (level <= 1 + toleratedLevel) {
      toleratedLevel -= Math.max(0, toleratedLevel - 1.5 * level) / 16;
      decreaseCount = 0;
      ineffectiveIntervalCount = 0;
      raiseMostUrgentRate(1 + GROWTH_STEP * ++uncongestedIntervalCount);
    } else {
      congestedRateSum =
          uncongestedIntervalCount > 0 ? rateSum : Math.max(congestedRateSum, rateSum);
      uncongestedIntervalCount = 0;
      // The samples of the interval after a decrease were mostly taken before it.
      if (!wasLowered && level >= 0.9 * previousLevel) {
        justLowered =
            lowerLeastUrgentRate(Math.max(0.4, Math.pow(DECREASE_FACTOR, ++decreaseCount)));
        if (!justLowered && ++ineffectiveIntervalCount >= MAX_INEFFECTIVE_INTERVAL_COUNT) {
          toleratedLevel = 1.5 * level;
        }
      }
    }
    previousLevel = level;
    Arrays.fill(maxFlowRates, 0);
    Arrays.fill(classRateSums, 0);
    rateSum = 0;
    weightedDelaySum = 0;
    segmentCount = 0;
    lostSegmentCount = 0;
  }

  /**
   * A machine that stalls for a second has late commits and long round trips whatever it sends, and
   * slow flows take seconds to measure that they are short again. See journal/fleet-runs.md.
   */
  private void liftLimits(double level, long nowNanos) {
    Arrays.fill(pacingRates, UNLIMITED);
    toleratedLevel = 1.5 * level;
    liftRate = 0;
    liftNanos = nowNanos;
    onProbation = true;
  }

  private double computeCongestionLevel() {
    double lossRatio =
        lostSegmentCount < MIN_LOST_SEGMENT_COUNT
            ? 0
            : (double) lostSegmentCount / Math.max(segmentCount, lostSegmentCount);
    return Math.max(
        weightedDelaySum / Math.max(1, rateSum) / CONGESTED_DELAY_NANOS,
        lossRatio / CONGESTED_LOSS_RATIO);
  }

  /** Returns false if no class can yield any more. */
  private boolean lowerLeastUrgentRate(double factor) {
    for (int index = pacingRates.length - 1; index >= 0; index--) {
      double rate = Math.min((double) pacingRates[index], maxFlowRates[index]);
      if (rate <= MIN_RATE) {
        continue;
      }
      if (index == LIVE && pacingRates[LIVE] == UNLIMITED) {
        if (!commitsDelayed) {
          return false;
        }
        liftRate = onProbation ? 0 : rate / 4;
        LOG.warn("The network is congested, and commits are late; slowing down live streams");
      }
      pacingRates[index] = Math.max(MIN_RATE, (long) (factor * rate));
      Arrays.fill(pacingRates, index + 1, pacingRates.length, MIN_RATE);
      return true;
    }
    return false;
  }

  private void raiseMostUrgentRate(double minFactor) {
    for (int index = 0; index < pacingRates.length; index++) {
      // A limit that no flow comes near is none.
      if (pacingRates[index] > 4 * maxFlowRates[index]) {
        pacingRates[index] = UNLIMITED;
      } else {
        // The samples lag, so one step takes only a part of the spare throughput.
        double spareRate = (RECOVERY_SHARE * congestedRateSum - rateSum) / 3;
        double factor =
            Math.max(minFactor, Math.min(MAX_GROWTH, 1 + spareRate / classRateSums[index]));
        pacingRates[index] = (long) (factor * pacingRates[index]);
        return;
      }
    }
  }
}
