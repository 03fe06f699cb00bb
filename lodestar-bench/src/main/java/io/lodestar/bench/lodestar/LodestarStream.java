package io.lodestar.bench.lodestar;

import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.stream.ChangeCursor;
import java.time.Duration;
import java.util.function.Consumer;

/** Decodes both images of each change of a Lodestar stream. */
final class LodestarStream implements ChangeStream {
  private final io.lodestar.client.stream.ChangeStream stream;
  private final RowConverter converter;
  private final int[] columns;
  private final Change change;

  LodestarStream(
      io.lodestar.client.stream.ChangeStream stream, RowConverter converter, int[] columns) {
    this.stream = stream;
    this.converter = converter;
    this.columns = columns;
    change = new Change(stream.getSchema().getColumnCount());
  }

  @Override
  public void pollChanges(Duration timeout, Consumer<Change> consumer) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    ChangeCursor cursor = stream.poll(timeout);
    while (cursor.next()) {
      decodeChange(cursor);
      consumer.accept(change);
    }
  }

  private void decodeChange(ChangeCursor cursor) {
    ChangeType type = cursor.getType();
    RowReader row = type == ChangeType.DELETE ? cursor.getBefore() : cursor.getAfter();
    change.reset(convertType(type), cursor.getBucket(), cursor.getOffset());
    converter.decodeColumns(row, columns, change.getRow());
    if (type == ChangeType.UPDATE) {
      RowReader before = cursor.getBefore();
      for (int column : columns) {
        if (!sharesCell(before, row, column)) {
          change.addChangedColumn(column);
          converter.decodeColumn(before, column, change.getOldValues());
        }
      }
    }
  }

  /** Both images point to the same bytes for an unchanged column, which is then decoded once. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean sharesCell(RowReader before, RowReader after, int column) {
    return before.getCellOffset(column) == after.getCellOffset(column)
        && before.getArray(column) == after.getArray(column);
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
