package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.placement.BucketLoad;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private final LoadMeter meter = new LoadMeter(0, 0);
  private long nowNanos;
  private long requestCount;

  @Test
  void reportsOnlySustainedRates() {
    assertThat(runMinutes(4, 1000, 0).requestsPerSecond()).isEqualTo(BucketLoad.UNKNOWN_RATE);
    assertThat(runMinutes(1, 1000, 0).requestsPerSecond()).isEqualTo(1000);
    assertThat(runMinutes(4, 9000, 0).requestsPerSecond()).isEqualTo(1000);
    assertThat(runMinutes(1, 9000, 0).requestsPerSecond()).isEqualTo(9000);
  }

  @Test
  void ignoresSmallChanges() {
    BucketLoad load = runMinutes(5, 1000, 1_000_000_000);

    assertThat(runMinutes(10, 1200, 1_200_000_000)).isEqualTo(load);
    assertThat(runMinutes(10, 1300, 1_300_000_000)).isEqualTo(new BucketLoad(1_300_000_000, 1300));
  }

  private BucketLoad runMinutes(int minuteCount, long requestsPerSecond, long sizeBytes) {
    BucketLoad load = BucketLoad.UNKNOWN;
    for (int second = 0; second < 60 * minuteCount; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      requestCount += requestsPerSecond;
      load = meter.measureLoad(nowNanos, requestCount, sizeBytes);
    }
    return load;
  }
}
