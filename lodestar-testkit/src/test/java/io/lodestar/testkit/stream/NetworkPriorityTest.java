package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.SimulatedProcess;
import org.junit.jupiter.api.Test;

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

  private void delayReaders() {
    load.readerProcesses.forEach(SimulatedProcess::pause);
    load.runSeconds(10);
    load.readerProcesses.forEach(SimulatedProcess::resume);
  }
}
