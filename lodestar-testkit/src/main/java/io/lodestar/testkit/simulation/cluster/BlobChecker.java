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
import java.util.List;

/** Checks a table's objects as they are now, on a copy that no injected fault reaches. */
public final class BlobChecker {
  private final SimulatedCluster cluster;
  private final TableInfo table;
  private final HistoryReader reader;

  public BlobChecker(SimulatedCluster cluster, TableInfo table) {
    this.cluster = cluster;
    this.table = table;
    var copy = new MemoryFileIO();
    copy.getObjects().putAll(cluster.getBlobs().getObjects());
    var store = new HistoryStore(copy.openStore(), HistoryStore.DEFAULT_CACHE_BYTES);
    reader = new HistoryReader(store, new MarkerTracker(store, () -> 0, Duration.ZERO));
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
