package io.lodestar.testkit.simulation.cluster;

import com.google.common.collect.Comparators;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowReader;
import io.lodestar.history.HistoryReader;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.server.bucket.Bucket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Derives the time in which every replica must be audited from history, not from the auditor's own
 * byte count, so that repeated work does not extend it.
 */
public final class AuditTimeout {
  /** What {@code audit.rate} counts for an image, besides its cells and one byte per column. */
  private static final int IMAGE_OVERHEAD_BYTES = 42;

  /** The comparison that is running, and then one of each replica. */
  private static final int ROUND_COUNT = 2;

  private AuditTimeout() {}

  /**
   * Returns the time of two rounds of the shard with the most history, or the usual timeout if that
   * is longer. All changes of {@code table} must be tiered.
   */
  public static Duration computeTimeout(
      SimulatedCluster cluster, TableInfo table, long nodeBytesPerSecond) {
    HistoryReader history = new BlobChecker(cluster, table).getReader();
    Map<Integer, Long> bytesByBucket = new HashMap<>();
    Duration timeout = SimulatedCluster.TIMEOUT;
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isRunning()) {
        continue;
      }
      long[] bytesByShard = new long[node.getNode().getAuditors().size()];
      for (Bucket bucket : node.listBuckets()) {
        if (bucket.getTable().uuid().equals(table.uuid())) {
          bytesByShard[GroupIds.getShard(bucket.getGroupId(), bytesByShard.length)] +=
              bytesByBucket.computeIfAbsent(
                  bucket.getBucket(), _ -> countHashedBytes(history, bucket));
        }
      }
      long roundBytes = Arrays.stream(bytesByShard).max().orElse(0);
      long roundMillis = 1000 * roundBytes * bytesByShard.length / nodeBytesPerSecond;
      timeout = Comparators.max(timeout, Duration.ofMillis(ROUND_COUNT * roundMillis));
    }
    return timeout;
  }

  private static long countHashedBytes(HistoryReader history, Bucket bucket) {
    TableInfo table = bucket.getTable();
    var row = new RowReader(table.schema());
    var change = new ChangeReader();
    int overheadBytes = IMAGE_OVERHEAD_BYTES + table.schema().getColumnCount();
    long byteCount = 0;
    try (ChangelogReader changes =
        history.openChanges(table, bucket.getBucket(), 0, bucket.getEndOffset())) {
      for (ChangeBatch batch = changes.readBatch(); batch != null; batch = changes.readBatch()) {
        change.wrap(batch);
        while (change.next()) {
          if (change.getType() != ChangeType.INSERT) {
            change.readBefore(row);
            byteCount += row.sumCellLengths() + overheadBytes;
          }
          if (change.getType() != ChangeType.DELETE) {
            change.readRow(row);
            byteCount += row.sumCellLengths() + overheadBytes;
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return byteCount;
  }
}
