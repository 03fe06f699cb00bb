package io.lodestar.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncCongestionTest {
  private static final long MILLISECOND = 1_000_000;

  private final SyncCongestion congestion = new SyncCongestion(0);
  private long nowNanos;

  @Test
  void slowSyncCongestsTheDeviceForAShortTime() {
    assertThat(runSyncs(1, 100)).isFalse();
    assertThat(runSyncs(20, 1)).isTrue();
    assertThat(runSyncs(1, 50)).isTrue();
    assertThat(runSyncs(1, 60)).isFalse();
  }

  @Test
  void deviceThatIsAlwaysSlowIsNotCongested() {
    assertThat(runSyncs(10, 100)).isFalse();
    assertThat(runSyncs(20, 100)).isFalse();
  }

  @Test
  void lastingLatencyBecomesNormalWithinTwoMinutes() {
    assertThat(runSyncs(1, 100)).isFalse();
    assertThat(runSyncs(20, 3000)).isTrue();
    assertThat(runSyncs(20, 3100)).isFalse();
  }

  /** Returns whether the device is congested after consecutive syncs. */
  private boolean runSyncs(long syncMillis, int count) {
    for (int i = 0; i < count; i++) {
      nowNanos += syncMillis * MILLISECOND;
      congestion.recordSync(syncMillis * MILLISECOND, nowNanos);
    }
    return congestion.getRemainingNanos(nowNanos) > 0;
  }
}
