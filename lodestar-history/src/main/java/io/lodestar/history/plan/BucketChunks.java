package io.lodestar.history.plan;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Divides work on many buckets into chunks that fit in memory.
 *
 * <p>Small buckets share row groups, so reading them one at a time decodes each row group once per
 * bucket. A chunk of buckets is read in file order instead, and sorted by bucket in memory.
 */
public final class BucketChunks {
  /** What a {@link Processor} may buffer. It is outside the memory budget. */
  public static final long MAX_BUFFER_BYTES =
      Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

  /** A bucket with more rows is a chunk of its own. */
  public static final long MAX_ROW_COUNT = 250_000;

  /** Processes one chunk. */
  public interface Processor<T> {
    /**
     * Returns false, without any effect, if {@code chunk} needs more than {@link
     * #MAX_BUFFER_BYTES}. A chunk of one bucket needs no buffer, and must be processed.
     */
    boolean tryProcess(List<T> chunk) throws IOException;
  }

  private BucketChunks() {}

  /** Processes {@code buckets} in order. {@code rowCounter} gives the rows that one reads. */
  public static <T> void processChunks(
      List<T> buckets, ToLongFunction<T> rowCounter, Processor<T> processor) throws IOException {
    int start = 0;
    long rowCount = 0;
    for (int index = 0; index < buckets.size(); index++) {
      long bucketRowCount = rowCounter.applyAsLong(buckets.get(index));
      if (index > start && rowCount + bucketRowCount > MAX_ROW_COUNT) {
        processOrSplit(buckets.subList(start, index), processor);
        start = index;
        rowCount = 0;
      }
      rowCount += bucketRowCount;
    }
    if (start < buckets.size()) {
      processOrSplit(buckets.subList(start, buckets.size()), processor);
    }
  }

  private static <T> void processOrSplit(List<T> chunk, Processor<T> processor) throws IOException {
    if (!processor.tryProcess(chunk)) {
      checkState(chunk.size() > 1, "a chunk of one bucket was refused");
      processOrSplit(chunk.subList(0, chunk.size() / 2), processor);
      processOrSplit(chunk.subList(chunk.size() / 2, chunk.size()), processor);
    }
  }
}
