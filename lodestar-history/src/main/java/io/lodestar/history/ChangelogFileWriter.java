package io.lodestar.history;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.BucketRange;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.ChangelogWriter;
import io.lodestar.parquet.FileSummary;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Streams one changelog file to the blob store. One thread uses it at a time; it blocks. */
public final class ChangelogFileWriter implements AutoCloseable {
  private final String name;
  private final OutputStream output;
  private final ChangelogWriter writer;

  public ChangelogFileWriter(TableStore store, Schema schema, String name) {
    this.name = name;
    output = store.getBlobStore().create(store.getBlobName(name));
    writer = new ChangelogWriter(schema, output);
  }

  /** Copies {@code ranges}, which are in bucket order and from one day, into a new file. */
  public static ChangelogFile copyRanges(
      RangeIndex source, List<OffsetRange> ranges, TableStore target, String name)
      throws IOException {
    Schema schema = source.getHead().table().schema();
    try (ChangelogReader reader = source.openChanges(ranges);
        var writer = new ChangelogFileWriter(target, schema, name)) {
      for (ChangeBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        writer.append(batch);
      }
      return writer.finish();
    }
  }

  /** Appends changes. Buckets must ascend, and the batches of one bucket must be contiguous. */
  public void append(ChangeBatch batch) throws IOException {
    writer.append(batch);
  }

  /** Makes the file durable and describes it. */
  public ChangelogFile finish() throws IOException {
    FileSummary summary = writer.finish();
    output.close();
    List<FileRange> ranges = new ArrayList<>();
    for (BucketRange range : summary.ranges()) {
      ranges.add(
          new FileRange(
              range.bucket(),
              range.startOffset(),
              range.endOffset(),
              range.minTimestampMicros(),
              range.maxTimestampMicros()));
    }
    return new ChangelogFile(name, summary.length(), 0, ranges);
  }

  /** Before {@link #finish}, this leaves an incomplete object for the collector. */
  @Override
  public void close() throws IOException {
    writer.close();
    output.close();
  }
}
