package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.IoClass;
import io.lodestar.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shares of simulated time that queues with unlimited work get. */
class DiskSchedulerTest {
  /** A simulated request takes 625 µs on average. */
  private static final double MAX_REQUESTS_PER_SECOND = 1600;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess("node");
  private final DiskScheduler scheduler = new DiskScheduler(process, new MemoryDisk());
  private double backlog;

  /** Submits its next request when the last one runs. */
  private static final class Load implements Runnable {
    private final Executor queue;
    int requestCount;
    boolean isStopped;

    Load(Executor queue) {
      this.queue = queue;
      queue.execute(this);
    }

    @Override
    public void run() {
      requestCount++;
      if (!isStopped) {
        queue.execute(this);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0.13", "0.5, 0.375", "1, 1"})
  void shareRisesWithTheBacklogAndNeverDelaysTheForeground(double value, double expectedFraction) {
    backlog = value;
    Load syncs = startSyncs();
    Load flush = startBackgroundLoad(IoClass.FLUSH);

    assertThat(measureFraction(flush)).isCloseTo(expectedFraction, withinPercentage(10));
    assertThat(measureFraction(syncs)).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void backgroundWorkTakesAnIdleDevice() {
    Load syncs = startSyncs();
    Load merge = startBackgroundLoad(IoClass.MERGE);
    assertThat(measureFraction(merge)).isLessThan(0.1);

    syncs.isStopped = true;
    assertThat(measureFraction(merge)).isGreaterThan(0.9);
  }

  @Test
  void pausedQueueResumesWhenItsBacklogRises() {
    startSyncs();
    Load flush = startBackgroundLoad(IoClass.FLUSH);
    simulation.runFor(Duration.ofSeconds(1));

    backlog = 1;
    assertThat(measureFraction(flush)).isGreaterThan(0.9);
  }

  @Test
  void onlyBackloggedWorkContinuesWhileSyncsAreQueueing() {
    startSyncs();
    Load flush = startBackgroundLoad(IoClass.FLUSH);
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedHost host = simulation.getNetwork().getHost("node");

    host.setIoLatency(Duration.ofMillis(20));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(measureFraction(flush) * MAX_REQUESTS_PER_SECOND).isBetween(0.5, 2.5);

    backlog = 1;
    assertThat(measureFraction(flush) * MAX_REQUESTS_PER_SECOND).isGreaterThan(40);

    backlog = 0;
    host.resetIoLatency();
    simulation.runFor(Duration.ofMillis(200));
    assertThat(measureFraction(flush)).isCloseTo(0.13, withinPercentage(10));
  }

  @Test
  void queuesWithoutBacklogTakeTurns() {
    startSyncs();
    Load first = startBackgroundLoad(IoClass.FLUSH);
    Load second = startBackgroundLoad(IoClass.MERGE);

    assertThat(measureFraction(first)).isCloseTo(0.13, withinPercentage(15));
    assertThat(measureFraction(second)).isCloseTo(0.074, withinPercentage(15));
  }

  @Test
  void requestThatHangsDoesNotStopOtherQueues() {
    startSyncs();
    simulation.getNetwork().getHost("node").setIoLatency(Duration.ofHours(1));
    Load hanging = startBackgroundLoad(IoClass.TIERING);
    simulation.getNetwork().getHost("node").resetIoLatency();

    assertThat(measureFraction(startBackgroundLoad(IoClass.MERGE))).isGreaterThan(0.01);
    assertThat(hanging.requestCount).isZero();
  }

  private Load startSyncs() {
    return new Load(
        scheduler.newForegroundQueue(IoClass.WAL_SYNC, process.newBlockingExecutor("sync", 1)));
  }

  private Load startBackgroundLoad(IoClass ioClass) {
    return new Load(scheduler.newBackgroundQueue("background", ioClass, () -> backlog));
  }

  private double measureFraction(Load load) {
    int startCount = load.requestCount;
    simulation.runFor(Duration.ofSeconds(1));
    return (load.requestCount - startCount) / MAX_REQUESTS_PER_SECOND;
  }
}
