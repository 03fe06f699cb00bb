package io.lodestar.testkit.simulation.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.iceberg.IcebergWriter;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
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

  @Test
  void repairCompletesRelocationThatDamageHasPrevented() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    Head before = newChecker(source.getInfo()).getHead();
    Map<String, byte[]> objects = cluster.getBlobs().getObjects();
    writeManifestsAtOldLocation(before);
    changeRecordedLocation();
    objects.keySet().removeIf(location -> location.endsWith(".bases"));

    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(newChecker(source.getInfo()).getHead().segments())
        .isNotEmpty()
        .allMatch(segment -> segment.manifest().sequence() > before.sequence());
    verifyCopy(source.getInfo());
  }

  @Test
  void lostMetadataFileWithoutMoveKeepsTheSnapshots() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    Head before = newChecker(source.getInfo()).getHead();
    cluster.getBlobs().getObjects().keySet().removeIf(name -> name.endsWith("metadata.json"));

    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(newChecker(source.getInfo()).getHead().changelogTable().snapshots())
        .contains(before.changelogTable().snapshots().getLast());
    verifyCopy(source.getInfo());
  }

  @Test
  void successorOfLostHeadIsRelocated() {
    writeRows(1);
    cluster.getNodes().forEach(SimulatedNode::kill);
    TableStore store = openSourceStore();
    Marker lost = store.readMarker(store.findLatestSequence());
    store.delete(List.of(lost.head()));
    changeRecordedLocation();

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.pollUntil("the head has a successor", () -> store.hasMarker(lost.sequence() + 1));

    // A later leader could not detect the move in this head.
    assertThat(store.readHead(store.readMarker(lost.sequence() + 1).head()).segments())
        .isNotEmpty()
        .allMatch(segment -> segment.manifest().sequence() > lost.sequence());
  }

  /** Replaces the content of the changelog's manifests with what another location would have. */
  private void writeManifestsAtOldLocation(Head head) {
    UUID uuid = source.getInfo().uuid();
    TableStore store = openSourceStore();
    var oldBlobs = new BlobStore(new MemoryFileIO(), "memory://old", BlobStore.Signer.NONE);
    TableStore oldStore = new HistoryStore(oldBlobs, 0).getTable(uuid);
    for (Segment segment : head.segments()) {
      long sequence = segment.manifest().sequence();
      Manifest manifest =
          new IcebergWriter(oldStore, head.table().schema(), sequence, new ObjectNames(sequence, 1))
              .writeChangelogManifest(store.readIndex(segment).getFiles());
      store
          .getBlobStore()
          .write(
              store.getBlobName(segment.manifest().name()),
              oldBlobs.read(oldStore.getBlobName(manifest.name())));
    }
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
