package io.lodestar.bench.lodestar;

import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.DigestBatch;
import io.lodestar.bench.store.Digests;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.core.stream.ColumnValues;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Decodes both images of each change of a Lodestar stream. */
final class LodestarStream implements ChangeStream {
  private final io.lodestar.client.stream.ChangeStream stream;
  private final RowConverter converter;
  private final int[] columns;
  private final Change change;
  private final ColumnValues values = new ColumnValues();
  private long[] hashes = new long[0];

  LodestarStream(
      io.lodestar.client.stream.ChangeStream stream, RowConverter converter, int[] columns) {
    this.stream = stream;
    this.converter = converter;
    this.columns = columns;
    change = new Change(stream.getSchema().getColumnCount());
  }

  @Override
  public void pollChanges(Duration timeout, Consumer<Change> consumer) throws InterruptedException {
    decodeRows(pollCursor(timeout), consumer);
  }

  @Override
  public void pollBuckets(Duration timeout, IntPredicate filter, Consumer<Change> consumer)
      throws InterruptedException {
    for (ChangeCursor cursor = pollCursor(timeout); cursor.next(); ) {
      if (filter.test(cursor.getBucket())) {
        decodeChange(cursor);
        consumer.accept(change);
      }
    }
  }

  @Override
  public void pollDigests(Duration timeout, Consumer<Change> consumer, DigestBatch batch)
      throws InterruptedException {
    ChangeCursor cursor = pollCursor(timeout);
    if (cursor instanceof BlockCursor block) {
      decodeColumns(block, batch);
    } else {
      decodeRows(cursor, consumer);
    }
  }

  private ChangeCursor pollCursor(Duration timeout) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    return stream.poll(timeout);
  }

  private void decodeRows(ChangeCursor cursor, Consumer<Change> consumer) {
    while (cursor.next()) {
      decodeChange(cursor);
      consumer.accept(change);
    }
  }

  private void decodeColumns(BlockCursor block, DigestBatch batch) {
    for (OffsetRange range : block.getRanges()) {
      batch.addRun(range.bucket(), range.startOffset(), (int) range.countChanges());
    }
    for (int index = 0; index < batch.getChangeCount(); index++) {
      batch.setType(index, convertType(block.getTypeAt(index)));
    }
    for (int column : columns) {
      block.readColumn(column, values);
      if (hashes.length < values.getValueCount()) {
        hashes = new long[2 * values.getValueCount()];
      }
      int width = block.getSchema().getWidth(column);
      if (width == DataType.VARIABLE_WIDTH || width > Long.BYTES) {
        foldBytes();
      } else {
        readNumbers(width);
        if (column == batch.getWriteIdColumn()) {
          batch.setWriteIds(hashes);
        }
      }
      Digests.hashNumbers(column, hashes, values.getValueCount());
      batch.addValues(hashes);
      for (int index = values.getChangeCount(); index < values.getValueCount(); index++) {
        int changeIndex = values.getChangeIndex(index);
        batch.replaceOldValue(changeIndex, hashes[changeIndex], hashes[index]);
      }
    }
  }

  private void foldBytes() {
    byte[] array = values.getArray();
    for (int index = 0; index < values.getValueCount(); index++) {
      hashes[index] =
          values.isNull(index)
              ? Digests.NULL_NUMBER
              : Digests.foldBytes(array, values.getOffset(index), values.getLength(index));
    }
  }

  private void readNumbers(int width) {
    byte[] array = values.getArray();
    for (int index = 0; index < values.getValueCount(); index++) {
      hashes[index] =
          values.isNull(index)
              ? Digests.NULL_NUMBER
              : readNumber(array, values.getOffset(index), width);
    }
  }

  private static long readNumber(byte[] array, int offset, int width) {
    if (width == Long.BYTES) {
      return Bytes.getLong(array, offset);
    }
    return width == Integer.BYTES ? Bytes.getInt(array, offset) : array[offset];
  }

  private void decodeChange(ChangeCursor cursor) {
    ChangeType type = cursor.getType();
    RowReader row = type == ChangeType.DELETE ? cursor.getBefore() : cursor.getAfter();
    change.reset(convertType(type), cursor.getBucket(), cursor.getOffset());
    converter.decodeColumns(row, columns, change.getRow());
    if (type == ChangeType.UPDATE) {
      RowReader before = cursor.getBefore();
      for (int column : columns) {
        if (!before.sharesCell(column, row)) {
          change.addChangedColumn(column);
          converter.decodeColumn(before, column, change.getOldValues());
        }
      }
    }
  }

  private static Change.Type convertType(ChangeType type) {
    return switch (type) {
      case INSERT -> Change.Type.INSERT;
      case UPDATE -> Change.Type.UPDATE;
      case DELETE -> Change.Type.DELETE;
    };
  }

  @Override
  public void close() {
    stream.close();
  }
}
