package io.lodestar.flink.sink;

import io.lodestar.core.row.RowBuilder;
import io.lodestar.flink.RowDataCodec;
import io.lodestar.flink.TableBinding;
import java.nio.charset.StandardCharsets;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/**
 * Returns a row's key as the table encodes it, one character per byte. Flink's own equality would
 * separate values that are one key, such as 0.0 and -0.0, or a UUID in two letter cases.
 */
final class PrimaryKeySelector implements KeySelector<RowData, String> {
  private static final long serialVersionUID = 1L;

  private final TableBinding binding;
  private final int[] keyFields;
  private transient @Nullable RowBuilder builder;
  private transient @Nullable RowDataCodec codec;

  PrimaryKeySelector(TableBinding binding) {
    this.binding = binding;
    keyFields =
        binding.table().primaryKey().stream().mapToInt(binding.rowType()::getFieldIndex).toArray();
  }

  int[] getKeyFields() {
    return keyFields;
  }

  @Override
  public String getKey(RowData row) {
    if (builder == null || codec == null) {
      builder = new RowBuilder(binding.table().toSchema());
      codec = new RowDataCodec(builder.getSchema(), binding.rowType());
    }
    codec.encodeFields(row, keyFields, builder.clear());
    return new String(builder.toKey(), StandardCharsets.ISO_8859_1);
  }
}
