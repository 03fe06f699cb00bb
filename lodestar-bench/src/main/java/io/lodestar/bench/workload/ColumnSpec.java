package io.lodestar.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.bench.store.ValueType;
import java.util.UUID;

/**
 * A column and the values to generate for it.
 *
 * @param min the least number, or the least length of a string or of bytes
 * @param max the greatest number or length. A key column other than the last takes {@code max - min
 *     + 1} distinct numbers; a string key has {@code max} characters.
 */
public record ColumnSpec(String name, ValueType type, Role role, long min, long max) {
  private static final int MAX_LENGTH = 16 << 20;

  /** What the generator uses a column for. */
  public enum Role {
    KEY,
    /** Identifies the write that last changed the row, and holds its scheduled send time. */
    WRITE_ID,
    VALUE
  }

  public ColumnSpec {
    checkArgument(
        min <= max && max - min + 1 > 0, "column %s has an invalid range %s..%s", name, min, max);
    checkArgument(
        !type.isBinary() || (min >= 0 && max <= MAX_LENGTH),
        "the length of column %s must be between 0 and %s",
        name,
        MAX_LENGTH);
    checkArgument(
        (type != ValueType.INT && type != ValueType.DATE) || (min == (int) min && max == (int) max),
        "the range of column %s exceeds its type %s",
        name,
        type);
    checkArgument(
        role != Role.WRITE_ID || type == ValueType.BIGINT,
        "the write_id column %s must be a BIGINT",
        name);
  }

  public double getAverageByteCount() {
    return switch (type) {
      case BOOLEAN -> 1;
      case INT, DATE -> 4;
      case BIGINT, DOUBLE, TIMESTAMP -> 8;
      case UUID -> 16;
      case STRING, BYTES -> role == Role.KEY ? max : (min + max) / 2.0;
    };
  }
}
