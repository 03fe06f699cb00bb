package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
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

  private final FileLayout layout;
  private final RowGroupBuilder builder;
  private final ChangeSplitter splitter;
  private final ChangeReader change = new ChangeReader();
  private final ByteWriter output = new ByteWriter();

  /** {@code schema} must be at least as new as every change. */
  public ChangeEncoder(Schema schema) {
    layout = new FileLayout(schema, /* isBase= */ false);
    builder = new RowGroupBuilder(layout);
    splitter = new ChangeSplitter(layout, builder);
    CLEANER.register(this, builder::close);
  }

  /** Encodes contiguous batches of one bucket, with at least one change. */
  public EncodedChanges encodeChanges(List<ChangeBatch> batches) throws IOException {
    try {
      for (ChangeBatch batch : batches) {
        for (change.wrap(batch); change.next(); ) {
          splitter.addChange(batch, change);
        }
      }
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
}
