package io.lodestar.flink.random;

import io.lodestar.client.Row;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;

/** Draws schemas and rows. Each type has few values, so that keys, groups and joins collide. */
final class RandomData {
  private final SplittableRandom random;

  RandomData(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Both bounds are inclusive. */
  int drawCount(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns up to {@code count} of the elements, in random order. */
  <T> List<T> drawElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(random.nextLong()));
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }

  /** The key has any position and order. {@code requiredTypes} may become key or value columns. */
  Schema drawSchema(String columnPrefix, List<DataType> requiredTypes) {
    List<DataType> types = new ArrayList<>(requiredTypes);
    for (int count = drawCount(3, 6); count > 0; count--) {
      types.add(drawType());
    }
    List<Column> columns = new ArrayList<>();
    for (DataType type : drawElements(types, types.size())) {
      columns.add(new Column(columnPrefix + columns.size(), type, drawChance(0.7)));
    }
    List<String> key =
        drawElements(columns, drawCount(1, Math.min(4, columns.size() - 1))).stream()
            .map(Column::name)
            .toList();
    return new Schema(columns, key, key.subList(0, drawCount(1, key.size())));
  }

  Column drawAddedColumn(Schema schema) {
    return new Column("added" + schema.getColumnCount(), drawType(), true);
  }

  Row drawRow(Schema schema) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (Column column : schema.getColumns()) {
      boolean isNull = column.nullable() && drawChance(0.15);
      values.put(column.name(), isNull ? null : Values.parse(column, drawText(column.type())));
    }
    return Row.copyOf(values);
  }

  /** Floating-point values are multiples of 0.25, so that their sums are exact in any order. */
  String drawText(DataType type) {
    return drawElement(
        switch (type.kind()) {
          case BOOLEAN -> List.of("true", "false");
          case INT -> List.of("-7", "0", "1", "70000");
          case BIGINT -> List.of("-5000000000", "0", "1", "12");
          case FLOAT, DOUBLE -> List.of("-2.25", "0.5", "1", "1024.75");
          case DECIMAL -> List.of("-0.01", "0", "2.5", "9".repeat(type.precision() - type.scale()));
          case STRING -> List.of("", "milk", "näh 牛", "x".repeat(200));
          case BYTES -> List.of("", "AA==", "/wA=", "AAECAwQFBgcICQ==");
          case DATE -> List.of("1969-12-31", "1970-01-01", "2026-11-01", "9999-12-31");
          case TIMESTAMP ->
              List.of(
                  "1969-12-31T23:59:59.999999Z",
                  "2026-11-01T09:00:00Z",
                  "2026-11-01T09:00:00.000001Z",
                  "2026-11-01T09:00:00.001Z");
          case JSON -> List.of("null", "{}");
          case ARRAY, MAP, ROW ->
              throw new IllegalArgumentException(type + " is not a scalar type");
          case UUID ->
              List.of(
                  "00000000-0000-0000-0000-000000000000",
                  "123e4567-e89b-12d3-a456-426614174000",
                  "ffffffff-ffff-ffff-ffff-ffffffffffff");
        });
  }

  /** JSON and the nested types after it are omitted, because they cannot be keys. */
  private DataType drawType() {
    DataType.Kind kind =
        drawElement(
            Arrays.stream(DataType.Kind.values())
                .filter(other -> other.compareTo(DataType.Kind.JSON) < 0)
                .toList());
    return kind == DataType.Kind.DECIMAL
        ? DataType.ofDecimal(drawElement(List.of(9, 18, 19, 30)), drawCount(2, 4))
        : DataType.parse(kind.name());
  }
}
