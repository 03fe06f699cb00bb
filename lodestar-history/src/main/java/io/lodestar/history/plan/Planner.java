package io.lodestar.history.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryPlan.BucketPlan;
import io.lodestar.core.history.HistoryPlan.PlannedFile;
import io.lodestar.core.history.HistoryPlan.Slice;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Builds one {@link HistoryPlan}; {@link HistoryRpcs} describes the three kinds. Blocks. */
public final class Planner {
  /** The buckets that share one pass over the segments. */
  private static final int BATCH_BUCKET_COUNT = 1024;

  private final RangeIndex index;
  private final Head head;
  private final UnaryOperator<String> locator;
  private final Duration lifetime;
  private final Map<String, Integer> fileNumbers = new HashMap<>();
  private final List<PlannedFile> files = new ArrayList<>();
  private final Map<OffsetRange, List<SegmentIndex.Entry>> batchEntries = new HashMap<>();
  private int sliceCount;

  /** Creates a planner whose {@code locator} maps a file's name to its location in the plan. */
  public Planner(RangeIndex index, UnaryOperator<String> locator, Duration lifetime) {
    this.index = index;
    this.locator = locator;
    this.lifetime = lifetime;
    head = index.getHead();
  }

  /** Returns a planner for clients, whose locations are paths or presigned URLs. */
  public static Planner createSigning(RangeIndex index, Duration lifetime) {
    TableStore store = index.getStore();
    return new Planner(
        index,
        name -> store.getBlobStore().signLocation(store.getBlobName(name), lifetime),
        lifetime);
  }

  public HistoryPlan planChanges(List<OffsetRange> ranges, int maxSliceCount) {
    index.prefetchEntries(listRetainedRanges(ranges), maxSliceCount);
    return planBuckets(
        ranges,
        batch -> findBatchEntries(listRetainedRanges(batch), maxSliceCount),
        range ->
            range.startOffset() < getEarliestOffset(range.bucket())
                ? planExpired(range.bucket(), range.startOffset())
                : planRange(range, List.of(), maxSliceCount));
  }

  public HistoryPlan planScan(List<OffsetRange> ranges, int maxSliceCount) {
    return planScan(ranges, maxSliceCount, Map.of());
  }

  /** Avoids {@code unreadableBases}, as {@link HistoryRpcs.PlanRequest} describes. */
  public HistoryPlan planScan(
      List<OffsetRange> ranges, int maxSliceCount, Map<Integer, Long> unreadableBases) {
    if (!unreadableBases.isEmpty()) {
      index.getStore().reportUnreadableBases(new TreeMap<>(unreadableBases));
    }
    if (index.isRemote()) {
      index.prefetchEntries(listScanChanges(ranges, unreadableBases), maxSliceCount);
    }
    return planBuckets(
        ranges,
        batch -> findBatchEntries(listScanChanges(batch, unreadableBases), maxSliceCount),
        range -> planRows(range.bucket(), range.endOffset(), maxSliceCount, unreadableBases));
  }

  public HistoryPlan planTime(List<Integer> buckets, long timestamp) {
    index.prefetchBases(buckets.stream().filter(bucket -> getEarliestOffset(bucket) > 0).toList());
    index.prefetchEntriesByTime(buckets, timestamp);
    return planBuckets(buckets, _ -> {}, bucket -> planBucketTime(bucket, timestamp));
  }

  private List<OffsetRange> listRetainedRanges(List<OffsetRange> ranges) {
    return ranges.stream()
        .filter(range -> range.startOffset() >= getEarliestOffset(range.bucket()))
        .toList();
  }

  private void findBatchEntries(List<OffsetRange> ranges, int maxSliceCount) {
    int maxTotalCount = HistoryRpcs.MAX_SLICE_COUNT / 2;
    batchEntries.clear();
    Streams.forEachPair(
        ranges.stream(),
        index
            .findEntries(ranges, Math.min(maxSliceCount, maxTotalCount), maxTotalCount - sliceCount)
            .stream(),
        batchEntries::put);
  }

  private List<OffsetRange> listScanChanges(
      List<OffsetRange> ranges, Map<Integer, Long> unreadableBases) {
    List<OffsetRange> retained =
        ranges.stream()
            .filter(range -> range.endOffset() >= getEarliestOffset(range.bucket()))
            .toList();
    index.prefetchBases(retained.stream().map(OffsetRange::bucket).toList());
    List<OffsetRange> changes = new ArrayList<>();
    for (OffsetRange range : retained) {
      Base base = index.findReadableBase(range.bucket(), range.endOffset(), unreadableBases);
      changes.add(
          new OffsetRange(range.bucket(), base == null ? 0 : base.endOffset(), range.endOffset()));
    }
    return changes;
  }

