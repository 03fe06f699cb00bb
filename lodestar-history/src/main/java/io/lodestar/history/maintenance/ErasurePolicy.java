package io.lodestar.history.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.history.Retention;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the bases that erasure needs. Changes expire only up to a base, and ordinary bases are a
 * quarter of the retention apart. If that is too far for the erasure time, a base is written at the
 * end of the segments that have left the retention. Bases with a dropped column are written again.
 * See journal/erasure.md.
 */
public final class ErasurePolicy {
  private ErasurePolicy() {}

  /** Returns whether {@link #selectBases} may find any. Does no I/O. */
  public static boolean isDue(Head head, Retention retention, Retention.Cutoff cutoff) {
    return retention.isErased()
        && (findLastExpiredSegment(head, retention, cutoff) != null || hasDroppedColumn(head));
  }

  /** Returns whether a base of {@code head} may have the cells of a dropped column. */
  public static boolean hasDroppedColumn(Head head) {
    int dropVersion = DroppedCellRemover.findDropVersion(head.table().schema());
    return dropVersion > 0
        && head.baseSummaries().stream().anyMatch(summary -> summary.hasDroppedColumn(dropVersion));
  }

  /** Returns the targets of at most {@code maxTaskCount} {@link PastBaseTask}s. Blocks. */
  public static List<List<Base>> selectBases(
      TableStore store, Head head, Retention retention, Retention.Cutoff cutoff, int maxTaskCount) {
    Map<Integer, Base> targets = new TreeMap<>();
    Segment last = findLastExpiredSegment(head, retention, cutoff);
    if (last != null) {
      long[] overdueOffsets = store.readFrontier(head.segments().getFirst()).offsets();
      Frontier end = store.readFrontier(last);
      for (int bucket = 0; bucket < overdueOffsets.length; bucket++) {
        if (head.earliestOffsets()[bucket] < overdueOffsets[bucket]
            && !head.baseSummaries().get(bucket).hasExpiredBase(cutoff)) {
          targets.put(
              bucket,
              Base.of(bucket, end.offsets()[bucket], end.timestamps()[bucket], List.of())
                  .withCommit(0, last.clusterAgeMicros()));
        }
      }
    }
    int dropVersion = DroppedCellRemover.findDropVersion(head.table().schema());
    for (int bucket = 0; bucket < head.table().bucketCount(); bucket++) {
      if (head.baseSummaries().get(bucket).hasDroppedColumn(dropVersion)) {
        // The newest first, since the oldest may expire meanwhile.
        for (Base base :
            store.readBasePage(head, BasePage.getPageNumber(bucket)).getBases(bucket).reversed()) {
          if (base.dropVersion() < dropVersion) {
            targets.putIfAbsent(bucket, base);
          }
        }
      }
    }
    return BasePolicy.divideBuckets(head, List.copyOf(targets.keySet()), maxTaskCount).stream()
        .map(
            buckets -> buckets.stream().map(bucket -> requireNonNull(targets.get(bucket))).toList())
        .toList();
  }

  /** Returns null until the oldest change has used up half of its erasure time. */
  private static @Nullable Segment findLastExpiredSegment(
      Head head, Retention retention, Retention.Cutoff cutoff) {
    if (head.segments().isEmpty()
        || head.segments().getFirst().minTimestamp()
            > LongMath.saturatedSubtract(cutoff.timestampMicros(), retention.erasureMicros() / 2)) {
      return null;
    }
    return Streams.findLast(
            head.segments().stream()
                .takeWhile(segment -> segment.maxTimestamp() < cutoff.timestampMicros())
                .filter(segment -> segment.clusterAgeMicros() > 0)
                .filter(
                    segment -> cutoff.isAfter(segment.maxTimestamp(), segment.clusterAgeMicros())))
        .orElse(null);
  }
}
