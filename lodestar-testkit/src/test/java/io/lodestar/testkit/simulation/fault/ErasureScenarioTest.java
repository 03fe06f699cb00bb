package io.lodestar.testkit.simulation.fault;

import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.ErasureLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that have left the retention leave every file within the erasure time. */
class ErasureScenarioTest {
  private static final Duration ERASURE_TIME = Duration.ofSeconds(20);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private ErasureLoad load;
  private Duration retention;

  /** With 200 s, bases are too far apart for the erasure time. */
  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void valuesLeaveEveryFileInTime(int retentionSeconds) {
    startCluster(3, retentionSeconds);
    load.insertRows(1500);
    load.startWrites(Duration.ofMillis(500));
    load.deleteOldestRows();

    for (int second = 0; second < retentionSeconds + 60; second += 5) {
      simulation.runFor(Duration.ofSeconds(5));
      if (second >= retentionSeconds) {
        checkDeadline();
      }
    }

    stopWritesAndVerify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppedColumnLeavesEveryFile(boolean isWriting) {
    startCluster(3, 4);
    load.insertRows(700);
    // The bases and the index runs get the column.
    simulation.runFor(ERASURE_TIME);
    if (isWriting) {
      load.startWrites(Duration.ofMillis(100));
    }

    load.dropPhoneColumn();
    simulation.runFor(retention.plus(ERASURE_TIME).plusMillis(1));

    checkDeadline();
    stopWritesAndVerify();
  }

  private void startCluster(int nodeCount, int retentionSeconds) {
    retention = Duration.ofSeconds(retentionSeconds);
    simulation = new Simulation(1);
    cluster =
        new SimulatedCluster(
            simulation,
            nodeCount,
            Map.of(
                "history.plan-lifetime", "2s", "wal.compression", "true", "repair.delay", "10m"));
    load =
        new ErasureLoad(
            cluster,
            3,
            Map.of(
                "retention",
                retentionSeconds + "s",
                "erasure-time",
                ERASURE_TIME.toSeconds() + "s"));
  }

  private void stopWritesAndVerify() {
    load.stopWrites();
    simulation.runFor(retention.plus(ERASURE_TIME).plusMillis(1));
    checkDeadline();
    load.checkLiveValuesAreFound();
    load.checkRows();
  }

  private void checkDeadline() {
    load.checkErasedBefore(
        simulation.getTrueTimeMicros()
            - TimeUnit.MICROSECONDS.convert(retention.plus(ERASURE_TIME)),
        "the retention and the erasure time have passed");
  }
}
