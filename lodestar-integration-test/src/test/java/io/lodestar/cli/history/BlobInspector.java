package io.lodestar.cli.history;

import com.google.common.collect.Lists;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Looks at a table's objects directly, without any node and without a cache. */
public record BlobInspector(BlobStore blobs, TableInfo table) {
  static BlobInspector of(ProcessCluster cluster, ModelTable model) {
    return new BlobInspector(
        BlobStore.openDirectory(cluster.getDirectory().resolve("blob")),
        model.getTable().getInfo());
  }

  /** Returns whether all changes are compacted and below a base. */
  public static boolean isMaintained(Head head) {
    return head.segments().stream().allMatch(Segment::compacted)
        && Arrays.equals(head.tiered().offsets(), TableKind.SNAPSHOT.getEndOffsets(head));
  }

  TableStore openStore() {
    return new HistoryStore(blobs, 0).getTable(table.uuid());
  }

  RangeIndex openIndex() {
    TableStore store = openStore();
    return new RangeIndex(
        store, store.readHead(store.readMarker(store.findLatestSequence()).head()));
  }

  /**
   * Deletes, truncates and corrupts the newest bases of buckets 0, 1 and 2, and returns their
   * names.
   */
  List<String> damageNewestBases() {
    TableStore store = openStore();
    RangeIndex index = openIndex();
    List<String> names =
        IntStream.range(0, 3)
            .mapToObj(bucket -> index.findBase(bucket, Long.MAX_VALUE).files().getFirst().name())
            .toList();
    List<String> blobNames = Lists.transform(names, store::getBlobName);
    blobs.delete(List.of(blobNames.get(0)));
    blobs.write(blobNames.get(1), Arrays.copyOf(blobs.read(blobNames.get(1)), 100));
    byte[] content = blobs.read(blobNames.get(2));
    content[100] ^= 1;
    blobs.write(blobNames.get(2), content);
    return names;
  }

  void awaitReplacement(List<String> names) {
    awaitMarker(
        "the damaged files are replaced",
        marker -> {
          Set<String> reachable = new HashSet<>();
          openStore().forEachReachable(marker.head(), reachable::add);
          return Collections.disjoint(reachable, names);
        });
  }

  /** Waits until the newest head satisfies {@code condition}. */
  public void awaitHead(String description, Predicate<Head> condition) {
    awaitMarker(description, marker -> condition.test(openStore().readHead(marker.head())));
  }

  /** Waits until all changes are compacted and below a base, and no data file is garbage. */
  void awaitMaintenance() {
    awaitHead("all changes are compacted and have a base", BlobInspector::isMaintained);
    awaitMarker(
        "exactly the referenced files exist",
        marker -> {
          Set<String> reachable = new HashSet<>();
          openStore().forEachReachable(marker.head(), reachable::add);
          List<String> stored = Lists.newArrayList(openStore().listAll());
          IcebergState changelog = openStore().readHead(marker.head()).changelogTable();
          long lastAppendSequence =
              changelog.snapshots().stream()
                  .filter(snapshot -> snapshot.operation().equals("append"))
                  .mapToLong(IcebergState.Snapshot::sequence)
                  .max()
                  .orElse(0);
          return stored.containsAll(reachable)
              && stored.stream()
                  .filter(name -> ObjectNames.parseStamp(name) < marker.sequence())
                  .allMatch(
                      name ->
                          reachable.contains(name)
                              || (changelog.isNeededByStreams(name)
                                  && name.endsWith(".avro")
                                  && ObjectNames.parseStamp(name) >= lastAppendSequence));
        });
  }

  private void awaitMarker(String description, Predicate<Marker> condition) {
    Polling.waitUntil(
        description,
        ModelTable.TIMEOUT,
        () -> {
          try {
            long sequence = openStore().findLatestSequence();
            return sequence > 0 && condition.test(openStore().readMarker(sequence));
          } catch (UncheckedIOException e) {
            // The head was superseded and collected while it was being read.
            return false;
          }
        });
  }
}
