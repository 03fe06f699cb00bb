package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.storage.wal.SpacePressure;
import io.lodestar.storage.wal.Wal;
import java.util.concurrent.TimeUnit;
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
}
