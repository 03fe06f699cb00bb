package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bucket takes 500 kB/s of writes. Its leader replicates 1 MB/s, and streams 10 MB/s. */
class NetworkPriorityTest {
  private final StreamLoad load = new StreamLoad(Long.getLong("seed", 1), 1, 20, 2, 2500);

  @Test
  void writesSurviveASaturatedLinkAndReadersThenCatchUp() {
    // An equal share of this would carry two fifths of the writes.
    load.findLeader().getHost().setLinkRate(4_500_000);
    load.runSeconds(10);
    assertThat(load.runSeconds(10).writeMillis()).isLessThan(400);

    load.findLeader().getHost().setLinkRate(Long.MAX_VALUE);
    load.runSeconds(10);
    assertThat(load.runSeconds(1).deliveryMillis()).isLessThan(50);
  }

  @Test
  void catchUpUsesTheSpareBandwidth() {
    load.findLeader().getHost().setLinkRate(16_000_000);
    delayReaders();
    // The spare 5 MB/s need 20 s for the backlog.
    assertThat(load.runSeconds(26).writeMillis()).isLessThan(300);
    assertThat(load.runSeconds(1).deliveryMillis()).isLessThan(50);
  }

  @Test
  void lossesThatStreamsDoNotCauseDoNotKeepReadersBehind() {
    load.simulation.getNetwork().setLossProbability(0.1);
    delayReaders();
    load.runSeconds(10);
    assertThat(load.runSeconds(1).deliveryMillis()).isLessThan(2000);
  }

  @Test
  void saturatedLinkKeepsWritesWithinThreeTimesTheirIdleLatency() {
    long idleMillis = load.runSeconds(5).writeMillis();
    load.findLeader().getHost().setLinkRate(10_600_000);
    load.runSeconds(2);
    StreamLoad.Latencies saturated = load.runSeconds(20);
    assertThat(saturated.writeMillis()).isLessThanOrEqualTo(3 * idleMillis);
    assertThat(saturated.deliveryMillis()).isBetween(500L, 2000L);
  }

  @Test
  void readersThatAreBehindDelayNoLiveReader() {
    load.findLeader().getHost().setLinkRate(12_500_000);
    long idleMillis = load.runSeconds(3).deliveryMillis();
    List<SimulatedProcess> delayedReaders = load.readerProcesses.subList(0, 15);
    load.measuredReaders = index -> index >= delayedReaders.size();
    delayedReaders.forEach(SimulatedProcess::pause);
    load.runSeconds(15);
    delayedReaders.forEach(SimulatedProcess::resume);
    assertThat(load.runSeconds(20).deliveryMillis()).isLessThanOrEqualTo(2 * idleMillis);
  }

  @Test
  void unreachableReadersDelayNoOtherReader() {
    load.findLeader().getHost().setLinkRate(16_000_000);
    load.runSeconds(3);
    load.measuredReaders = index -> index >= 10;
    for (SimulatedProcess reader : load.readerProcesses.subList(0, 10)) {
      load.simulation.getNetwork().isolate(reader.getHost().getName());
    }
    assertThat(load.runSeconds(10).deliveryMillis()).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 700})
  void readersAreCurrentWithinASecondOfAStall(int stallMillis) {
    load.findLeader().getHost().setLinkRate(22_000_000);
    load.runSeconds(3);
    SimulatedProcess leader = load.findLeader().getProcess();
    leader.pause();
    load.runSeconds(stallMillis / 1000.0);
    leader.resume();
    load.runSeconds(1);
    assertThat(load.runSeconds(5).deliveryMillis()).isLessThan(100);
  }

  @Test
  void longerRoundTripsDoNotKeepReadersBehind() {
    load.runSeconds(3);
    load.simulation.getNetwork().setLatency(Duration.ofMillis(20));
    assertThat(load.runSeconds(5).deliveryMillis()).isLessThan(1500);
    assertThat(load.runSeconds(5).deliveryMillis()).isLessThan(200);
  }

  @Test
  void lackOfCpuTimeIsNotTakenForCongestion() {
    SimulatedProcess leader = load.findLeader().getProcess();
    for (int millis = 0; millis < 10_000; millis += 7) {
      load.simulation.schedule(Duration.ofMillis(millis), leader::pause);
      load.simulation.schedule(Duration.ofMillis(millis).plusNanos(6_500_000), leader::resume);
    }
    load.runSeconds(2);
    assertThat(load.runSeconds(7).deliveryMillis()).isLessThan(100);
  }

  private void delayReaders() {
    load.readerProcesses.forEach(SimulatedProcess::pause);
    load.runSeconds(10);
    load.readerProcesses.forEach(SimulatedProcess::resume);
  }
}
