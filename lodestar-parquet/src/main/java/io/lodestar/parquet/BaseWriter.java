package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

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
    splitter = new RowSplitter(layout, file.getBuilder());
  }

  /** Starts a bucket. {@code startOffset} is 0, or where the previous file of its base ended. */
  public void beginBucket(int bucket, long startOffset) {
    file.beginRange(bucket, startOffset);
    nextVersion = startOffset;
  }

  /** Appends the cursor's current row, which must have all columns. */
  public void append(RowCursor row) throws IOException {
    if (row.getBucket() != file.getBucket() || row.getVersion() < nextVersion) {
      throw new IllegalArgumentException(
          "version "
              + row.getVersion()
              + " of bucket "
              + row.getBucket()
              + " is out of order; expected at least version "
              + nextVersion
              + " of bucket "
              + file.getBucket());
    }
    nextVersion = row.getVersion() + 1;
    splitter.addRow(row);
    file.addTimestamp(row.getTimestampMicros());
    file.writeGroupIfFull();
  }

  /**
   * Ends the bucket, whose live rows with versions below {@code endOffset} have all been appended.
   */
  public void endBucket(long endOffset) throws IOException {
    checkArgument(endOffset >= nextVersion, "endOffset=%s is below %s", endOffset, nextVersion);
    splitter.flush();
    file.endRange(endOffset);
  }

  /** Returns the approximate length of the file so far. */
  public long getLength() {
    return file.getLength();
  }

  /** Returns whether further rows need another file, to keep the footer small. */
  public boolean isFull() {
    return file.isFull();
  }

  /** Writes the remaining rows and the footer, and closes this writer. */
  public FileSummary finish() throws IOException {
    try (file) {
      return file.finish();
    }
  }

  /** Frees the compressor's native memory. */
  @Override
  public void close() {
    file.close();
  }
}
