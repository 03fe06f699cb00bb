package io.lodestar.parquet.column;

import io.lodestar.core.schema.DataType;
import java.util.List;

/**
 * A column of scalars, which has one chunk in each row group: a flat field, or a part of a nested
 * one.
 *
 * @param path the names from the file's root, which are several exactly in a nested field
 * @param maxRepetitionLevel the number of arrays and maps around it
 * @param maxDefinitionLevel the definition level of a value that is not null
 */
public record LeafColumn(
    int fieldId, List<String> path, DataType type, int maxRepetitionLevel, int maxDefinitionLevel) {
  public static LeafColumn ofFlatField(int fieldId, String name, DataType type, boolean required) {
    return new LeafColumn(fieldId, List.of(name), type, 0, required ? 0 : 1);
  }

  public boolean isNested() {
    return path.size() > 1;
  }

  public String getName() {
    return String.join(".", path);
  }
}
