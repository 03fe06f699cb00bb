package io.lodestar.storage.index.engine;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.List;

/** Merges iterators. Of several rows with one key, it yields that of the newest source. */
public final class MergingIterator extends RowIterator {
  private static final int NOT_STARTED = -1;

  private final List<RowIterator> allSources;
  private final Runnable onClose;

  /** The first {@code sourceCount} elements are the sources that have rows left, newest first. */
  private final RowIterator[] sources;

  private final long[] sortKeys;
  private int sourceCount;
  private int currentSource = NOT_STARTED;

  /** Takes ownership of {@code newestFirst}. */
  public MergingIterator(List<RowIterator> newestFirst) {
    this(newestFirst, () -> {});
  }

  public MergingIterator(List<RowIterator> newestFirst, Runnable onClose) {
    this.onClose = onClose;
    allSources = newestFirst;
    sources = newestFirst.toArray(RowIterator[]::new);
    sortKeys = new long[sources.length];
    sourceCount = sources.length;
  }

  @Override
  public boolean advance() throws IOException {
    if (currentSource == NOT_STARTED) {
      for (int i = sourceCount - 1; i >= 0; i--) {
        advanceSource(i);
      }
    } else if (sourceCount > 0) {
      advanceSource(currentSource);
    }
    if (sourceCount == 0) {
      return false;
    }
    // There are few sources, so a linear search beats a heap's unpredictable branches.
    int first = 0;
    long minSortKey = sortKeys[0];
    for (int i = 1; i < sourceCount; i++) {
      first = sortKeys[i] < minSortKey ? i : first;
      minSortKey = Math.min(minSortKey, sortKeys[i]);
    }
    for (int i = first + 1; i < sourceCount; i++) {
      if (sortKeys[i] == minSortKey) {
        int order = compareKeys(sources[i], sources[first]);
        if (order < 0) {
          first = i;
        } else if (order == 0 && !advanceSource(i)) {
          i--;
        }
      }
    }
    currentSource = first;
    setRow(sources[first].getArray(), sources[first].getOffset());
    return true;
  }

  @Override
  public void close() {
    allSources.forEach(RowIterator::close);
    onClose.run();
  }

  /** Advances a source, or removes it and returns false if it is exhausted. */
  @CanIgnoreReturnValue
  private boolean advanceSource(int index) throws IOException {
    if (sources[index].advance()) {
      sortKeys[index] = sources[index].getSortKey();
      return true;
    }
    sourceCount--;
    System.arraycopy(sources, index + 1, sources, index, sourceCount - index);
    System.arraycopy(sortKeys, index + 1, sortKeys, index, sourceCount - index);
    return false;
  }

  private static int compareKeys(RowIterator left, RowIterator right) {
    return RowLayout.compareKeys(
        left.getArray(), left.getOffset(), right.getArray(), right.getOffset());
  }
}
