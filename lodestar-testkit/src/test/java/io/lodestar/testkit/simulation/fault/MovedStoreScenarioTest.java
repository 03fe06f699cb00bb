package io.lodestar.testkit.simulation.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MovedStoreScenarioTest extends RestoreScenario {
  @Test
  void controllerRewritesManifestsOfAnotherLocation() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    Head before = newChecker(source.getInfo()).getHead();
    changeRecordedLocation();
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

  @Test
  void restoreRewritesManifestsOfAnotherLocation() {
    // Changes after the newest bases make the restore copy changelog files.
    writeRows(1);
    CompletableFuture<TableInfo> restore = startStalledRestore(admin, 0);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::kill);
    Set<String> oldLocations = Set.copyOf(cluster.getBlobs().getObjects().keySet());
    changeRecordedLocation();
    repairStore();
    cluster.getNodes().forEach(SimulatedNode::start);
    TableInfo copy = await(restore);
    completeRestores();

    Head head = newChecker(copy).getHead();
    assertThat(
            Stream.concat(
                head.segments().stream().map(segment -> segment.manifest().name()),
                head.changelogTable().snapshots().stream()
                    .map(snapshot -> snapshot.manifestList())))
        .isNotEmpty()
        .noneMatch(
            name ->
                oldLocations.stream()
                    .anyMatch(location -> location.endsWith(copy.uuid() + "/" + name)));
    verifyCopy(copy);
  }

  private void changeRecordedLocation() {
    cluster
        .getBlobs()
        .getObjects()
        .replaceAll(
            (location, content) ->
                location.endsWith("metadata.json")
                    ? new String(content, UTF_8).replace("memory://", "old://").getBytes(UTF_8)
                    : content);
  }
}
