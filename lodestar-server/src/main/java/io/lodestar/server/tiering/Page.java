package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.parquet.ChangeEncoder;
import io.lodestar.parquet.EncodedChanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries of one bucket and one day, which make about one Parquet page. It is
 * first a list of batches, and once it is full and encoded, a row group. Owned by the shard's loop.
 */
final class Page {
  /** The heap size of a batch, beyond its array. */
  private static final int BATCH_OVERHEAD_BYTES = 64;

  /** The heap size of the metadata of an encoded column. */
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  private final long startOffset;
  private final int day;
  private final long createdNanos;
  private List<ChangeBatch> batches = new ArrayList<>();
  private @Nullable EncodedChanges encoded;
  private long endOffset;
  private long logChecksum;
  private long inputBytes;
  private long retainedBytes;
  private boolean sealed;
  private boolean released;

  Page(ChangeBatch firstBatch, long nowNanos) {
    startOffset = firstBatch.baseOffset();
    day = ChangelogFile.getDay(firstBatch.timestampMicros());
    createdNanos = nowNanos;
    endOffset = startOffset;
    addBatch(firstBatch);
  }

  static long getRetainedBytes(ChangeBatch batch) {
    return (long) batch.array().length + BATCH_OVERHEAD_BYTES;
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns the running checksum of the last entry. */
  long getLogChecksum() {
    return logChecksum;
  }

  long getCreatedNanos() {
    return createdNanos;
  }

  /** Returns the row-wise size of the changes. */
  long getInputBytes() {
    return inputBytes;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns no batch once the page is encoded. Those of a sealed page are never modified. */
  List<ChangeBatch> getBatches() {
    return batches;
  }

  @Nullable EncodedChanges getEncoded() {
    return encoded;
  }

  boolean isSealed() {
    return sealed;
  }

  boolean isReleased() {
    return released;
  }

  boolean hasCapacityFor(ChangeBatch batch, int maxInputBytes) {
    return ChangelogFile.getDay(batch.timestampMicros()) == day
        && inputBytes + batch.byteCount() <= maxInputBytes
        && batch.getEndOffset() - startOffset <= ChangeEncoder.MAX_PAGE_CHANGE_COUNT;
  }

  void addBatch(ChangeBatch batch) {
    batches.add(batch);
    endOffset = batch.getEndOffset();
    logChecksum = batch.logChecksum();
    inputBytes += batch.byteCount();
    retainedBytes += getRetainedBytes(batch);
  }

  void seal() {
    sealed = true;
  }

  void setEncoded(EncodedChanges changes) {
    encoded = changes;
    batches = List.of();
    retainedBytes =
        changes.getLength() + (long) CHUNK_OVERHEAD_BYTES * changes.getSchema().getColumnCount();
  }

  /** Drops the content, which an encoder's queue must not keep alive. */
  void release() {
    released = true;
    batches = List.of();
    encoded = null;
    retainedBytes = 0;
  }
}
