package io.lodestar.server.network;

import static io.lodestar.server.network.BandwidthScheduler.MIN_RATE;
import static io.lodestar.server.network.BandwidthScheduler.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One flow per class, each of which would send 10 MB/s, on a link that drops the excess. */
@SuppressWarnings("EnumOrdinal")
class BandwidthSchedulerTest {
  private static final long DEMAND = 10_000_000;

  private final BandwidthScheduler scheduler = new BandwidthScheduler();
  private final long[] pacingRates = {UNLIMITED, UNLIMITED, UNLIMITED};
  private long nowNanos;
  private boolean commitsDelayed;
  private double foreignLossRatio;
  private long foreignDelayNanos;

  @Test
  void lateCommitsWithoutCongestionLimitNothing() {
    commitsDelayed = true;
    assertThat(measureRates(4 * DEMAND)).containsOnly(DEMAND);
  }

  @Test
  void classesYieldInOrderAndRecover() {
    long[] rates = measureRates(25_000_000);
    assertThat(rates).startsWith(DEMAND, DEMAND);
    assertThat(rates[2]).isBetween(3_500_000L, 5_500_000L);

    rates = measureRates(15_000_000);
    assertThat(rates[0]).isEqualTo(DEMAND);
    assertThat(rates[1]).isBetween(3_500_000L, 5_500_000L);
    assertThat(rates[2]).isEqualTo(MIN_RATE);

    measureRates(4 * DEMAND);
    assertThat(pacingRates).containsOnly(UNLIMITED);
  }

  @Test
  void liveStreamsYieldOnlyToLateCommits() {
    assertThat(measureRates(5_000_000)[0]).isEqualTo(DEMAND);
    commitsDelayed = true;
    assertThat(measureRates(5_000_000)[0]).isBetween(3_500_000L, 5_500_000L);
  }

  @Test
  void lossesThatPacingDoesNotEndAreTolerated() {
    foreignLossRatio = 0.03;
    assertThat(measureRates(4 * DEMAND)).containsOnly(DEMAND);
  }

  /** Live streams yield only after the other classes, which takes about 5 s. */
  @ParameterizedTest
  @CsvSource({"30, 5000000", "50, 2500000"})
  void limitsEndSoonAfterStallOfTheMachine(int stepCount, long maxRate) {
    foreignLossRatio = 0.05;
    commitsDelayed = true;
    measureRates(4 * DEMAND, stepCount);
    assertThat(pacingRates[0]).isLessThan(maxRate);

    // TCP's estimates lag behind the end of the stall.
    commitsDelayed = false;
    measureRates(4 * DEMAND, 7);
    assertThat(pacingRates[0]).isEqualTo(UNLIMITED);
  }

  @Test
  void liveStreamsGetMostOfTheirRateOnMachineThatStaysSlow() {
    foreignDelayNanos = 80_000_000;
    commitsDelayed = true;
    assertThat(measureRates(4 * DEMAND)[0]).isGreaterThan(DEMAND / 2);
  }

  @Test
  void limitsStayIfCongestionReturnsAfterTheyWereLifted() {
    long linkRate = DEMAND / 10;
    int liftCount = 0;
    for (int step = 0; step < 300; step++) {
      boolean wasLimited = pacingRates[0] != UNLIMITED;
      commitsDelayed = pacingRates[0] > 2 * linkRate;
      measureRates(linkRate, 1);
      liftCount += wasLimited && pacingRates[0] == UNLIMITED ? 1 : 0;
    }
    assertThat(liftCount).isEqualTo(1);
  }

  /** Returns the mean rates of the second of two periods of 30 s. */
  private long[] measureRates(long linkRate) {
    return measureRates(linkRate, 300);
  }

  /** Returns the mean rates of the second of two periods of {@code stepCount} samples. */
  @CanIgnoreReturnValue
  private long[] measureRates(long linkRate, int stepCount) {
    long[] rateSums = new long[pacingRates.length];
    for (int step = -stepCount; step < stepCount; step++) {
      nowNanos += PacedFlow.SAMPLE_INTERVAL_NANOS;
      if (commitsDelayed) {
        scheduler.recordCommitDelay(nowNanos);
      }
      long[] rates = Arrays.stream(pacingRates).map(rate -> Math.min(rate, DEMAND)).toArray();
      double lossRatio =
          foreignLossRatio + Math.max(0, 1 - (double) linkRate / Arrays.stream(rates).sum());
      for (TrafficClass trafficClass : TrafficClass.values()) {
        int index = trafficClass.ordinal();
        long segmentCount = rates[index] / 15_000;
        var sample =
            new PacedFlow.Sample(
                trafficClass,
                rates[index],
                foreignDelayNanos,
                segmentCount,
                (long) (lossRatio * segmentCount));
        pacingRates[index] = scheduler.addSample(sample, nowNanos);
        rateSums[index] += step < 0 ? 0 : rates[index];
      }
    }
    return Arrays.stream(rateSums).map(sum -> sum / stepCount).toArray();
  }
}
