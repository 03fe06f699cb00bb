package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.storage.wal.SpacePressure;
import io.lodestar.storage.wal.Wal;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskMonitorTest {
  private static final int STALL_TICKS = 30;

  /** The monitor asks only for the space pressure while every sync ends within its tick. */
  private final Wal wal = Reflection.newProxy(Wal.class, (_, _, _) -> SpacePressure.NONE);

  @ParameterizedTest
  @CsvSource({"2, 0.3, true", "10, 0.3, false", "10, 0.9, true", "60, 0.9, false"})
  void handsOverToBusyPeerOnlyAtMuchSlowerSyncs(
      long syncMillis, double peerCpuRatio, boolean expectsHealthy) {
    var monitor = new DiskMonitor(wal, STALL_TICKS);
    var peer = new DiskMonitor(wal, STALL_TICKS);

    for (int tick = 0; tick < 2 * STALL_TICKS; tick++) {
      peer.onSyncCompleted(TimeUnit.MILLISECONDS.toNanos(1));
      peer.recordCpuRatio(peerCpuRatio);
      peer.tick(false);
      monitor.onPeerReport(2, peer.getReportedSyncNanos());
      monitor.onSyncCompleted(TimeUnit.MILLISECONDS.toNanos(syncMillis));
      monitor.tick(false);
    }

    assertThat(monitor.isHealthy()).isEqualTo(expectsHealthy);
  }

  /** Every {@code periodTicks}, one sync and the tick that follows or precedes it are late. */
  @ParameterizedTest
  @CsvSource({"100, 1, true", "100, 4, false", "300, 10, true", "900, 20, false"})
  void stallsOfTheHostAreNoSlowDisk(long stallMillis, int periodTicks, boolean tickRunsFirst) {
    var monitor = new DiskMonitor(wal, STALL_TICKS);

    for (int tick = 0; tick < 10 * STALL_TICKS; tick++) {
      boolean isTickLate = (tick + (tickRunsFirst ? 1 : 0)) % periodTicks == 0;
      monitor.recordTickLateness(isTickLate ? TimeUnit.MILLISECONDS.toNanos(stallMillis - 50) : 0);
      runTick(monitor, tick > 0 && tick % periodTicks == 0 ? stallMillis : 1);
      assertThat(monitor.isHealthy()).as("tick %s", tick).isTrue();
    }
  }

  /** The stall hits only the syncing thread, so the ticks are punctual. */
  @Test
  void oneSpikeAndALaterOutlierAreNoSlowDisk() {
    for (int outlierTick = 1; outlierTick < 2 * STALL_TICKS; outlierTick++) {
      var monitor = new DiskMonitor(wal, STALL_TICKS);
      runTick(monitor, 1);
      runTick(monitor, 400);
      for (int tick = 1; tick <= outlierTick; tick++) {
        runTick(monitor, tick == outlierTick ? 8 : 1);
      }
      assertThat(monitor.isHealthy()).as("outlierTick=%s", outlierTick).isTrue();
    }
  }

  @Test
  void repeatedSpikesWithPunctualTicksAreASlowDisk() {
    var monitor = new DiskMonitor(wal, STALL_TICKS);

    for (int tick = 0; tick < 2 * STALL_TICKS; tick++) {
      runTick(monitor, tick % 10 == 0 ? 200 : 1);
    }

    assertThat(monitor.isHealthy()).isFalse();
  }

  /** Runs a tick with five syncs of 1 ms, like the peer's, and one of {@code syncMillis}. */
  private static void runTick(DiskMonitor monitor, long syncMillis) {
    monitor.onPeerReport(2, TimeUnit.MILLISECONDS.toNanos(1));
    for (int sync = 0; sync < 6; sync++) {
      monitor.onSyncCompleted(TimeUnit.MILLISECONDS.toNanos(sync == 0 ? syncMillis : 1));
    }
    monitor.tick(false);
  }
}
