package io.lodestar.testkit.simulation.cluster;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks a table's objects as they are now, on a copy that no injected fault reaches. */
public final class BlobChecker {
  private static final Pattern TABLE_DIRECTORY = Pattern.compile("/tables/([-0-9a-f]{36})/");

  private final SimulatedCluster cluster;
  private final TableInfo table;
  private final HistoryReader reader;

  public BlobChecker(SimulatedCluster cluster, TableInfo table) {
    this.cluster = cluster;
    this.table = table;
    reader = openCopy(cluster.getBlobs());
  }

  /**
   * Returns one of {@code locations} that the newest marker of its table reaches. Deletions are
   * checked as they happen, because the cluster recomputes a missing base, after which {@link
   * #checkHistory} passes.
   */
  static Optional<String> findReachableObject(MemoryFileIO volume, Iterable<String> locations) {
    HistoryReader reader = openCopy(volume);
    Set<UUID> tableUuids = new HashSet<>();
    Set<String> reachableLocations = new HashSet<>();
    for (String location : locations) {
      Matcher matcher = TABLE_DIRECTORY.matcher(location);
      if (!matcher.find()) {
        continue;
      }
      UUID tableUuid = UUID.fromString(matcher.group(1));
      Marker marker = tableUuids.add(tableUuid) ? reader.findMarker(tableUuid) : null;
      if (marker != null) {
        TableStore store = reader.getStore().getTable(tableUuid);
        store.forEachReachable(
            marker.head(), name -> reachableLocations.add(store.getLocation(name)));
      }
      if (reachableLocations.contains(location)) {
        return Optional.of(location);
      }
    }
    return Optional.empty();
  }

  public HistoryReader getReader() {
    return reader;
  }

  /**
   * Checks that every object that the newest marker reaches exists, that each offset is in exactly
   * one file, and that no replica has deleted a change that is not in one.
   */
  public void checkHistory() {
    RangeIndex index = reader.openIndex(table);
    Marker marker = reader.findMarker(table.uuid());
    if (marker != null) {
      TableStore store = index.getStore();
      store.forEachReachable(
          marker.head(),
          name -> {
            if (!store.getBlobStore().exists(store.getBlobName(name))) {
              throw new PromiseViolation("P1: commit %s lacks %s", marker.sequence(), name);
            }
          });
    }
    long[] tieredOffsets = index.getHead().tiered().offsets();
    checkEachOffsetOnce(index, tieredOffsets);
    for (SimulatedNode node : cluster.getNodes()) {
      for (Bucket bucket : node.listBuckets()) {

        if (bucket.getTable().id() == table.id()
            && bucket.getHotStartOffset() > tieredOffsets[bucket.getBucket()]) {
          throw new PromiseViolation(
              "P3: %s on %s deleted changes that have no marker", bucket, node);
        }
      }
    }
  }

  private static HistoryReader openCopy(MemoryFileIO volume) {
    var copy = new MemoryFileIO();
    copy.getObjects().putAll(volume.getObjects());
    var store = new HistoryStore(copy.openStore(), HistoryStore.DEFAULT_CACHE_BYTES);
    return new HistoryReader(store, new MarkerTracker(store, () -> 0, Duration.ZERO));
  }

  private static void checkEachOffsetOnce(RangeIndex index, long[] tieredOffsets) {
    List<ChangelogFile> files =
        index.getHead().segments().stream()
            .flatMap(segment -> index.getStore().readIndex(segment).getFiles().stream())
            .toList();
    // Advancing fails at a gap or an overlap. The simulated table has no retention.
    long[] endOffsets = Frontier.createEmpty(tieredOffsets.length).advance(files).offsets();
    if (!Arrays.equals(endOffsets, tieredOffsets)) {
      throw new PromiseViolation(
          "P4: the files end at %s, not at the tiered offsets %s",
          Arrays.toString(endOffsets), Arrays.toString(tieredOffsets));
    }
  }
}
