package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes a base file: for ascending buckets, the live rows in version order. A bucket's base covers
 * the versions from 0 to the offset at which it was taken, and may continue in another file. After
 * an exception the file must be discarded. The caller closes the output stream.
 */
public final class BaseWriter implements AutoCloseable {
  private final RowGroupWriter file;
  private final RowSplitter splitter;
  private long nextVersion;

  /** {@code schema} must be at least as new as every row. */
  public BaseWriter(Schema schema, OutputStream output) {
    FileLayout layout = new FileLayout(schema, /* isBase= */ true);
    file = new RowGroupWriter(layout, output);
    splitter = new RowSplitter(layout, file);
  }

  /** Starts a bucket. {@code startOffset} is 0, or where the previous file of its base ended. */
  public void beginBucket(int bucket, long startOffset) {
    splitter.beginRange(bucket, startOffset);
    nextVersion = startOffset;
  }

  /** Appends the cursor's current row, which must have all columns. */
  public void append(RowCursor row) throws IOException {
    if (row.getBucket() != splitter.getBucket() || row.getVersion() < nextVersion) {
      throw new IllegalArgumentException(
          "version "
              + row.getVersion()
              + " of bucket "
              + row.getBucket()
              + " is out of order; expected at least version "
              + nextVersion
              + " of bucket "
              + splitter.getBucket());
    }
    nextVersion = row.getVersion() + 1;
    splitter.addRow(
        row.getVersion(),
        row.getTimestampMicros(),
        row.getArray(),
        row.getKeyOffset(),
        row.getValueOffset());
    file.endRow(row.getKeyLength() + row.getValueLength());
  }

  /**
   * Ends the bucket, whose live rows with versions below {@code endOffset} have all been appended.
   */
  public void endBucket(long endOffset) throws IOException {
    checkArgument(endOffset >= nextVersion, "endOffset=%s is below %s", endOffset, nextVersion);
    splitter.endRange(endOffset);
  }

  /** Returns the approximate length of the file so far. */
  public long getLength() {
    return file.getLength();
  }

  /** Writes the remaining rows and the footer, and closes this writer. */
  public FileSummary finish() throws IOException {
    try (file) {
      checkState(splitter.getBucket() < 0, "bucket %s was not ended", splitter.getBucket());
      return file.finish(splitter.getRanges());
    }
  }

  /** Frees the compressor's native memory. */
  @Override
  public void close() {
    file.close();
  }
}
