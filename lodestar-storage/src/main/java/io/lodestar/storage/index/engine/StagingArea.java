package io.lodestar.storage.index.engine;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots of disjoint key ranges of one bucket, which survive restarts but are invisible to reads
 * until they are installed. Thread-safe, and no method blocks.
 */
public interface StagingArea {
  /** A durable snapshot. {@code tag} is opaque to the index. */
  record StagedRange(KeyRange range, byte[] tag) {}

  /** Writes one snapshot. Its methods block, and are called on one thread at a time. */
  interface RangeWriter extends AutoCloseable {
    /**
     * Appends rows that follow the earlier ones. After an exception, the writer can only be closed.
     *
     * @param symbols those that encode the values, or null; the same in every call
     */
    void appendRows(RowIterator rows, @Nullable SymbolTable symbols) throws IOException;

    /** Durably adds the appended rows to the area, as all rows of {@code range}. */
    void commit(KeyRange range, byte[] tag) throws IOException;

    /** Deletes the rows unless they are committed. */
    @Override
    void close();
  }

  List<StagedRange> listRanges();

  RangeWriter openWriter(long expectedRowCount, long expectedLength);

  /** Makes every later commit fail. */
  void seal();

  /** Seals the area, and deletes its ranges in the background. */
  void discard();
}
