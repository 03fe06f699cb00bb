package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;

import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.ValueKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Draws schemas and added columns. */
public final class SchemaGenerator {
  /** The precisions at which an encoding changes. */
  private static final List<Integer> BOUNDARY_PRECISIONS = List.of(1, 4, 5, 9, 10, 18, 19, 38);

  private static final int MAX_DEPTH = 3;

  private static final Set<ValueKind> MAP_KEY_KINDS =
      EnumSet.of(
          ValueKind.BOOLEAN,
          ValueKind.INT,
          ValueKind.BIGINT,
          ValueKind.DECIMAL,
          ValueKind.STRING,
          ValueKind.DATE,
          ValueKind.TIMESTAMP,
          ValueKind.UUID);

  private SchemaGenerator() {}

  public static ModelSchema drawSchema(Random random, TableShape shape) {
    int keyLength = random.nextInt(1, 5);
    List<ModelColumn> columns = new ArrayList<>();
    while (columns.size() < keyLength) {
      ModelColumn column = drawColumn(random, columns, false);
      if (column.kind() != ValueKind.JSON && !column.kind().isNested()) {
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
    return drawPart(
        random,
        NameGenerator.drawColumnName(random, existingColumns),
        nullable,
        MAX_DEPTH,
        kind -> true);
  }

  private static List<ModelColumn> drawChildren(Random random, ValueKind kind, int maxDepth) {
    List<ModelColumn> children = new ArrayList<>();
    if (kind == ValueKind.MAP) {
      children.add(drawPart(random, "key", false, 0, MAP_KEY_KINDS::contains));
    }
    for (int remaining = kind == ValueKind.ROW ? pickOne(random, List.of(1, 2, 2, 3, 9)) : 1;
        remaining > 0;
        remaining--) {
      String name =
          switch (kind) {
            case ARRAY -> "element";
            case MAP -> "value";
            default -> NameGenerator.drawColumnName(random, children);
          };
      boolean prefersNested = maxDepth > 0 && random.nextInt(5) == 0;
      children.add(
          drawPart(random, name, true, maxDepth, child -> child.isNested() || !prefersNested));
    }
    return children;
  }

  private static ModelColumn drawPart(
      Random random, String name, boolean nullable, int maxDepth, Predicate<ValueKind> isAllowed) {
    ValueKind kind =
        pickOne(
            random,
            Stream.of(ValueKind.values())
                .filter(isAllowed)
                .filter(other -> maxDepth > 0 || !other.isNested())
                .toList());
    if (kind.isNested()) {
      return new ModelColumn(name, kind, 0, 0, nullable, drawChildren(random, kind, maxDepth - 1));
    }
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
