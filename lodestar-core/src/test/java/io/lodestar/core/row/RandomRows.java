package io.lodestar.core.row;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws schemas and values for property tests, with the extremes of each type made likely. */
public final class RandomRows {
  private static final List<DataType> TYPES =
      Arrays.stream(
              "BOOLEAN;INT;BIGINT;FLOAT;DOUBLE;DECIMAL(9,2);DECIMAL(18,0);DECIMAL(38,10);STRING;BYTES;DATE;TIMESTAMP;UUID"
                  .split(";", -1))
          .map(DataType::parse)
          .toList();

  private static final List<DataType> KEY_TYPES =
      TYPES.stream()
          .filter(type -> !List.of(DataType.FLOAT, DataType.DOUBLE, DataType.BYTES).contains(type))
          .toList();

  private RandomRows() {}

  public static Schema drawSchema(RandomGenerator random) {
    List<Column> columns = new ArrayList<>();
    for (int remaining = random.nextInt(1, random.nextInt(10) == 0 ? 200 : 20);
        remaining > 0;
        remaining--) {
      columns.add(
          new Column(
              "c" + columns.size(),
              TYPES.get(random.nextInt(TYPES.size())),
              random.nextInt(4) > 0));
    }
    List<String> primaryKey =
        random.ints(3, 0, columns.size()).distinct().mapToObj(column -> "c" + column).toList();
    return new Schema(
        columns, primaryKey, primaryKey.subList(0, random.nextInt(primaryKey.size()) + 1));
  }

  public static Object[] drawRow(Schema schema, RandomGenerator random) {
    return schema.getColumns().stream().map(column -> drawValue(column, random)).toArray();
  }

  public static Object drawValue(Column column, RandomGenerator random) {
    if (column.nullable() && random.nextInt(4) == 0) {
      return null;
    }
    DataType type = column.type();
    long number = random.nextLong() >> random.nextInt(64);
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> (int) number;
      case BIGINT -> number;
      case FLOAT -> Float.intBitsToFloat(random.nextInt()) + 0f;
      case DOUBLE -> Double.longBitsToDouble(random.nextLong()) + 0d;
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(number).pow(3).remainder(BigInteger.TEN.pow(type.precision())),
              type.scale());
      case STRING -> "aé€\uD83E\uDD5B'".repeat(random.nextInt(random.nextInt(1, 30)));
      case BYTES -> {
        byte[] bytes = new byte[random.nextInt(random.nextInt(1, 300))];
        random.nextBytes(bytes);
        yield bytes;
      }
      case DATE -> LocalDate.ofEpochDay(number >> 32);
      case TIMESTAMP -> Timestamps.toInstant(number >> 1);
      case JSON -> "[" + random.nextInt() + "]";
      case UUID -> new UUID(random.nextLong(), random.nextLong());
      case ARRAY -> {
        List<Object> elements = new ArrayList<>();
        for (int remaining = drawCount(type, random); remaining > 0; remaining--) {
          elements.add(drawValue(type.children().get(0), random));
        }
        yield elements;
      }
      case MAP -> {
        Map<Object, Object> entries = new LinkedHashMap<>();
        for (int remaining = drawCount(type, random); remaining > 0; remaining--) {
          entries.put(
              drawValue(type.children().get(0), random), drawValue(type.children().get(1), random));
        }
        yield entries;
      }
      case ROW -> {
        Map<String, Object> fields = new LinkedHashMap<>();
        type.children().forEach(field -> fields.put(field.name(), drawValue(field, random)));
        yield fields;
      }
    };
  }

  /** Draws a nested type of at most {@code maxDepth}, or a scalar one if that is 0. */
  public static DataType drawNestedType(RandomGenerator random, int maxDepth) {
    if (maxDepth == 0) {
      return TYPES.get(random.nextInt(TYPES.size()));
    }
    Supplier<DataType> children = () -> drawNestedType(random, random.nextInt(maxDepth));
    return switch (random.nextInt(3)) {
      case 0 -> DataType.ofArray(children.get());
      case 1 -> DataType.ofMap(KEY_TYPES.get(random.nextInt(KEY_TYPES.size())), children.get());
      default ->
          DataType.ofRow(
              IntStream.range(0, random.nextInt(1, random.nextInt(4) == 0 ? 11 : 4))
                  .mapToObj(index -> new Column("f" + index, children.get(), true))
                  .toList());
    };
  }

  private static int drawCount(DataType type, RandomGenerator random) {
    boolean isInnermost = type.countDescendants() == type.children().size();
    return random.nextInt(isInnermost && random.nextInt(50) == 0 ? 200 : 4);
  }

  public static RowBuilder buildRow(Schema schema, Object[] values) {
    RowBuilder builder = new RowBuilder(schema);
    for (int column = 0; column < values.length; column++) {
      builder.set(column, values[column]);
    }
    return builder;
  }

  public static Object[] decodeRow(RowReader row) {
    return IntStream.range(0, row.getSchema().getColumnCount()).mapToObj(row::getObject).toArray();
  }
}
