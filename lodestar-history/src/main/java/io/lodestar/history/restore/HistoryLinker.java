package io.lodestar.history.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.maintenance.TruncateTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.PartialHeads;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.plan.RangeIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Replays the metadata of a history as the first commits of a new table, which then borrows the
 * source's files. Only a file that extends beyond the restore point, or into skipped history, is
 * rewritten. A step depends only on its sequence, so any controller leader can continue. Methods
 * block.
 */
public final class HistoryLinker {
  private static final int PAGES_PER_STEP = 32;

  private final RestorePoint point;
  private final UUID targetUuid;
  private final RangeIndex source;
  private final long[] earliestOffsets;
  private final List<Segment> segments;
  private final List<List<Integer>> pageBatches;

  public HistoryLinker(HistoryStore store, RestorePoint point, UUID targetUuid) {
    this.point = point;
    this.targetUuid = targetUuid;
    source = point.openIndex(store);
    Head head = source.getHead();
    for (int bucket = 0; bucket < head.table().bucketCount(); bucket++) {
      source.checkReadable(bucket, point.endOffsets()[bucket]);
    }
    earliestOffsets = point.skipsOldHistory() ? findNewestBaseOffsets() : head.earliestOffsets();
    List<Segment> retained = source.getStore().findSegmentsAbove(head.segments(), earliestOffsets);
    segments = retained.subList(0, countSegmentsToPoint(retained));
    pageBatches = Lists.partition(List.copyOf(head.basePages().keySet()), PAGES_PER_STEP);
  }

  /** Returns the parent of the first commit. The table gets its id and name at its creation. */
  public Head createEmptyHead(long nowMicros) {
    TableInfo original = source.getHead().table();
    var table =
        new TableInfo(
            original.id(),
            targetUuid,
            original.name(),
            original.schema(),
            original.bucketCount(),
            original.replicaCount(),
            original.options());
    return Head.createEmpty(table, earliestOffsets, findStart(), nowMicros);
  }

  /** Returns whether {@code head} has all of the history. Does no I/O. */
  public boolean isFinished(Head head) {
    boolean finished = isLinked(head.sequence());
    checkState(
        !finished || Arrays.equals(head.tiered().offsets(), point.endOffsets()),
        "the copy of table '%s' does not end at the expected offsets",
        point.table().name());
    return finished;
  }

  /** Returns the commit that follows {@code head}. */
  public RestoreStep planStep(Head head) {
    // An earlier attempt may have read a base page that has since been lost or replaced.
    checkArgument(
        Arrays.equals(head.earliestOffsets(), earliestOffsets),
        "the bases of table '%s' have changed during the restore; start it again",
        point.table().name());
    int index = Math.toIntExact(head.sequence() - 1);
    if (index < 0) {
      return RestoreStep.of(new HistoryUpdate.AppendFiles(List.of()));
    }
    return index < segments.size()
        ? linkSegment(segments.get(index), head.tiered().offsets())
        : linkBases(pageBatches.get(index - segments.size()));
  }

  /** Returns the table's definition in the commit that follows {@code head}. Does no I/O. */
  public TableInfo getNextDefinition(Head head) {
    return PartialHeads.markDefinition(head.table(), isLinked(head.sequence() + 1));
  }

  private boolean isLinked(long sequence) {
    return sequence > segments.size() + pageBatches.size();
  }

  private RestoreStep linkSegment(Segment segment, long[] startOffsets) {
    List<ChangelogFile> files = new ArrayList<>();
    List<Integer> truncatedIndexes = new ArrayList<>();
    List<TruncateTask> tasks = new ArrayList<>();
    for (ChangelogFile file : source.getStore().readIndex(segment).getFiles()) {
      List<OffsetRange> kept = findKeptRanges(file, startOffsets);
      if (kept.isEmpty()) {
        continue;
      }
      if (kept.stream().mapToLong(OffsetRange::countChanges).sum() < file.countChanges()) {
        truncatedIndexes.add(files.size());
        tasks.add(new TruncateTask(point.table().uuid(), point.head(), targetUuid, kept));
      }
      files.add(file.withName(getBorrowedName(file.name())));
    }
    return new RestoreStep(
        tasks,
        results -> {
          List<ChangelogFile> linked = new ArrayList<>(files);
          for (int index = results.size() - 1; index >= 0; index--) {
            int fileIndex = truncatedIndexes.get(index);
            linked.remove(fileIndex);
            linked.addAll(fileIndex, results.get(index).files());
          }
          return new HistoryUpdate.AppendSegment(segment, linked);
        });
  }

