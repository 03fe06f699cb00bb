package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;

import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.ValueKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws schemas and added columns. */
public final class SchemaGenerator {
  /** The precisions at which an encoding changes. */
  private static final List<Integer> BOUNDARY_PRECISIONS = List.of(1, 4, 5, 9, 10, 18, 19, 38);

  private SchemaGenerator() {}

  public static ModelSchema drawSchema(Random random, TableShape shape) {
    int keyLength = random.nextInt(1, 5);
    List<ModelColumn> columns = new ArrayList<>();
    while (columns.size() < keyLength) {
      ModelColumn column = drawColumn(random, columns, false);
      if (column.kind() != ValueKind.JSON) {
        columns.add(column);
      }
    }
    List<ModelColumn> primaryKey = List.copyOf(columns);
    int valueCount =
        shape == TableShape.MANY_COLUMNS
            ? pickOne(random, List.of(63, 64, 65, 70, 127, 130))
            : random.nextInt(11);
    double notNullProbability = random.nextBoolean() ? 0 : 1.5 / (valueCount + 1);
    for (int index = 0; index < valueCount; index++) {
      columns.add(drawColumn(random, columns, !drawChance(random, notNullProbability)));
    }
    if (shape == TableShape.LARGE_VALUES) {
      columns.add(
          ModelColumn.of(
              NameGenerator.drawColumnName(random, columns),
              random.nextBoolean() ? ValueKind.STRING : ValueKind.BYTES));
    }
    Collections.shuffle(columns, random);
    int bucketCount =
        switch (shape) {
          case MANY_BUCKETS -> random.nextInt(33, 41);
          case MANY_ROWS, LARGE_VALUES -> random.nextInt(1, 3);
          case SMALL, MANY_COLUMNS -> random.nextInt(1, 6);
        };
    return new ModelSchema(
        List.copyOf(columns), primaryKey, random.nextInt(1, keyLength + 1), bucketCount);
  }

  public static ModelColumn drawColumn(
      Random random, List<ModelColumn> existingColumns, boolean nullable) {
    String name = NameGenerator.drawColumnName(random, existingColumns);
    ValueKind kind = pickOne(random, List.of(ValueKind.values()));
    if (kind != ValueKind.DECIMAL) {
      return new ModelColumn(name, kind, 0, 0, nullable);
    }
    int precision =
        random.nextBoolean() ? pickOne(random, BOUNDARY_PRECISIONS) : random.nextInt(1, 39);
    int scale =
        pickOne(
            random, List.of(0, precision, Math.min(3, precision), random.nextInt(precision + 1)));
    return new ModelColumn(name, kind, precision, scale, nullable);
  }
}
