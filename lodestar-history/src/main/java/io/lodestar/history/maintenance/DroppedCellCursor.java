package io.lodestar.history.maintenance;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.parquet.RowCursor;
import java.io.IOException;

/** The rows of another cursor, without the cells of dropped columns. The caller closes that one. */
final class DroppedCellCursor implements RowCursor {
  private final RowCursor source;
  private final DroppedCellRemover remover;

  /** The key, and then the value. */
  private final ByteWriter row = new ByteWriter();

  DroppedCellCursor(RowCursor source, DroppedCellRemover remover) {
    this.source = source;
    this.remover = remover;
  }

  @Override
  public boolean next() throws IOException {
    if (!source.next()) {
      return false;
    }
    row.clear();
    row.writeBytes(source.getArray(), source.getKeyOffset(), source.getKeyLength());
    if (!remover.tryRemoveCells(source.getArray(), source.getValueOffset(), row)) {
      row.writeBytes(source.getArray(), source.getValueOffset(), source.getValueLength());
    }
    return true;
  }

  @Override
  public int getBucket() {
    return source.getBucket();
  }

  @Override
  public long getVersion() {
    return source.getVersion();
  }

  @Override
  public long getTimestampMicros() {
    return source.getTimestampMicros();
  }

  @Override
  public byte[] getArray() {
    return row.getArray();
  }

  @Override
  public int getKeyOffset() {
    return 0;
  }

  @Override
  public int getKeyLength() {
    return source.getKeyLength();
  }

  @Override
  public int getValueOffset() {
    return getKeyLength();
  }

  @Override
  public int getValueLength() {
    return row.getLength() - getKeyLength();
  }

  @Override
  public void close() {}
}