  private RestoreStep linkBases(List<Integer> pageNumbers) {
    return RestoreStep.of(
        new HistoryUpdate.AddBases(
            pageNumbers.stream()
                .flatMap(
                    number ->
                        source.getStore().readBasePage(source.getHead(), number).bases().stream())
                .filter(base -> base.endOffset() >= earliestOffsets[base.bucket()])
                .filter(base -> base.endOffset() <= point.endOffsets()[base.bucket()])
                .map(
                    base ->
                        base.withFiles(
                            base.files().stream()
                                .map(file -> file.withName(getBorrowedName(file.name())))
                                .toList()))
                .toList()));
  }

  private String getBorrowedName(String name) {
    return ObjectNames.getBorrowedName(point.table().uuid(), name);
  }

  private List<OffsetRange> findKeptRanges(ChangelogFile file, long[] startOffsets) {
    List<OffsetRange> kept = new ArrayList<>();
    for (FileRange range : file.ranges()) {
      long endOffset = Math.min(range.endOffset(), point.endOffsets()[range.bucket()]);
      long startOffset = Math.max(range.startOffset(), startOffsets[range.bucket()]);
      if (endOffset > startOffset) {
        kept.add(new OffsetRange(range.bucket(), startOffset, endOffset));
      }
    }
    return kept;
  }

  /** Counts up to the first segment that reaches the restore point in every bucket. */
  private int countSegmentsToPoint(List<Segment> candidates) {
    int count = 0;
    while (count < candidates.size()) {
      long[] offsets = source.getStore().readFrontier(candidates.get(count++)).offsets();
      if (IntStream.range(0, offsets.length)
          .allMatch(bucket -> offsets[bucket] >= point.endOffsets()[bucket])) {
        break;
      }
    }
    return count;
  }

  private long[] findNewestBaseOffsets() {
    return IntStream.range(0, point.table().bucketCount())
        .mapToLong(this::findNewestBaseOffset)
        .toArray();
  }

  private long findNewestBaseOffset(int bucket) {
    Base base = source.findBase(bucket, point.endOffsets()[bucket]);
    checkArgument(
        base != null || source.getHead().earliestOffsets()[bucket] == 0,
        "bucket %s of table '%s' has no readable base up to offset %s, and earlier changes have expired",
        bucket,
        point.table().name(),
        point.endOffsets()[bucket]);
    return base == null ? 0 : base.endOffset();
  }

  /** Returns the bases' offsets if older history is skipped, or else the oldest segment's start. */
  private Frontier findStart() {
    long[] offsets = source.getHead().tiered().offsets().clone();
    if (point.skipsOldHistory()) {
      offsets = earliestOffsets.clone();
    } else if (!segments.isEmpty()) {
      offsets = source.getStore().readFrontier(segments.getFirst()).offsets().clone();
      for (ChangelogFile file : source.getStore().readIndex(segments.getFirst()).getFiles()) {
        for (FileRange range : file.ranges()) {
          offsets[range.bucket()] -= range.countChanges();
        }
      }
    }
    long[] timestamps = new long[offsets.length];
    for (int bucket = 0; bucket < offsets.length; bucket++) {
      Base base = source.findBase(bucket, earliestOffsets[bucket]);
      timestamps[bucket] =
          base != null && base.endOffset() == offsets[bucket] ? base.timestamp() : 0;
    }
    // The copy has the same timestamps, but starts a log of its own.
    SortedMap<Integer, LogSummary> logs = new TreeMap<>(source.getHead().tiered().logs());
    logs.replaceAll((_, log) -> new LogSummary(0, log.unreliableTimes(), TermLog.EMPTY));
    return new Frontier(offsets, timestamps, logs, Collections.emptySortedSet());
  }
}