  private <T> HistoryPlan planBuckets(
      List<T> requests, Consumer<List<T>> batchPreparer, Function<T, BucketPlan> planner) {
    List<BucketPlan> buckets = new ArrayList<>();
    for (T request : requests) {
      if (sliceCount >= HistoryRpcs.MAX_SLICE_COUNT / 2) {
        break;
      }
      if (buckets.size() % BATCH_BUCKET_COUNT == 0) {
        batchPreparer.accept(
            requests.subList(
                buckets.size(), Math.min(requests.size(), buckets.size() + BATCH_BUCKET_COUNT)));
      }
      buckets.add(planner.apply(request));
    }
    return new HistoryPlan(
        files, buckets, lifetime.toMillis(), head.listEpochs(), head.table().schema());
  }

  private BucketPlan planRows(
      int bucket, long endOffset, int maxSliceCount, Map<Integer, Long> unreadableBases) {
    if (endOffset < getEarliestOffset(bucket)) {
      return planExpired(bucket, endOffset);
    }
    Base base = index.findReadableBase(bucket, endOffset, unreadableBases);
    if (base == null) {
      return planRange(new OffsetRange(bucket, 0, endOffset), List.of(), maxSliceCount);
    }
    List<Slice> baseSlices =
        base.files().stream()
            .map(file -> addSlice(file.name(), file.length(), file.startOffset(), file.endOffset()))
            .toList();
    return planRange(
        new OffsetRange(bucket, base.endOffset(), endOffset), baseSlices, maxSliceCount);
  }

  private BucketPlan planRange(OffsetRange range, List<Slice> base, int maxSliceCount) {
    checkArgument(maxSliceCount >= 1, "maxSliceCount=%s is below 1", maxSliceCount);
    int maxCount = Math.min(maxSliceCount, HistoryRpcs.MAX_SLICE_COUNT / 2);
    List<Slice> changes = new ArrayList<>();
    long offset = range.startOffset();
    for (SegmentIndex.Entry entry :
        Objects.requireNonNullElseGet(
            batchEntries.get(range), () -> index.findEntries(range, maxCount))) {
      long endOffset = Math.min(entry.range().endOffset(), range.endOffset());
      changes.add(addSlice(entry.fileName(), entry.fileLength(), offset, endOffset));
      offset = endOffset;
    }
    return createPlan(range.bucket(), false, base, range.startOffset(), offset, changes);
  }

  private BucketPlan planBucketTime(int bucket, long timestamp) {
    long earliestOffset = getEarliestOffset(bucket);
    Base earliestBase = index.findEarliestBase(bucket);
    if (earliestBase != null && earliestBase.timestamp() >= timestamp) {
      return planExpired(bucket, earliestOffset);
    }
    SegmentIndex.Entry entry = index.findEntryByTime(bucket, timestamp);
    if (entry == null) {
      long tieredOffset = head.tiered().offsets()[bucket];
      return createPlan(bucket, false, List.of(), tieredOffset, tieredOffset, List.of());
    }
    FileRange range = entry.range();
    long startOffset = Math.max(range.startOffset(), earliestOffset);
    long endOffset = range.minTimestamp() >= timestamp ? startOffset : range.endOffset();
    return planRange(new OffsetRange(bucket, startOffset, endOffset), List.of(), 1);
  }

  private BucketPlan planExpired(int bucket, long offset) {
    return createPlan(bucket, true, List.of(), offset, offset, List.of());
  }

  private BucketPlan createPlan(
      int bucket,
      boolean expired,
      List<Slice> base,
      long startOffset,
      long endOffset,
      List<Slice> changes) {
    return new BucketPlan(
        bucket,
        getEarliestOffset(bucket),
        head.tiered().offsets()[bucket],
        expired,
        base,
        startOffset,
        endOffset,
        changes);
  }

  private Slice addSlice(String fileName, long fileLength, long startOffset, long endOffset) {
    int file =
        fileNumbers.computeIfAbsent(
            fileName,
            unused -> {
              files.add(new PlannedFile(locator.apply(fileName), fileLength));
              return files.size() - 1;
            });
    sliceCount++;
    return new Slice(file, startOffset, endOffset);
  }

  private long getEarliestOffset(int bucket) {
    index.checkBucket(bucket);
    return head.earliestOffsets()[bucket];
  }
}
