package io.lodestar.testkit.simulation.cluster;

import com.google.common.collect.Maps;
import io.lodestar.client.Row;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowReader;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexCursor;
import io.lodestar.storage.index.IndexRow;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.check.VersionedItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Checks that every replica's index equals the replay of the stream, leading or not. */
final class IndexChecker {
  private static final int BATCH_BYTES = 64 << 10;

  private final SimulatedCluster cluster;
  private final TableInfo table;
  private final Map<ItemKey, ItemChange> lastChanges;

  IndexChecker(SimulatedCluster cluster, TableInfo table, Map<ItemKey, ItemChange> lastChanges) {
    this.cluster = cluster;
    this.table = table;
    this.lastChanges = lastChanges;
  }

  /** Compares the replicas that have applied exactly the changes before {@code endOffsets}. */
  void checkReplicas(Map<Integer, Long> endOffsets) {
    Map<Bucket, IndexCursor> cursors = new LinkedHashMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      for (Bucket bucket : node.listBuckets()) {
        BucketIndex index = bucket.getReadyIndex();
        if (index != null
            && bucket.getTable().id() == table.id()
            && Objects.equals(bucket.getEndOffset(), endOffsets.get(bucket.getBucket()))) {
          cursors.put(bucket, index.openSnapshot(Long.MIN_VALUE));
        }
      }
    }
    if (cursors.size() < table.bucketCount() * (table.replicaCount() / 2 + 1)) {
      throw new AssertionError("liveness: only " + cursors.keySet() + " reached " + endOffsets);
    }
    List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    cursors.forEach((bucket, cursor) -> checks.add(checkReplica(bucket, cursor)));
    // A replica that moves away meanwhile never answers.
    cluster.pollUntil(
        "the indexes are read",
        () ->
            checks.stream().allMatch(CompletableFuture::isDone)
                || !cluster.getNodes().stream()
                    .flatMap(node -> node.listBuckets().stream())
                    .toList()
                    .containsAll(cursors.keySet()));
  }

  private CompletableFuture<Boolean> checkReplica(Bucket bucket, IndexCursor cursor) {
    var done = new CompletableFuture<Boolean>();
    Map<ItemKey, VersionedItem> rows = new TreeMap<>();
    var view = new RowReader(bucket.getTable().schema());
    cursor.readBatch(
        BATCH_BYTES,
        new IndexCursor.Callback() {
          @Override
          public void onBatch(RowBatch batch, boolean isLast) {
            for (var stored = new IndexRow(); batch.readRow(stored); ) {
              view.wrapKey(stored.getArray(), stored.getKeyOffset(), stored.getKeyLength());
              view.wrapValue(stored.getArray(), stored.getValueOffset());
              Row row = Row.copyOf(view);
              rows.put(
                  ItemTable.toKey(row),
                  new VersionedItem(ItemTable.toItem(row), stored.getVersion()));
            }
            if (isLast) {
              cursor.close();
              compareRows(bucket, rows);
              done.complete(true);
            } else {
              cursor.readBatch(BATCH_BYTES, this);
            }
          }

          // The replica has found injected damage, and rebuilds its index.
          @Override
          public void onFailure(Throwable cause) {
            cursor.close();
            done.complete(false);
          }
        });
    return done;
  }

  private void compareRows(Bucket bucket, Map<ItemKey, VersionedItem> rows) {
    Map<ItemKey, VersionedItem> replayed = new TreeMap<>();
    for (ItemChange change : lastChanges.values()) {
      if (change.bucket() == bucket.getBucket() && change.after() != null) {
        replayed.put(change.key(), new VersionedItem(change.after(), change.offset()));
      }
    }
    if (!replayed.equals(rows)) {
      throw new PromiseViolation(
          "P2: the replay differs from an index of %s: %s",
          bucket, Maps.difference(replayed, rows));
    }
  }
}
