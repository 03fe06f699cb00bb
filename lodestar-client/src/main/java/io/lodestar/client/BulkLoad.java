package io.lodestar.client;

import io.lodestar.client.internal.load.RowUploader;
import io.lodestar.client.internal.load.WriteSorter;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.SortKeys;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Upserts many rows into a table whose index exceeds the servers' memory. It sorts the rows in a
 * temporary file and sends them in the index's order, so that the servers need no random read per
 * key. Each row is an ordinary write with a change in the changelog; the load is not atomic. Of two
 * rows with one key, the later wins. Not thread-safe.
 */
public final class BulkLoad implements Closeable {
  private final RowUploader uploader;
  private final WriteSorter sorter;
  private final RowBuilder builder;
  private final ByteWriter write = new ByteWriter();
  private long rowCount;

  private BulkLoad(Table table, Path temporaryDirectory) throws IOException {
    uploader = new RowUploader(table);
    builder = new RowBuilder(table.getSchema());
    sorter = new WriteSorter(temporaryDirectory, WriteSorter.DEFAULT_RUN_LENGTH);
  }

  /** {@code temporaryDirectory} needs space for the encoded rows, and 30 bytes more for each. */
  public static BulkLoad open(Table table, Path temporaryDirectory) throws IOException {
    return new BulkLoad(table, temporaryDirectory);
  }

  /**
   * Returns the number by which a load sorts a row with this key. A caller that sorts its rows by
   * it, and sends each bucket's from one writer, gets the same speed without this class.
   */
  public static long computeSortKey(RowBuilder key) {
    byte[] bytes = key.toKey();
    return SortKeys.computeSortKey(key.getSchema(), bytes, 0, bytes.length);
  }

  /** Adds a whole row, or throws {@link IllegalArgumentException}. Sends nothing. */
  public void addRow(Row row) throws IOException {
    row.assignTo(builder.clear());
    addRow(builder);
  }

  /** Like {@link #addRow(Row)}, with fewer allocations. It copies {@code row}. */
  public void addRow(RowBuilder row) throws IOException {
    write.clear();
    OperationWriter.writeUpsert(write, row, List.of());
    sorter.addWrite(computeSortKey(row), write, rowCount + 1);
    rowCount++;
  }

  /**
   * Writes all rows, and returns their number. After an exception any of them may have been
   * written, and repeating the load is safe.
   */
  public long finish() throws IOException {
    uploader.uploadSortedWrites(sorter, () -> {});
    RowUploader.Failure failure = uploader.getFailure();
    if (failure != null) {
      throw new LodestarException(
          failure.cause().getCode(),
          "row %d: %s. %d of %d rows were written, and %d more may have been"
              .formatted(
                  failure.position(),
                  failure.cause().getMessage(),
                  uploader.getWrittenCount(),
                  rowCount,
                  uploader.getUnknownCount()),
          failure.cause());
    }
    return uploader.getWrittenCount();
  }

  /** Deletes the temporary file. Without {@link #finish}, no row is written. */
  @Override
  public void close() throws IOException {
    sorter.close();
  }
}
