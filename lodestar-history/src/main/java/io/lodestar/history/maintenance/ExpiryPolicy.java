package io.lodestar.history.maintenance;

import io.lodestar.history.Retention;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses the bases to which the buckets' earliest offsets move. */
public final class ExpiryPolicy {
  private ExpiryPolicy() {}

  /**
   * Returns the buckets with an expired base, in at most {@code maxTaskCount} parts. Does no I/O.
   */
  public static List<List<Integer>> selectBuckets(
      Head head, Retention.Cutoff cutoff, int maxTaskCount) {
    List<Integer> dueBuckets =
        IntStream.range(0, head.table().bucketCount())
            .filter(bucket -> head.baseSummaries().get(bucket).hasExpiredBase(cutoff))
            .boxed()
            .toList();
    return BasePolicy.divideBuckets(head, dueBuckets, maxTaskCount);
  }

  /**
   * Returns the end offset of the newest expired base of each of {@code buckets}, if one is above
   * its earliest offset and at most its element of {@code maxOffsets}. Blocks.
   */
  public static SortedMap<Integer, Long> selectBases(
      TableStore store,
      Head head,
      Retention.Cutoff cutoff,
      List<Integer> buckets,
      long[] maxOffsets) {
    SortedMap<Integer, Long> endOffsets = new TreeMap<>();
    for (int bucket : buckets) {
      for (Base base : store.readBasePage(head, BasePage.getPageNumber(bucket)).getBases(bucket)) {
        if (base.endOffset() > head.earliestOffsets()[bucket]
            && base.endOffset() <= maxOffsets[bucket]
            && cutoff.isAfter(base.timestamp(), base.clusterAgeMicros())) {
          endOffsets.put(bucket, base.endOffset());
        }
      }
    }
    return endOffsets;
  }
}
