package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.MergingIterator;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.SymbolTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Interprets a bucket's runs, newest first. A <em>range run</em> holds all rows of a key range, and
 * hides that range in every older run. The <em>base</em> is the oldest run, or else the range runs
 * at the end of the list, which a transfer has installed together.
 */
final class RunLists {
  private RunLists() {}

  /** Returns the index of the base's first run, which is the number of newer runs. */
  static int findBaseStart(List<Run> runs) {
    int start = runs.size();
    while (start > 0 && runs.get(start - 1).getRange() != null) {
      start--;
    }
    return Math.max(0, Math.min(start, runs.size() - 1));
  }

  static List<Run> getBase(List<Run> runs) {
    return runs.subList(findBaseStart(runs), runs.size());
  }

  /** Returns the number of runs, with the base counted as one. */
  static int getDepth(List<Run> runs) {
    return runs.isEmpty() ? 0 : findBaseStart(runs) + 1;
  }

  static long countRows(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.getDescriptor().rowCount()).sum();
  }

  /** Returns the length of the decoded rows. */
  static long getRowLength(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.getDescriptor().getRowLength()).sum();
  }

  static List<KeyRange> listRanges(List<Run> runs) {
    return runs.stream().map(Run::getRange).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the merged rows of {@code runs} in {@code bounds}, or null if one of the runs is
   * deleted. It reads no hidden block, since that may be damaged.
   *
   * @param newerRuns the bucket's runs before {@code runs}
   * @param outputSymbols see {@link RunIterator#RunIterator}
   */
  static @Nullable RowIterator tryOpenIterator(
      List<Run> newerRuns, List<Run> runs, KeyRange bounds, @Nullable SymbolTable outputSymbols) {
    for (int i = 0; i < runs.size(); i++) {
      if (!runs.get(i).tryRetain()) {
        runs.subList(0, i).forEach(Run::release);
        return null;
      }
    }
    List<KeyRange> hiddenRanges = new ArrayList<>(listRanges(newerRuns));
    List<RowIterator> sources = new ArrayList<>();
    List<RunIterator> parts = new ArrayList<>();
    int baseStart = findBaseStart(runs);
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      KeyRange range = Objects.requireNonNullElse(run.getRange(), KeyRange.ALL);
      if (range.overlaps(bounds)) {
        var overlap =
            new KeyRange(
                /* min= */ Math.max(range.min(), bounds.min()),
                /* max= */ Math.min(range.max(), bounds.max()));
        for (KeyRange part :
            hiddenRanges.isEmpty() ? List.of(overlap) : overlap.subtractAll(hiddenRanges)) {
          parts.add(new RunIterator(run, part.min(), part.max(), outputSymbols));
        }
        if (run.getRange() != null) {
          hiddenRanges.add(range);
        }
      }
      // The whole base is one source, because a merge's cost per row grows with the sources.
      if (!parts.isEmpty() && (i < baseStart || i == runs.size() - 1)) {
        sources.add(parts.size() == 1 ? parts.getFirst() : concatenateParts(parts));
        parts.clear();
      }
    }
    return new MergingIterator(sources, () -> runs.forEach(Run::release));
  }

  private static RowIterator concatenateParts(List<RunIterator> disjointParts) {
    disjointParts.sort(Comparator.comparingLong(RunIterator::getMinSortKey));
    var remainingParts = new ArrayDeque<>(disjointParts);
    return new RowIterator() {
      @Override
      public boolean advance() throws IOException {
        for (RunIterator part;
            (part = remainingParts.peekFirst()) != null;
            remainingParts.removeFirst()) {
          if (part.advance()) {
            setRow(part.getArray(), part.getOffset());
            return true;
          }
        }
        releaseRow();
        return false;
      }
    };
  }
}
