package io.lodestar.core.change;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.RowConverter;
import io.lodestar.core.schema.Schema;

/** Converts batches of changes between the versions of a schema. It is not thread-safe. */
public final class ChangeConverter {
  private final RowConverter rows;
  private final boolean hasWidenings;
  private final int newSlotCount;

  /** Converts older changes to {@code schema}. */
  public ChangeConverter(Schema schema) {
    this(schema, schema.getVersion());
  }

  /** Converts the changes of {@code schema} and its predecessors to {@code version} of it. */
  public ChangeConverter(Schema schema, int version) {
    rows = new RowConverter(schema);
    hasWidenings = !schema.getWidenings().isEmpty();
    newSlotCount = version - schema.getKeyColumnCount();
  }

  /**
   * Returns the changes with the types of the target version. A change that was written with a
   * later version, and that the target cannot hold, stays as it is.
   */
  public ChangeBatch convertBatch(ChangeBatch batch) {
    if (!hasWidenings || !needsConversion(batch)) {
      return batch;
    }
    var output = new ByteWriter(2 * batch.byteCount());
    for (var change = new ChangeReader().wrap(batch); change.next(); ) {
      int startOffset = output.getLength();
      if (!convertChange(change, newSlotCount, output)) {
        output.truncate(startOffset);
        convertChange(change, change.getSlotCount(), output);
      }
    }
    return new ChangeBatch(
        batch.bucket(),
        batch.baseOffset(),
        batch.timestampMicros(),
        batch.changeCount(),
        output.getArray(),
        0,
        output.getLength(),
        batch.projection(),
        batch.logChecksum());
  }

  private boolean needsConversion(ChangeBatch batch) {
    for (var change = new ChangeReader().wrap(batch); change.next(); ) {
      if (rows.needsConversion(change.getSlotCount(), newSlotCount)) {
        return true;
      }
    }
    return false;
  }

  @CanIgnoreReturnValue
  private boolean convertChange(ChangeReader change, int slotCount, ByteWriter output) {
    byte[] array = change.getArray();
    ChangeWriter.writeHeader(output, change.getTypeCode(), change.getPreviousOffset());
    output.writeSizedBytes(array, change.getKeyOffset(), change.getKeyLength());
    int lengthOffset = output.reserve(1);
    boolean fits = rows.convertValue(array, change.getValueOffset(), slotCount, output);
    output.finishSizedSection(lengthOffset);
    if (change.getType() == ChangeType.UPDATE) {
      lengthOffset = output.reserve(1);
      fits &=
          rows.convertUndo(array, change.getUndoOffset(), change.getSlotCount(), slotCount, output);
      output.finishSizedSection(lengthOffset);
    }
    return fits;
  }
}
