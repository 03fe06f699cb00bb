package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ChunkInfo;

/**
 * Consecutive changes of one bucket as a finished row group in memory, which {@link
 * ChangelogWriter} appends without decoding it.
 */
public final class EncodedChanges {
  final FileLayout layout;
  final FileFooter.Group group;
  final byte[] array;

  /** By field, the start of its chunk in {@link #array}. */
  final int[] chunkOffsets;

  EncodedChanges(FileLayout layout, FileFooter.Group group, byte[] array, int[] chunkOffsets) {
    this.layout = layout;
    this.group = group;
    this.array = array;
    this.chunkOffsets = chunkOffsets;
    checkArgument(
        getBucket() == getChunk(FileLayout.BUCKET_INDEX).maxValue()
            && getEndOffset() - getStartOffset() == group.rowCount(),
        "the row group's %s rows are not offsets [%s, %s) of bucket %s",
        group.rowCount(),
        getStartOffset(),
        getEndOffset(),
        getBucket());
  }

  public Schema getSchema() {
    return layout.getSchema();
  }

  public int getBucket() {
    return (int) getChunk(FileLayout.BUCKET_INDEX).minValue();
  }

  public long getStartOffset() {
    return getChunk(FileLayout.OFFSET_INDEX).minValue();
  }

  /** Returns the exclusive end offset. */
  public long getEndOffset() {
    return getChunk(FileLayout.OFFSET_INDEX).maxValue() + 1;
  }

  public long getMinTimestampMicros() {
    return getChunk(FileLayout.TIMESTAMP_INDEX).minValue();
  }

  public long getMaxTimestampMicros() {
    return getChunk(FileLayout.TIMESTAMP_INDEX).maxValue();
  }

  /** Returns the compressed length. */
  public int getLength() {
    return group.getLength();
  }

  ChunkInfo getChunk(int field) {
    return group.chunks().get(field);
  }
}
