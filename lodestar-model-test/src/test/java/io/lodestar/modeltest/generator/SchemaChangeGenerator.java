package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;

import io.lodestar.modeltest.model.Alteration;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Draws added columns and alterations. It often reuses a name that a column has given up. */
public final class SchemaChangeGenerator {
  private final List<String> formerValueNames = new ArrayList<>();

  /** No column may take these, and no key column may take a former name. */
  private final List<ModelColumn> formerKeyColumns = new ArrayList<>();

  public ModelColumn drawColumn(Random random, ModelSchema schema) {
    return SchemaGenerator.drawColumn(random, List.of(), true)
        .withName(drawValueName(random, schema));
  }

  public Alteration drawAlteration(Random random, ModelSchema schema) {
    List<ModelColumn> values = schema.getValueColumns();
    List<ModelColumn> widenable =
        values.stream().filter(SchemaChangeGenerator::isWidenable).toList();
    int choice = random.nextInt(8);
    if (choice < 4 && !widenable.isEmpty()) {
      return new Alteration.Widening(widenColumn(random, pickOne(random, widenable)));
    }
    if (choice == 7 || values.isEmpty()) {
      ModelColumn key = pickOne(random, schema.primaryKey());
      List<ModelColumn> taken = listTakenColumns(schema);
      formerValueNames.forEach(name -> taken.add(key.withName(name)));
      formerKeyColumns.add(key);
      return new Alteration.Renaming(
          Map.of(key.name(), NameGenerator.drawColumnName(random, taken)));
    }
    String name = pickOne(random, values).name();
    String otherName = pickOne(random, values).name();
    formerValueNames.add(name);
    if (choice % 2 == 0) {
      return new Alteration.Drop(name);
    }
    return new Alteration.Renaming(
        !name.equals(otherName) && random.nextBoolean()
            ? Map.of(name, otherName, otherName, name)
            : Map.of(name, drawValueName(random, schema)));
  }

  private String drawValueName(Random random, ModelSchema schema) {
    List<ModelColumn> taken = listTakenColumns(schema);
    List<String> freeNames =
        formerValueNames.stream()
            .filter(
                name -> taken.stream().noneMatch(column -> column.name().equalsIgnoreCase(name)))
            .toList();
    return !freeNames.isEmpty() && random.nextBoolean()
        ? pickOne(random, freeNames)
        : NameGenerator.drawColumnName(random, taken);
  }

  private List<ModelColumn> listTakenColumns(ModelSchema schema) {
    List<ModelColumn> taken = new ArrayList<>(schema.columns());
    taken.addAll(formerKeyColumns);
    return taken;
  }

  private static boolean isWidenable(ModelColumn column) {
    return column.kind() == ValueKind.INT
        || column.kind() == ValueKind.FLOAT
        || (column.kind() == ValueKind.DECIMAL && column.precision() < 38);
  }

  private static ModelColumn widenColumn(Random random, ModelColumn column) {
    ValueKind kind =
        switch (column.kind()) {
          case INT -> ValueKind.BIGINT;
          case FLOAT -> ValueKind.DOUBLE;
          default -> ValueKind.DECIMAL;
        };
    int precision = kind == ValueKind.DECIMAL ? random.nextInt(column.precision() + 1, 39) : 0;
    return new ModelColumn(column.name(), kind, precision, column.scale(), column.nullable());
  }
}
