package io.lodestar.history.maintenance;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.parquet.RowCursor;

/** Holds the rows of one bucket in memory, and then is a cursor over them. */
final class RowBuffer implements RowCursor {
  private final int bucket;
  private final ByteWriter rows = new ByteWriter();
  private final ByteReader input = new ByteReader();
  private int nextPosition;
  private long version;
  private long timestampMicros;
  private int keyOffset;
  private int keyLength;
  private int valueLength;

  RowBuffer(int bucket) {
    this.bucket = bucket;
  }

  /** Copies the current row of {@code row}, and returns the bytes that this takes. */
  int addRow(RowCursor row) {
    int start = rows.getLength();
    rows.writeLong(row.getVersion());
    rows.writeLong(row.getTimestampMicros());
    rows.writeVarInt(row.getKeyLength());
    rows.writeVarInt(row.getValueLength());
    rows.writeBytes(row.getArray(), row.getKeyOffset(), row.getKeyLength());
    rows.writeBytes(row.getArray(), row.getValueOffset(), row.getValueLength());
    return rows.getLength() - start;
  }

  @Override
  public boolean next() {
    if (nextPosition == rows.getLength()) {
      return false;
    }
    input.wrap(rows.getArray(), nextPosition, rows.getLength() - nextPosition);
    version = input.readLong();
    timestampMicros = input.readLong();
    keyLength = input.readVarInt();
    valueLength = input.readVarInt();
    keyOffset = input.skip(keyLength + valueLength);
    nextPosition = input.getPosition();
    return true;
  }

  @Override
  public int getBucket() {
    return bucket;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public long getTimestampMicros() {
    return timestampMicros;
  }

  @Override
  public byte[] getArray() {
    return rows.getArray();
  }

  @Override
  public int getKeyOffset() {
    return keyOffset;
  }

  @Override
  public int getKeyLength() {
    return keyLength;
  }

  @Override
  public int getValueOffset() {
    return keyOffset + keyLength;
  }

  @Override
  public int getValueLength() {
    return valueLength;
  }

  @Override
  public void close() {}
}
