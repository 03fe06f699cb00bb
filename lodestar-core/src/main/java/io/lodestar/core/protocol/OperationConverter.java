package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.RowConverter;
import io.lodestar.core.row.RowValidator;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/** Gives an untrusted write that was encoded before a widening the current types. */
final class OperationConverter {
  private static final int MAX_IDLE_BUFFER_BYTES = 16 << 10;

  private final Schema schema;
  private final RowConverter rows;
  private final RowValidator validator = new RowValidator();
  private final ByteWriter output = new ByteWriter();
  private boolean isConverted;

  OperationConverter(Schema schema) {
    this.schema = schema;
    rows = new RowConverter(schema);
  }

  /**
   * Returns the converted copy of the {@code count} operations in {@code input}, which it consumes,
   * or null if they have the current types.
   */
  byte @Nullable [] convertOperations(ByteReader input, int count) {
    isConverted = false;
    try {
      for (int index = 0; index < count; index++) {
        convertOperation(input);
      }
      copyBytes(input, input.getRemaining());
      return isConverted ? output.toByteArray() : null;
    } finally {
      output.clearAndTrim(MAX_IDLE_BUFFER_BYTES);
      validator.releaseInput();
    }
  }

  private void convertOperation(ByteReader input) {
    int kind = copyByte(input);
    copyBytes(input, copyVarInt(input));
    for (int remaining = copyVarInt(input); remaining > 0; remaining--) {
      int conditionKind = copyByte(input);
      if (conditionKind == OperationWriter.IF_VERSION) {
        output.writeVarLong(input.readVarLong());
      } else if (conditionKind == OperationWriter.IF_COLUMN) {
        int reference = convertReference(input);
        if (Comparison.Operator.fromCode(copyByte(input)).hasOperand()) {
          convertCell(reference, input);
        }
      }
    }
    if (kind == OperationWriter.UPSERT) {
      convertValue(input);
    } else if (kind == OperationWriter.UPDATE) {
      for (int remaining = copyVarInt(input); remaining > 0; remaining--) {
        int reference = convertReference(input);
        if (copyByte(input) != OperationWriter.SET_NULL) {
          convertCell(reference, input);
        }
      }
    }
  }

  private void convertValue(ByteReader input) {
    int length = input.readVarInt();
    int offset = input.skip(length);
    byte[] array = input.getArray();
    if (new ByteReader(array, offset, length).readVarInt() >= schema.getMinCurrentSlotCount()) {
      output.writeSizedBytes(array, offset, length);
      return;
    }
    isConverted = true;
    validator.validateValue(schema, array, offset, length);
    int lengthOffset = output.reserve(1);
    rows.convertValue(array, offset, schema.getValueColumnCount(), output);
    output.finishSizedSection(lengthOffset);
  }

  /** Writes the column's current reference, and returns the one that it read. */
  private int convertReference(ByteReader input) {
    int reference = OperationReader.readReference(schema, input);
    int currentReference = schema.getReference(schema.resolveReference(reference));
    isConverted |= reference != currentReference;
    output.writeVarInt(currentReference);
    return reference;
  }

  private void convertCell(int reference, ByteReader input) {
    Column column = schema.getColumn(schema.resolveReference(reference));
    DataType type = schema.getReferenceType(reference);
    int offset = input.getPosition();
    Cells.validate(column.withType(type), input);
    Cells.convert(type, input.getArray(), offset, column.type(), output);
  }

  private int copyByte(ByteReader input) {
    int value = input.readByte();
    output.writeByte(value);
    return value;
  }

  private int copyVarInt(ByteReader input) {
    int value = input.readVarInt();
    output.writeVarInt(value);
    return value;
  }

  private void copyBytes(ByteReader input, int length) {
    output.writeBytes(input.getArray(), input.skip(length), length);
  }
}
