package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeConverter;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.ColumnBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;

/**
 * Encodes changes before it is known which file they will go to. It reuses its buffers, and one
 * thread uses it at a time. After an exception it must be discarded.
 */
public final class ChangeEncoder {
  /** Changes up to both of these limits, in their row-wise size, make a single page. */
  public static final int MAX_PAGE_CHANGE_COUNT = ColumnBuffer.MAX_ROW_COUNT;

  public static final int MAX_PAGE_BYTES = RowGroupBuilder.MAX_PAGE_INPUT_BYTES;

  /** Frees the compressor's native memory, because an encoder lives in a cache. */
  private static final Cleaner CLEANER = Cleaner.create();

  private static final int PREFETCH_COUNT = 32;
  private static final int PREFETCH_LINE_COUNT = 12;
  private static final int CACHE_LINE_BYTES = 64;

  private final FileLayout layout;
  private final RowGroupBuilder builder;
  private final ChangeSplitter splitter;
  private final ChangeConverter converter;
  private final ChangeReader change = new ChangeReader();
  private final ByteWriter output = new ByteWriter();

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  /** {@code schema} must be at least as new as every change. */
  public ChangeEncoder(Schema schema) {
    layout = new FileLayout(schema, /* isBase= */ false);
    builder = new RowGroupBuilder(layout, 2 * MAX_PAGE_BYTES);
    splitter = new ChangeSplitter(layout, builder);
    converter = new ChangeConverter(schema);
    CLEANER.register(this, builder::close);
  }

  public Schema getSchema() {
    return layout.getSchema();
  }

  /** Encodes contiguous batches of one bucket, each with at least one change. */
  public EncodedChanges encodeChanges(List<ChangeBatch> batches) throws IOException {
    try {
      for (int index = 0; index < batches.size(); index++) {
        if (index % PREFETCH_COUNT == 0) {
          prefetchBatches(batches.subList(index, Math.min(index + PREFETCH_COUNT, batches.size())));
        }
        ChangeBatch batch = batches.get(index);
        for (change.wrap(converter.convertBatch(batch)); change.next(); ) {
          splitter.addChange(batch, change);
        }
      }
      change.releaseInput();
      splitter.flush();
      output.clear();
      IntArrayList checksums = new IntArrayList();
      RowGroup rowGroup = builder.finishGroup(0, output, checksums);
      List<ChunkInfo> chunks = new ArrayList<>();
      for (ColumnChunk column : rowGroup.getColumns()) {
        chunks.add(ChunkInfo.fromFooter(column, checksums.getInt(chunks.size())));
      }
      return new EncodedChanges(
          layout,
          new FileFooter.Group(0, (int) rowGroup.getNum_rows(), chunks),
          output.toByteArray(),
          chunks.stream().mapToInt(chunk -> (int) chunk.position()).toArray());
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /**
   * Loads small batches, which are scattered over the heap and have left the CPU's caches. These
   * loads are independent, so their misses overlap; those of parsing would not.
   */
  private void prefetchBatches(List<ChangeBatch> batches) {
    int sum = 0;
    for (int index = 0; index < batches.size(); index++) {
      sum += batches.get(index).array().length;
    }
    for (int index = 0; index < batches.size(); index++) {
      ChangeBatch batch = batches.get(index);
      byte[] array = batch.array();
      int last = batch.arrayOffset() + batch.byteCount() - 1;
      for (int line = 1; line <= PREFETCH_LINE_COUNT; line++) {
        sum += array[Math.min(batch.arrayOffset() + line * CACHE_LINE_BYTES, last)];
      }
    }
    prefetchSum = sum;
  }
}
