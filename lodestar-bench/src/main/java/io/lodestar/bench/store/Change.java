package io.lodestar.bench.store;

/** A reusable change of one row. An adapter fills in the columns that the reader asked for. */
public final class Change {
  /** The effect of a change. */
  public enum Type {
    INSERT,
    UPDATE,
    DELETE
  }

  private final Row row;
  private final Row oldValues;
  private final int[] changedColumns;
  private int changedColumnCount;
  private Type type = Type.INSERT;
  private int bucket;
  private long offset;

  public Change(int columnCount) {
    row = new Row(columnCount);
    oldValues = new Row(columnCount);
    changedColumns = new int[columnCount];
  }

  /** Starts the next change, which has no changed columns yet. */
  public void reset(Type type, int bucket, long offset) {
    this.type = type;
    this.bucket = bucket;
    this.offset = offset;
    changedColumnCount = 0;
  }

  /** Declares that {@link #getOldValues} holds the column's value before this update. */
  public void addChangedColumn(int column) {
    changedColumns[changedColumnCount++] = column;
  }

  /** Returns the after-image, or the before-image of a delete. */
  public Row getRow() {
    return row;
  }

  public Row getOldValues() {
    return oldValues;
  }

  public int getChangedColumnCount() {
    return changedColumnCount;
  }

  public int getChangedColumn(int index) {
    return changedColumns[index];
  }

  /** Returns the row that holds the column's before-image, for an update or a delete. */
  public Row getBeforeImageSource(int column) {
    for (int i = 0; i < changedColumnCount; i++) {
      if (changedColumns[i] == column) {
        return oldValues;
      }
    }
    return row;
  }

  public Type getType() {
    return type;
  }

  public int getBucket() {
    return bucket;
  }

  public long getOffset() {
    return offset;
  }
}
