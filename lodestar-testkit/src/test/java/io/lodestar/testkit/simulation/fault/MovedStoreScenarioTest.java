package io.lodestar.testkit.simulation.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MovedStoreScenarioTest extends RestoreScenario {
  @Test
  void controllerRewritesManifestsOfAnotherLocation() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    Head before = newChecker(source.getInfo()).getHead();
    cluster
        .getBlobs()
        .getObjects()
        .replaceAll(
            (location, content) ->
                location.endsWith("metadata.json")
                    ? new String(content, UTF_8).replace("memory://", "old://").getBytes(UTF_8)
                    : content);
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));

    Head after = newChecker(source.getInfo()).getHead();
    assertThat(after.segments())
        .isNotEmpty()
        .extracting(Segment::manifest)
        .allMatch(manifest -> manifest.sequence() > before.sequence());
    assertThat(after.changelogTable().snapshots())
        .allMatch(snapshot -> snapshot.sequence() > before.sequence());
    verifyCopy(source.getInfo());
  }
}
