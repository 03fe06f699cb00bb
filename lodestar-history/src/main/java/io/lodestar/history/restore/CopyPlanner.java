package io.lodestar.history.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.CopyTask;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the files that a restored table borrows into {@link CopyTask}s. Equal inputs give equal
 * tasks, whose stored results are then reused. Methods block.
 *
 * @param stamp the stamp of the copies
 * @param maxBytesPerSecond see {@link CopyTask}
 */
public record CopyPlanner(TableStore store, Head head, long stamp, long maxBytesPerSecond) {
  private static final long TASK_BYTES = 4L << 30;

  /** The least weight of a file or a base, which bounds the length of a task's request. */
  private static final long MIN_ITEM_BYTES = TASK_BYTES / 32;

  /** Bounds a request whose small files have a range of each bucket. */
  private static final long MIN_BYTES_PER_RANGE = TASK_BYTES / 100_000;

  /** A commit replaces about this many tasks' bases. */
  private static final int BASE_TASKS_PER_STEP = 128;

  /**
   * Returns the next copy that the table needs before it serves, or null: the newest bases and the
   * changes after them, from which the current rows follow.
   */
  public @Nullable RestoreStep planCurrentRows() {
    long[] baseOffsets = head.baseSummaries().stream().mapToLong(BaseSummary::endOffset).toArray();
    for (Segment segment : store.findSegmentsAbove(head.segments(), baseOffsets).reversed()) {
      RestoreStep step =
          segment.borrowsFiles()
              ? planFiles(segment, file -> hasChangesAbove(file, baseOffsets))
              : null;
      if (step != null) {
        return step;
      }
    }
    return planBases(0, base -> base.endOffset() == baseOffsets[base.bucket()]);
  }

  /**
   * Returns the copy of the next borrowed bases, or null if there is none.
   *
   * @param failureCount changes the page to start at, so that a lost base delays no others
   */
  public @Nullable RestoreStep planOldBases(int failureCount) {
    return planBases(failureCount, _ -> true);
  }

  /** Returns the copy of the files that {@code segment} borrows. It must have one. */
  public RestoreStep planSegment(Segment segment) {
    return requireNonNull(planFiles(segment, _ -> true));
  }

  /**
   * Returns the copy of the newest segment that borrows files, which is the likeliest to be read
   * and to be compacted in the source, or null. Does no I/O.
   *
   * @param failureCount changes the segment, so that a lost file delays no others
   */
  public static @Nullable Compaction selectSegment(Head head, int failureCount) {
    List<Segment> segments = head.segments().stream().filter(Segment::borrowsFiles).toList();
    return segments.isEmpty()
        ? null
        : new Compaction(0, List.of(segments.reversed().get(failureCount % segments.size())), 0);
  }

  private @Nullable RestoreStep planFiles(Segment segment, Predicate<ChangelogFile> filter) {
    List<ChangelogFile> files = store.readIndex(segment).getFiles();
    Predicate<ChangelogFile> isCopied = filter.and(file -> ObjectNames.isBorrowed(file.name()));
    List<CopyTask> tasks =
        divideItems(
            files.stream().filter(isCopied).toList(),
            file -> Math.max(file.length(), file.ranges().size() * MIN_BYTES_PER_RANGE),
            part -> new CopyTask(head.table(), stamp, part, List.of(), maxBytesPerSecond));
    if (tasks.isEmpty()) {
      return null;
    }
    return new RestoreStep(
        tasks,
        results -> {
          Iterator<ChangelogFile> copies = MaintenanceTask.Result.listFiles(results).iterator();
          return new HistoryUpdate.ReplaceSegments(
              List.of(segment),
              files.stream()
                  .flatMap(
                      file ->
                          isCopied.test(file) ? takeCopies(file, copies).stream() : Stream.of(file))
                  .toList());
        });
  }

  /** A file whose changes were encoded again can have become several. */
  private static List<ChangelogFile> takeCopies(
      ChangelogFile original, Iterator<ChangelogFile> copies) {
    List<ChangelogFile> taken = new ArrayList<>();
    for (long count = 0; count < original.countChanges(); count += taken.getLast().countChanges()) {
      taken.add(copies.next());
    }
    return taken;
  }

  private static boolean hasChangesAbove(ChangelogFile file, long[] offsets) {
    return file.ranges().stream().anyMatch(range -> range.endOffset() > offsets[range.bucket()]);
  }

  private @Nullable RestoreStep planBases(int skippedPageCount, Predicate<Base> filter) {
    List<Integer> pageNumbers =
        new ArrayList<>(
            Maps.filterValues(head.basePages(), page -> page.borrowedByteCount() > 0).keySet());
    Collections.rotate(pageNumbers, -skippedPageCount);
    // After a failure, each step has one page, so that a lost base fails only its own.
    int maxTaskCount = skippedPageCount > 0 ? 1 : BASE_TASKS_PER_STEP;
    List<CopyTask> tasks = new ArrayList<>();
    for (int index = 0; index < pageNumbers.size() && tasks.size() < maxTaskCount; index++) {
      tasks.addAll(
          divideItems(
              store.readBasePage(head, pageNumbers.get(index)).bases().stream()
                  .filter(base -> base.countBorrowedBytes() > 0 && filter.test(base))
                  .toList(),
              Base::countBorrowedBytes,
              bases -> new CopyTask(head.table(), stamp, List.of(), bases, maxBytesPerSecond)));
    }
    return tasks.isEmpty()
        ? null
        : new RestoreStep(
            tasks.subList(0, Math.min(tasks.size(), BASE_TASKS_PER_STEP)),
            results -> new HistoryUpdate.ReplaceBases(MaintenanceTask.Result.listBases(results)));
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
