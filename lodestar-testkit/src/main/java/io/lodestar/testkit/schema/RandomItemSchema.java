package io.lodestar.testkit.schema;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Varies a schema without changing what its model has to know. */
public final class RandomItemSchema {
  private static final List<DataType> NUMERIC_TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INT,
          DataType.DOUBLE,
          DataType.ofDecimal(18, 2),
          DataType.ofDecimal(38, 10));

  private RandomItemSchema() {}

  /**
   * Draws other numeric types for the BIGINT columns, adds {@link DerivedColumns} to the bucket
   * key, the primary key and the values, and shuffles all three.
   *
   * @param assignedColumns the value columns that writes set, and never increment
   */
  public static Schema drawVariant(
      Schema plain, List<String> assignedColumns, RandomGenerator random) {
    List<Column> columns = new ArrayList<>();
    for (Column column : plain.getColumns()) {
      DataType type =
          column.type().equals(DataType.BIGINT) ? pick(NUMERIC_TYPES, random) : column.type();
      columns.add(new Column(column.name(), type, column.nullable()));
    }
    List<String> bucketKey = extendKey(plain.getBucketKey(), columns, random);
    List<String> primaryKey = new ArrayList<>(bucketKey);
    primaryKey.addAll(
        extendKey(
            plain
                .getPrimaryKey()
                .subList(plain.getBucketKeyColumnCount(), plain.getKeyColumnCount()),
            columns,
            random));
    int valueCount = random.nextInt(12) == 0 ? random.nextInt(62, 80) : random.nextInt(9);
    random
        .ints(0, 1000)
        .distinct()
        .limit(valueCount)
        .forEach(
            number ->
                columns.add(DerivedColumns.createColumn(pick(assignedColumns, random), number)));
    Collections.shuffle(columns, random);
    return new Schema(columns, primaryKey, bucketKey);
  }

  /** Returns {@code names} shuffled, perhaps with a column that it also adds to {@code columns}. */
  private static List<String> extendKey(
      List<String> names, List<Column> columns, RandomGenerator random) {
    List<String> extended = new ArrayList<>(names);
    if (!names.isEmpty() && random.nextBoolean()) {
      columns.add(DerivedColumns.createColumn(pick(names, random), 2 * random.nextInt(500)));
      extended.add(columns.getLast().name());
    }
    Collections.shuffle(extended, random);
    return extended;
  }

  private static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
