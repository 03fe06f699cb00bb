package io.lodestar.history;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.ThrottledOutputStream;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.BucketChunks;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangeSink;
import io.lodestar.parquet.ChangelogCopier;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.ChangelogWriter;
import io.lodestar.parquet.EncodedChanges;
import io.lodestar.parquet.FileSummary;
import io.lodestar.parquet.column.ColumnBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams one changelog file to the blob store. One thread uses it at a time; it blocks. */
public final class ChangelogFileWriter implements AutoCloseable {
  public static final long NO_RATE_LIMIT = 0;

  private final @Nullable TableStore store;
  private final String name;
  private final OutputStream output;
  private final ChangelogWriter writer;

  public ChangelogFileWriter(TableStore store, Schema schema, String name) {
    this(store, schema, name, NO_RATE_LIMIT);
  }

  ChangelogFileWriter(TableStore store, Schema schema, String name, long maxBytesPerSecond) {
    this(store, schema, name, createOutput(store, name, maxBytesPerSecond));
  }

  /** Writes to {@code output}. Whoever uploads those bytes must read them back. */
  public ChangelogFileWriter(Schema schema, String name, OutputStream output) {
    this(null, schema, name, output);
  }

  private ChangelogFileWriter(
      @Nullable TableStore store, Schema schema, String name, OutputStream output) {
    this.store = store;
    this.name = name;
    this.output = output;
    writer = new ChangelogWriter(schema, output);
  }

  /** Starts the object {@code name}, which takes at most {@code maxBytesPerSecond}. */
  public static OutputStream createOutput(TableStore store, String name, long maxBytesPerSecond) {
    OutputStream object = store.getBlobStore().create(store.getBlobName(name));
    return maxBytesPerSecond == NO_RATE_LIMIT
        ? object
        : new ThrottledOutputStream(object, maxBytesPerSecond);
  }

  /**
   * Copies {@code ranges}, which are in bucket order and from one day, into new files: one, unless
   * its footer would grow too long.
   */
  public static List<ChangelogFile> copyRanges(
      RangeIndex source,
      List<OffsetRange> ranges,
      TableStore target,
      ObjectNames names,
      long maxBytesPerSecond)
      throws IOException {
    Schema schema = source.getHead().table().schema();
    try (var writer =
        new RollingChangelogWriter(
            schema,
            () ->
                new ChangelogFileWriter(
                    target, schema, names.newChangelogName(), maxBytesPerSecond))) {
      var copier = new ChangelogCopier(source.createOpener(), writer);
      BucketChunks.processChunks(
          ranges,
          range ->
              hasLargeSlices(source, range) ? BucketChunks.MAX_ROW_COUNT + 1 : range.countChanges(),
          chunk -> {
            if (chunk.size() > 1) {
              return tryCopyChunk(source, chunk, writer);
            }
            copier.copySlices(source.findSlices(chunk.getFirst()));
            return true;
          });
      List<ChangelogFile> files = writer.finish();
      List<OffsetRange> copied = joinRanges(files);
      checkState(copied.equals(ranges), "the copy has the ranges %s; expected %s", copied, ranges);
      return files;
    }
  }

  /** Returns whether further changes need another file, to keep the footer small. */
  public boolean isFull() {
    return writer.isFull();
  }

  /** Appends changes. Buckets must ascend, and the batches of one bucket must be contiguous. */
  public void append(ChangeBatch batch) throws IOException {
    writer.append(batch);
  }

  /** Like {@link #append(ChangeBatch)}, for changes that were encoded with this file's schema. */
  public void append(EncodedChanges changes) throws IOException {
    writer.append(changes);
  }

  /**
   * Makes the file durable and describes it. It is read back, because it replaces WAL or other
   * files.
   */
  public ChangelogFile finish() throws IOException {
    FileSummary summary = writer.finish();
    output.close();
    List<FileRange> ranges = summary.ranges().stream().map(FileRange::of).toList();
    var file = new ChangelogFile(name, summary.length(), 0, ranges);
    checkState(
        file.countChanges() == summary.rowCount(),
        "%s has %s rows for %s offsets",
        name,
        summary.rowCount(),
        file.countChanges());
    if (store != null) {
      store.verifyFile(file);
    }
    return file;
  }

  /** Before {@link #finish}, this leaves an incomplete object for the collector. */
  @Override
  public void close() throws IOException {
    writer.close();
    output.close();
  }

  /**
   * Such a bucket probably has its own row groups, so it is read alone and its pages are copied.
   */
  private static boolean hasLargeSlices(RangeIndex source, OffsetRange range) {
    return range.countChanges()
        >= (long) ColumnBuffer.MAX_ROW_COUNT * source.findSlices(range).size();
  }

  /** Returns the ranges of {@code files}, with one for a bucket that continues in the next file. */
  private static List<OffsetRange> joinRanges(List<ChangelogFile> files) {
    List<OffsetRange> joined = new ArrayList<>();
    for (ChangelogFile file : files) {
      for (FileRange range : file.ranges()) {
        boolean isContinued =
            !joined.isEmpty()
                && joined.getLast().bucket() == range.bucket()
                && joined.getLast().endOffset() == range.startOffset();
        long startOffset = isContinued ? joined.removeLast().startOffset() : range.startOffset();
        joined.add(new OffsetRange(range.bucket(), startOffset, range.endOffset()));
      }
    }
    return joined;
  }

  private static boolean tryCopyChunk(RangeIndex source, List<OffsetRange> chunk, ChangeSink target)
      throws IOException {
    List<ChangeBatch> batches = new ArrayList<>();
    long byteCount = 0;
    try (ChangelogReader reader = source.openChanges(chunk)) {
      for (ChangeBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {

        batches.add(batch);
        byteCount += batch.byteCount();
        if (byteCount > BucketChunks.MAX_BUFFER_BYTES) {
          return false;
        }
      }
    }
    // The sort is stable, so each bucket stays in offset order.
    batches.sort(Comparator.comparingInt(ChangeBatch::bucket));
    for (ChangeBatch batch : batches) {
      target.append(batch);
    }
    return true;
  }
}
