package io.lodestar.core.row;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures what one nested value expands to in Parquet and in JSON. Its cell takes one bit for a
 * null.
 */
final class NestedSize {
  private long scalarCount;
  private long nameBytes;

  /** Adds a scalar, a null, or an empty array or map. */
  void addLeaves(DataType type) {
    scalarCount += type.isNested() ? type.countLeaves() : 1;
  }

  /** Adds the names of a row that is not null. */
  void addNames(DataType rowType) {
    List<Column> fields = rowType.children();
    for (int index = 0; index < fields.size(); index++) {
      nameBytes += fields.get(index).name().length();
    }
  }

  /** Returns the limit that the value exceeds, or null. */
  @Nullable String findExceededLimit() {
    return scalarCount > Limits.MAX_NESTED_SCALAR_COUNT
        ? Limits.MAX_NESTED_SCALAR_COUNT + " scalars and nulls"
        : nameBytes > Limits.MAX_NESTED_NAME_BYTES
            ? Limits.MAX_NESTED_NAME_BYTES + " bytes of field names"
            : null;
  }
}
