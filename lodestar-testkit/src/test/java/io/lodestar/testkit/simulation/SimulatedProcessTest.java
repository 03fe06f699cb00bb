package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
  private static final Duration LATENCY = Duration.ofSeconds(4);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess("node");
  private int completedCount;

  @Test
  void queuedTasksSpeedUpOnceTheDiskHasRecovered() {
    process.getHost().setIoLatency(LATENCY);
    submitTasks(30);
    process.getHost().resetIoLatency();
    simulation.runFor(LATENCY.plusMillis(100));

    assertThat(completedCount).isEqualTo(30);
  }

  @Test
  void runningTasksSpeedUpOnlyWhenTheyAreRescheduledAndRunOnce() {
    process.getHost().setIoLatency(LATENCY);
    submitTasks(30);
    process.getHost().resetIoLatency();
    simulation.runFor(Duration.ofMillis(100));
    assertThat(completedCount).isZero();

    process.getHost().rescheduleSlowTasks();

    simulation.runFor(Duration.ofMillis(100));
    assertThat(completedCount).isEqualTo(30);
    simulation.runFor(LATENCY);
    assertThat(completedCount).isEqualTo(30);
  }

  @Test
  void queuedTasksSlowDownWithTheDisk() {
    submitTasks(30);
    process.getHost().setIoLatency(LATENCY);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(completedCount).isEqualTo(2);
  }

  private void submitTasks(int taskCount) {
    Executor executor = process.newBlockingExecutor("wal-read", 2);
    for (int index = 0; index < taskCount; index++) {
      executor.execute(() -> completedCount++);
    }
  }
}
