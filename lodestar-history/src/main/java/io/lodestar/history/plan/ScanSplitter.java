package io.lodestar.history.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.lodestar.core.history.VersionRange;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.BaseSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Divides a scan into splits of about equal work, which is the number of rows in the bases plus the
 * number of changes since. Blocks.
 */
public final class ScanSplitter {
  /** A split takes no further bucket at this much work, so that a connector's tasks stay short. */
  private static final long MAX_GROUP_WORK = 64_000_000;

  /** Each part of a bucket repeats the first pass, which a smaller part would not amortize. */
  private static final long MIN_PART_WORK = 250_000;

  /** A scan that needs more base pages is estimated from the head alone. */
  private static final int MAX_PAGE_COUNT = 32;

  /** {@code rowCount} rows or changes, assumed to be spread evenly over the versions. */
  private record Extent(long startVersion, long endVersion, long rowCount) {}

  private final RangeIndex index;

  public ScanSplitter(RangeIndex index) {
    this.index = index;
  }

  /** Returns about {@code splitCount} splits, or more for much work. Empty buckets are in none. */
  public List<List<VersionRange>> splitScan(SortedMap<Integer, Long> endOffsets, int splitCount) {
    checkArgument(splitCount >= 1, "splitCount=%s is below 1", splitCount);
    List<VersionRange> buckets = new ArrayList<>();
    endOffsets.forEach(
        (bucket, endOffset) -> {
          index.checkBucket(bucket);
          if (endOffset != 0) {
            buckets.add(VersionRange.ofAllRows(bucket, endOffset));
          }
        });
    long[] work = estimateWork(buckets);
    double splitWork = (double) Arrays.stream(work).sum() / splitCount;
    double groupWork = Math.min(splitWork, MAX_GROUP_WORK);

    List<List<VersionRange>> parts = new ArrayList<>();
    // Neighboring buckets are neighbors in the files, so they go to the same group.
    Map<Long, List<VersionRange>> groups = new TreeMap<>();
    double groupedWork = 0;
    for (int position = 0; position < work.length; position++) {
      long partCount =
          Math.min(Math.round(work[position] / splitWork), work[position] / MIN_PART_WORK);
      if (partCount > 1) {
        divideBucket(buckets.get(position), partCount).forEach(part -> parts.add(List.of(part)));
      } else {
        long group = (long) ((groupedWork + work[position] / 2.0) / groupWork);
        groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(buckets.get(position));
        groupedWork += work[position];
      }
    }
    parts.addAll(groups.values());
    return parts;
  }

  private long[] estimateWork(List<VersionRange> buckets) {
    List<Integer> olderBuckets =
        buckets.stream()
            .filter(range -> range.endOffset() < getNewestBase(range).endOffset())
            .map(VersionRange::bucket)
            .toList();
    boolean readsPages =
        olderBuckets.stream().map(BasePage::getPageNumber).distinct().count() <= MAX_PAGE_COUNT;
    if (readsPages) {
      index.prefetchBases(
          buckets.size() <= MAX_PAGE_COUNT
              ? Lists.transform(buckets, VersionRange::bucket)
              : olderBuckets);
    }
    return buckets.stream()
        .mapToLong(range -> Math.max(1, estimateBucketWork(range, readsPages)))
        .toArray();
  }

  private long estimateBucketWork(VersionRange range, boolean readsPages) {
    BaseSummary newest = getNewestBase(range);
    if (range.endOffset() >= newest.endOffset()) {
      return newest.rowCount() + range.endOffset() - newest.endOffset();
    }
    // A base is followed by up to about as many changes as it has rows.
    return readsPages
        ? countRows(listExtents(range))
        : Math.min(range.endOffset(), newest.rowCount() * 3 / 2);
  }

  private List<VersionRange> divideBucket(VersionRange range, long partCount) {
    List<Extent> extents = listExtents(range);
    double partWork = Math.max(MIN_PART_WORK, (double) countRows(extents) / partCount);
    List<VersionRange> parts = new ArrayList<>();
    long startVersion = 0;
    long precedingRowCount = 0;
    for (Extent extent : extents) {
      while (parts.size() + 1 < partCount
          && (parts.size() + 1) * partWork < precedingRowCount + extent.rowCount()) {
        double fraction = ((parts.size() + 1) * partWork - precedingRowCount) / extent.rowCount();
        long endVersion =
            extent.startVersion()
                + (long) (fraction * (extent.endVersion() - extent.startVersion()));
        parts.add(range.withVersions(startVersion, endVersion));
        startVersion = endVersion;
      }
      precedingRowCount += extent.rowCount();
    }
    parts.add(range.withVersions(startVersion, range.endOffset()));
    return parts;
  }

  /** Returns the files of the bucket's base, and then the changes since. */
  private List<Extent> listExtents(VersionRange range) {
    List<Extent> extents = new ArrayList<>();
    Base base = index.findBase(range.bucket(), range.endOffset());
    long baseEndOffset = 0;
    if (base != null) {
      base.files()
          .forEach(
              file ->
                  extents.add(new Extent(file.startOffset(), file.endOffset(), file.rowCount())));
      baseEndOffset = base.endOffset();
    }
    extents.add(new Extent(baseEndOffset, range.endOffset(), range.endOffset() - baseEndOffset));
    return extents;
  }

  private BaseSummary getNewestBase(VersionRange range) {
    return index.getHead().baseSummaries().get(range.bucket());
  }

  private static long countRows(List<Extent> extents) {
    return extents.stream().mapToLong(Extent::rowCount).sum();
  }
}
