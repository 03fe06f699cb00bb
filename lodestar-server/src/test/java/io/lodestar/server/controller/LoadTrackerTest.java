package io.lodestar.server.controller;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.server.placement.BucketLoad;
import org.junit.jupiter.api.Test;

class LoadTrackerTest {
  private final LoadTracker tracker = new LoadTracker();

  @Test
  void publishesWaveOfReportsAsWhole() {
    for (int second = 0; second < 60; second++) {
      tracker.recordLoad(second, new BucketLoad(0, 450), SECONDS.toNanos(second));
      assertThat(tracker.getLoads(SECONDS.toNanos(second))).isEmpty();
    }

    assertThat(tracker.getLoads(MINUTES.toNanos(3))).hasSize(60);
  }

  @Test
  void publishesAlthoughOneBucketNeverSettles() {
    for (int minute = 0; minute <= 15; minute++) {
      tracker.recordLoad(1, new BucketLoad(minute, 450), MINUTES.toNanos(minute));
    }

    assertThat(tracker.getLoads(MINUTES.toNanos(15))).containsEntry(1L, new BucketLoad(15, 450));
  }
}
