package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static io.lodestar.modeltest.generator.RandomChoices.pickSome;

import io.lodestar.modeltest.model.Alteration;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.Operation;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.TableModel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws writes to a fixed pool of keys, many of which share a prefix. */
public final class OperationGenerator {
  private final TableShape shape;
  private final List<Map<String, Object>> keys = new ArrayList<>();
  private Map<Map<String, Object>, List<Map<String, Object>>> keysByBucketKey;

  public OperationGenerator(Random random, ModelSchema schema, TableShape shape) {
    this.shape = shape;
    int keyCount = shape == TableShape.MANY_ROWS ? 6000 : random.nextInt(5, 80);
    List<ModelColumn> primaryKey = schema.primaryKey();
    // Large rows share their first key column, so that one bucket key can fill several pages.
    int minSharedLength = shape == TableShape.LARGE_VALUES && primaryKey.size() > 1 ? 1 : 0;
    while (keys.size() < keyCount) {
      int sharedLength = keys.isEmpty() ? 0 : random.nextInt(minSharedLength, primaryKey.size());
      Map<String, Object> sibling = keys.isEmpty() ? Map.of() : pickOne(random, keys);
      keys.add(
          ModelRows.buildRow(
              primaryKey,
              column ->
                  primaryKey.indexOf(column) < sharedLength
                      ? sibling.get(column.name())
                      : ValueGenerator.drawValue(random, column)));
    }
    keysByBucketKey = keys.stream().collect(Collectors.groupingBy(schema::extractBucketKey));
  }

  /** Returns keys that may be present, deleted or never written, possibly with repetitions. */
  public List<Map<String, Object>> drawKeys(Random random, int keyCount) {
    return Stream.generate(() -> pickOne(random, keys)).limit(keyCount).toList();
  }

  /** Returns one operation or a batch. Some are invalid, and some have conditions that fail. */
  public List<Operation> drawWrite(Random random, TableModel model) {
    Map<String, Object> key = pickOne(random, keys);
    if (drawChance(random, 0.85)) {
      return List.of(drawOperation(random, model, key, 0.3));
    }
    List<Map<String, Object>> candidates =
        drawChance(random, 0.1)
            ? keys
            : keysByBucketKey.get(model.getSchema().extractBucketKey(key));
    return Stream.generate(() -> drawOperation(random, model, pickOne(random, candidates), 0.15))
        .limit(random.nextInt(2, 6))
        .toList();
  }

  /** Returns an unconditional operation that sets {@code valueColumns} to valid values. */
  public Operation drawImportedRow(
      Random random, Operation.Type type, List<ModelColumn> valueColumns) {
    return new Operation(
        type, pickOne(random, keys), drawValues(random, valueColumns), Operation.Conditions.NONE);
  }

  private Operation drawOperation(
      Random random, TableModel model, Map<String, Object> key, double conditionProbability) {
    Operation.Conditions conditions =
        drawChance(random, conditionProbability)
            ? drawConditions(random, model, key)
            : Operation.Conditions.NONE;
    if (drawChance(random, 0.15)) {
      return new Operation(Operation.Type.DELETE, key, Map.of(), conditions);
    }
    List<ModelColumn> valueColumns = model.getSchema().getValueColumns();
    List<ModelColumn> assigned = new ArrayList<>(pickSome(random, valueColumns));
    Map<String, Object> increments = new LinkedHashMap<>();
    Map<String, Object> maxima = new LinkedHashMap<>();
    Map<String, Object> minima = new LinkedHashMap<>();
    Operation.Type type = random.nextBoolean() ? Operation.Type.UPSERT : Operation.Type.UPDATE;
    for (ModelColumn column : valueColumns) {
      if (type == Operation.Type.UPSERT
          && !assigned.contains(column)
          && (!column.nullable() || random.nextBoolean())) {
        assigned.add(column);
      } else if (type == Operation.Type.UPDATE
          && column.kind().isNumeric()
          && random.nextBoolean()
          && assigned.remove(column)) {
        increments.put(
            column.name(),
            drawChance(random, 0.7)
                ? ValueGenerator.drawSmallValue(random, column)
                : ValueGenerator.drawValue(random, column));
      } else if (type == Operation.Type.UPDATE
          && !column.kind().isNested()
          && drawChance(random, 0.2)
          && assigned.remove(column)) {
        (random.nextBoolean() ? maxima : minima)
            .put(column.name(), ValueGenerator.drawValue(random, column));
      }
    }
    Map<String, Object> values = drawValues(random, assigned);
    if (!assigned.isEmpty() && drawChance(random, 0.1)) {
      // The column may be NOT NULL.
      values.put(pickOne(random, assigned).name(), null);
    }
    return new Operation(type, key, values, increments, maxima, minima, conditions);
  }

  private Map<String, Object> drawValues(Random random, List<ModelColumn> columns) {
    return ModelRows.buildRow(
        columns,
        column -> {
          // Derived from the name, so that some columns are dense and others almost always null.
          double nullProbability =
              List.of(0.0, 0.1, 0.3, 0.95).get(Math.floorMod(column.name().hashCode(), 4));
          if (column.nullable() && drawChance(random, nullProbability)) {
            return null;
          }
          return shape == TableShape.LARGE_VALUES
              ? ValueGenerator.drawLargeValue(random, column)
              : ValueGenerator.drawValue(random, column);
        });
  }

  private static Operation.Conditions drawConditions(
      Random random, TableModel model, Map<String, Object> key) {
    ModelChange current = model.findCurrent(key);
    // The end offset is the version that the first operation of a batch gives its row.
    long version =
        current != null && drawChance(random, 0.7)
            ? current.offset()
            : pickOne(
                random,
                List.of(0L, model.getEndOffsets().get(model.getSchema().computeBucket(key))));
    var row =
        new Relation(
            model.getSchema().columns(), current == null ? List.of() : List.of(current.after()));
    return new Operation.Conditions(
        drawChance(random, 0.3) ? random.nextBoolean() : null,
        drawChance(random, 0.3) ? version : null,
        drawChance(random, 0.6)
            ? QueryGenerator.perturbOperands(random, QueryGenerator.drawFilter(random, row))
            : List.of());
  }

  /** Follows an alteration that has led to {@code schema}. */
  public void alterKeys(Alteration alteration, ModelSchema schema) {
    keys.replaceAll(alteration::alterRow);
    keysByBucketKey = keys.stream().collect(Collectors.groupingBy(schema::extractBucketKey));
  }
}
