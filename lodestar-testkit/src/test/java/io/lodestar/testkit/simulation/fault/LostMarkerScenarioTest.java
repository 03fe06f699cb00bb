package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store loses or damages the newest marker of an idle table, which a backup needs. */
class LostMarkerScenarioTest extends RestoreScenario {
  @Test
  void lostMarkerIsWrittenAgainWithoutAnyRead() {
    // The last collection reads the marker too.
    simulation.runFor(Duration.ofSeconds(30));
    TableStore store = openSourceStore();
    long sequence = store.findLatestSequence();
    store.delete(List.of(ObjectNames.getMarkerName(sequence)));

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(store.findLatestSequence()).isGreaterThanOrEqualTo(sequence);
    verifyCopy(source.getInfo());
  }

  /** A backup never replaces its copy of the damaged marker. */
  @Test
  void damagedMarkerGetsSuccessorAfterRestart() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    TableStore store = openSourceStore();
    long sequence = store.findLatestSequence();
    store.getBlobStore().write(store.getBlobName(ObjectNames.getMarkerName(sequence)), new byte[0]);

    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(store.findLatestSequence()).isEqualTo(sequence + 1);
    verifyCopy(source.getInfo());
  }
}
