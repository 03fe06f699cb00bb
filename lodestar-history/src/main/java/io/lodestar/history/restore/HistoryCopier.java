package io.lodestar.history.restore;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.CopyTask;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Replays a history as the commits of a new table, one step for each segment and each base page. A
 * step's files are copied by tasks, on any nodes. The controller adopts the last marker when the
 * table is created. Methods block, and one thread uses it at a time.
 */
public final class HistoryCopier {
  private static final long TASK_BYTES = 4L << 30;

  /** The least weight of a file or a base, which bounds the length of a task's request. */
  private static final long MIN_ITEM_BYTES = TASK_BYTES / 32;

  private final RestorePoint point;
  private final RangeIndex source;
  private final long[] earliestOffsets;
  private final List<Segment> segments;
  private final List<Integer> pageNumbers;
  private final TableStore target;
  private final LongFunction<Commit.Context> contexts;
  private final UUID targetUuid;
  private final RandomGenerator random;
  private Head head;
  private int step;

  /** Writes the first commit of the table {@code targetUuid}, which nothing else may write. */
  public HistoryCopier(
      HistoryStore store,
      RestorePoint point,
      UUID targetUuid,
      HistoryOptions options,
      long nowMicros,
      long clusterAgeMicros,
      long seed) {
    this.point = point;
    this.targetUuid = targetUuid;
    source = point.openIndex(store);
    earliestOffsets =
        point.skipsOldHistory() ? findNewestBaseOffsets() : source.getHead().earliestOffsets();
    segments = source.getStore().findSegmentsAbove(source.getHead().segments(), earliestOffsets);
    pageNumbers = List.copyOf(source.getHead().basePages().keySet());
    target = store.getTable(targetUuid);
    random = new SplittableRandom(seed);
    // The controller commits the final id and name once it has created the table.
    TableInfo original = point.table();
    var table =
        new TableInfo(
            original.id(),
            targetUuid,
            original.name(),
            original.schema(),
            original.bucketCount(),
            original.replicaCount(),
            original.options());
    contexts =
        nameSeed ->
            new Commit.Context(
                target, options.baseMinChanges(), table, nowMicros, clusterAgeMicros, nameSeed);
    head = Head.createEmpty(table, earliestOffsets, findStart(), nowMicros);
    commitUpdate(new HistoryUpdate.AppendFiles(List.of()));
  }

  /** Returns whether the copy is complete. It does no I/O. */
  public boolean isFinished() {
    boolean finished = step == segments.size() + pageNumbers.size();
    checkState(
        !finished || Arrays.equals(head.tiered().offsets(), point.endOffsets()),
        "the copy of table '%s' does not end at the expected offsets",
        point.table().name());
    return finished;
  }

  /** Returns the tasks of the next step. */
  public List<CopyTask> planStep() {
    long[] endOffsets = point.endOffsets();
    if (step < segments.size()) {
      List<ChangelogFile> files =
          source.getStore().readIndex(segments.get(step)).getFiles().stream()
              .filter(
                  file ->
                      file.ranges().stream()
                          .anyMatch(range -> range.startOffset() < endOffsets[range.bucket()]))
              .toList();
      return divideItems(
          files, ChangelogFile::length, part -> new CopyTask(point, targetUuid, part, List.of()));
    }
    int pageNumber = pageNumbers.get(step - segments.size());
    List<Base> bases =
        source.getStore().readBasePage(source.getHead(), pageNumber).bases().stream()
            .filter(base -> base.endOffset() >= earliestOffsets[base.bucket()])
            .filter(base -> base.endOffset() <= endOffsets[base.bucket()])
            .toList();
    return divideItems(
        bases,
        base -> base.files().stream().mapToLong(Base.BaseFile::length).sum(),
        part -> new CopyTask(point, targetUuid, List.of(), part));
  }

  /** Commits the results of the tasks of {@link #planStep}, which are in the same order. */
  public void commitStep(List<MaintenanceTask.Result> results) {
    List<ChangelogFile> files =
        results.stream().flatMap(result -> result.files().stream()).toList();
    List<Base> bases = results.stream().flatMap(result -> result.bases().stream()).toList();
    if (!files.isEmpty()) {
      commitUpdate(new HistoryUpdate.AppendSegment(segments.get(step), files));
    } else if (!bases.isEmpty()) {
      commitUpdate(new HistoryUpdate.AddBases(bases));
    }
    step++;
  }

  private long[] findNewestBaseOffsets() {
    return IntStream.range(0, point.table().bucketCount())
        .mapToObj(bucket -> source.findBase(bucket, point.endOffsets()[bucket]))
        .mapToLong(base -> base == null ? 0 : base.endOffset())
        .toArray();
  }

  /** Returns where the oldest copied segment starts. */
  private Frontier findStart() {
    long[] offsets = source.getHead().tiered().offsets().clone();
    if (!segments.isEmpty()) {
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
    logs.replaceAll((_, log) -> new LogSummary(0, log.unreliableTimes()));
    return new Frontier(offsets, timestamps, logs);
  }

  private void commitUpdate(HistoryUpdate update) {
    Commit commit = Commit.write(head, update, contexts.apply(random.nextLong()));
    target.writeMarker(commit.createMarker());
    head = commit.head();
  }

  private static <T> List<CopyTask> divideItems(
      List<T> items, ToLongFunction<T> sizer, Function<List<T>, CopyTask> taskFactory) {
    List<CopyTask> tasks = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= items.size(); end++) {
      byteCount += Math.max(MIN_ITEM_BYTES, sizer.applyAsLong(items.get(end - 1)));
      if (byteCount >= TASK_BYTES || end == items.size()) {
        tasks.add(taskFactory.apply(items.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
    return tasks;
  }
}
