package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeConverter;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes a changelog file, column-wise and straight from encoded changes. It buffers one row group.
 * After an exception the file must be discarded. The caller closes the output stream.
 */
public final class ChangelogWriter implements ChangeSink, AutoCloseable {
  private final Schema schema;
  private final RowGroupWriter file;
  private final ChangeSplitter splitter;
  private final ChangeReader change = new ChangeReader();
  private final ChangeConverter converter;
  private long nextOffset;

  /** {@code schema} must be at least as new as every change. */
  public ChangelogWriter(Schema schema, OutputStream output) {
    this.schema = schema;
    converter = new ChangeConverter(schema);
    FileLayout layout = new FileLayout(schema, /* isBase= */ false);
    file = new RowGroupWriter(layout, output);
    splitter = new ChangeSplitter(layout, file.getBuilder());
  }

  /**
   * Appends changes with all their columns. Buckets must ascend, and the batches of one bucket must
   * be contiguous.
   *
   * @throws IllegalArgumentException if they are not, or if a change is newer than the schema
   */
  @Override
  public void append(ChangeBatch batch) throws IOException {
    if (batch.changeCount() == 0) {
      return;
    }
    extendRange(batch.bucket(), batch.baseOffset(), batch.getEndOffset());
    file.addTimestamp(batch.timestampMicros());
    for (change.wrap(converter.convertBatch(batch)); change.next(); ) {
      splitter.addChange(batch, change);
      file.writeGroupIfFull();
    }
  }

  /** Like {@link #append(ChangeBatch)}, for changes that were encoded with this file's schema. */
  @Override
  public void append(EncodedChanges changes) throws IOException {
    extendRange(changes.getBucket(), changes.getStartOffset(), changes.getEndOffset());
    splitter.flush();
    file.appendPages(changes);
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  /** Returns whether further changes need another file, to keep the footer small. */
  public boolean isFull() {
    return file.isFull();
  }

  /** Returns about the most files that can become {@link #isFull full} with the given content. */
  public static long getMaxFullFileCount(
      Schema schema, long rangeCount, long changeCount, long byteCount) {
    return RowGroupWriter.getMaxGroupCount(rangeCount, changeCount, byteCount)
        / (FileLayout.MAX_CHUNK_COUNT / FileLayout.countChangelogLeaves(schema));
  }

  /** Writes the remaining rows and the footer, and closes this writer. */
  public FileSummary finish() throws IOException {
    try (file) {
      endOpenRange();
      return file.finish();
    }
  }

  /** Frees the compressor's native memory. */
  @Override
  public void close() {
    file.close();
  }

  private void extendRange(int bucket, long startOffset, long endOffset) throws IOException {
    if (bucket == file.getBucket()) {
      checkArgument(
          startOffset == nextOffset,
          "the batch starts at offset %s; expected %s",
          startOffset,
          nextOffset);
    } else {
      endOpenRange();
      file.beginRange(bucket, startOffset);
    }
    nextOffset = endOffset;
  }

  private void endOpenRange() throws IOException {
    if (file.getBucket() >= 0) {
      splitter.flush();
      file.endRange(nextOffset);
    }
  }
}
