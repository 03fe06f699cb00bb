package io.lodestar.parquet;

import io.lodestar.core.schema.DataType;
import java.util.List;

/**
 * A column of a file, or a part of a nested one. {@code id} is its Parquet and Iceberg field id.
 *
 * @param children one for each of {@link DataType#children}
 */
public record FileField(
    int id, String name, DataType type, boolean required, List<FileField> children) {
  /** Creates a field of a scalar type. */
  public FileField(int id, String name, DataType type, boolean required) {
    this(id, name, type, required, List.of());
  }
}
