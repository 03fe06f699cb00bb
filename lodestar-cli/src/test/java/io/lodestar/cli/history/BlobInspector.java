package io.lodestar.cli.history;

import com.google.common.collect.Lists;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.process.Polling;
import io.lodestar.testkit.process.ProcessCluster;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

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

  /** Waits until the newest head satisfies {@code condition}. */
  void awaitHead(String description, Predicate<Head> condition) {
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
          return stored.containsAll(reachable)
              && stored.stream()
                  .filter(name -> ObjectNames.parseStamp(name) < marker.sequence())
                  .allMatch(reachable::contains);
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
