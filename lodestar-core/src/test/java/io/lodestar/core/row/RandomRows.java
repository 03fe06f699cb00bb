package io.lodestar.core.row;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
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
    };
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
