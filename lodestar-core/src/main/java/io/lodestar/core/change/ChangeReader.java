package io.lodestar.core.change;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;

/**
 * A reusable cursor over the changes of a {@link ChangeBatch}. Each change decodes on its own:
 *
 * <pre>
 * byte     type
 * varlong  previousOffset        updates and deletes only
 * varint   keyLength, key
 * varint   valueLength, value    the after-image; for a delete, the deleted row
 * varint   undoLength, undo      updates only
 *
 * undo     a bitmap of the changed slots, a bitmap of those that were null, the other old cells;
 *          both bitmaps have one bit for each slot of the value
 * </pre>
 */
public final class ChangeReader {
  /** The previous offset of an insert. */
  public static final long NO_OFFSET = -1;

  private final ByteReader input = new ByteReader();
  private Projection projection = Projection.ALL;
  private long nextOffset;
  private long endOffset;
  private ChangeType type = ChangeType.INSERT;
  private int typeCode;
  private long previousOffset;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private int undoOffset;
  private int undoLength;

  /** Positions the cursor before the first change. */
  @CanIgnoreReturnValue
  public ChangeReader wrap(ChangeBatch batch) {
    input.wrap(batch.array(), batch.arrayOffset(), batch.byteCount());
    projection = batch.projection();
    nextOffset = batch.baseOffset();
    endOffset = batch.getEndOffset();
    return this;
  }

  /** Drops the reference to the batch's array. */
  public void releaseInput() {
    input.clear();
  }

  /** Advances to the next change, or returns false after the last. */
  public boolean next() {
    if (nextOffset == endOffset) {
      return false;
    }
    nextOffset++;
    typeCode = input.readByte();
    type = ChangeType.fromCode(typeCode);
    previousOffset = type == ChangeType.INSERT ? NO_OFFSET : input.readVarLong();
    keyLength = input.readVarInt();
    keyOffset = input.skip(keyLength);
    valueLength = input.readVarInt();
    valueOffset = input.skip(valueLength);
    undoLength = type == ChangeType.UPDATE ? input.readVarInt() : 0;
    undoOffset = input.skip(undoLength);
    return true;
  }

  /**
   * Advances until {@link #next} would read {@code offset}, and returns that change's array offset.
   */
  @CanIgnoreReturnValue
  public int skipTo(long offset) {
    while (nextOffset < offset) {
      checkState(next(), "offset=%s exceeds endOffset=%s", offset, endOffset);
    }
    return input.getPosition();
  }

  /** Returns the change's offset in its bucket. */
  public long getOffset() {
    return nextOffset - 1;
  }

  public ChangeType getType() {
    return type;
  }

  /** Returns the stored code, which also tells an expiry from another delete. */
  public int getTypeCode() {
    return typeCode;
  }

  public boolean isExpired() {
    return typeCode == ChangeType.EXPIRY_CODE;
  }

  /** Returns the version that this change replaces, or {@link #NO_OFFSET}. */
  public long getPreviousOffset() {
    return previousOffset;
  }

  public Projection getProjection() {
    return projection;
  }

  /** Returns the array into which the key, value and undo offsets point. */
  public byte[] getArray() {
    return input.getArray();
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  public int getUndoOffset() {
    return undoOffset;
  }

  public int getUndoLength() {
    return undoLength;
  }

  /** Returns the number of value columns that the table had when the value was written. */
  public int getSlotCount() {
    return Bytes.getVarInt(getArray(), valueOffset);
  }

  /** Returns whether this is an update that changed the column in value slot {@code slot}. */
  public boolean isSlotChanged(int slot) {
    return type == ChangeType.UPDATE
        && slot < getSlotCount()
        && Bytes.getBit(getArray(), undoOffset, slot);
  }

  /** Points {@code row} at the after-image or, for a delete, at the deleted row. */
  public void readRow(RowReader row) {
    row.wrapProjectedKey(getArray(), keyOffset, projection);
    row.wrapValue(getArray(), valueOffset);
  }

  /** Points {@code row} at the before-image of an update or a delete. */
  public void readBefore(RowReader row) {
    checkState(type != ChangeType.INSERT, "an insert has no before-image");
    readRow(row);
    if (type == ChangeType.UPDATE) {
      row.applyUndo(undoOffset, getSlotCount());
    }
  }
}
