package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Orders slices of many buckets so that a reader visits each file as few times as possible. */
public final class SliceOrder {
  /** The unread slices of one file. */
  private static final class PendingFile {
    /** Those whose predecessors in their buckets have been read. */
    final List<FileSlice> readySlices = new ArrayList<>();

    int blockedCount;
  }

  private SliceOrder() {}

  /**
   * Returns the slices grouped by file, with each bucket's slices still in order. It is a
   * topological sort of the files; a file is visited again only if buckets disagree on their order.
   */
  public static List<FileSlice> groupByFile(List<FileSlice> slices) {
    Map<Integer, ArrayDeque<FileSlice>> blockedByBucket = new HashMap<>();
    Map<String, PendingFile> files = new LinkedHashMap<>();
    for (FileSlice slice : slices) {
      PendingFile file = files.computeIfAbsent(slice.location(), location -> new PendingFile());
      ArrayDeque<FileSlice> blocked = blockedByBucket.get(slice.bucket());
      if (blocked == null) {
        blockedByBucket.put(slice.bucket(), new ArrayDeque<>());
        file.readySlices.add(slice);
      } else {
        blocked.add(slice);
        file.blockedCount++;
      }
    }
    ArrayDeque<PendingFile> readyFiles =
        files.values().stream()
            .filter(file -> file.blockedCount == 0)
            .collect(Collectors.toCollection(ArrayDeque::new));
    List<FileSlice> ordered = new ArrayList<>(slices.size());
    while (ordered.size() < slices.size()) {
      PendingFile file =
          readyFiles.isEmpty()
              ? files.values().stream()
                  .filter(other -> !other.readySlices.isEmpty())
                  .findFirst()
                  .orElseThrow()
              : readyFiles.remove();
      List<FileSlice> visited =
          file.readySlices.stream().sorted(Comparator.comparingInt(FileSlice::bucket)).toList();
      file.readySlices.clear();
      ordered.addAll(visited);
      for (FileSlice slice : visited) {
        FileSlice successor = requireNonNull(blockedByBucket.get(slice.bucket())).poll();
        if (successor != null) {
          PendingFile next = requireNonNull(files.get(successor.location()));
          next.readySlices.add(successor);
          if (--next.blockedCount == 0) {
            readyFiles.add(next);
          }
        }
      }
    }
    return ordered;
  }

  /** Checks that each slice starts where the previous one of its bucket ends. */
  static void checkContiguous(List<FileSlice> slices) {
    Map<Integer, Long> endOffsets = new HashMap<>();
    for (FileSlice slice : slices) {
      Long expected = endOffsets.put(slice.bucket(), slice.endOffset());
      checkArgument(
          expected == null || expected == slice.startOffset(),
          "%s do not start at offset %s, where the previous slice ends",
          slice,
          expected);
    }
  }
}
