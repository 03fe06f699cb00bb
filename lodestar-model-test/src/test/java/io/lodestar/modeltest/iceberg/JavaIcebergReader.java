package io.lodestar.modeltest.iceberg;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;

import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.FilterTerm.Operator;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.Selection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.ByteBuffers;

/** Reads the Iceberg tables with Iceberg's Java library, which prunes files by their statistics. */
public record JavaIcebergReader(CatalogClient catalog) {
  public void checkTables(RandomTable table, Random random) throws IOException {
    for (IcebergRelation relation : catalog.awaitRelations(table)) {
      Selection selection =
          QueryGenerator.drawSelection(random, relation.expected())
              .retainTerms(JavaIcebergReader::hasSqlSemantics)
              .addNullTests();
      Expression filter =
          selection.filter().stream()
              .map(JavaIcebergReader::toExpression)
              .reduce(Expressions.alwaysTrue(), Expressions::and);
      List<Map<String, Object>> rows = new ArrayList<>();
      Table icebergTable = catalog.loadTable(relation.name());
      // The library adds a filter's columns to select() itself, but only if they are scalar.
      List<String> names = new ArrayList<>(ModelColumn.getNames(selection.columns()));
      selection.filter().forEach(term -> names.add(term.column().name()));
      try (var records =
          IcebergGenerics.read(icebergTable)
              .project(icebergTable.schema().select(names))
              .where(filter)
              .build()) {
        records.forEach(
            row ->
                rows.add(
                    relation
                        .expected()
                        .trimBitmap(
                            ModelRows.buildRow(
                                selection.columns(),
                                column -> toModelValue(row.getField(column.name()))))));
      }
      assertSameElements(
          relation.name() + " with " + selection, relation.expected().selectRows(selection), rows);
    }
  }

  /** The library has no NaN literal, orders -0.0 below 0.0, and orders UUIDs as signed. */
  private static boolean hasSqlSemantics(FilterTerm term) {
    return switch (term.operand()) {
      case Float value -> !value.isNaN() && value != 0;
      case Double value -> !value.isNaN() && value != 0;
      case UUID _ -> term.operator() == Operator.EQUAL || term.operator() == Operator.NOT_EQUAL;
      case null, default -> true;
    };
  }

  private static Expression toExpression(FilterTerm term) {
    String name = term.column().name();
    Object operand =
        switch (term.operand()) {
          case ByteString bytes -> ByteBuffer.wrap(bytes.toArray());
          case LocalDate date -> (int) date.toEpochDay();
          case Instant time -> ModelValues.toEpochMicros(time);
          case null, default -> term.operand();
        };

    return switch (term.operator()) {
      case IS_NULL -> Expressions.isNull(name);
      case IS_NOT_NULL -> Expressions.notNull(name);
      case EQUAL -> Expressions.equal(name, operand);
      case GREATER -> Expressions.greaterThan(name, operand);
      case GREATER_OR_EQUAL -> Expressions.greaterThanOrEqual(name, operand);
      case NOT_EQUAL -> Expressions.notEqual(name, operand);
      case LESS -> Expressions.lessThan(name, operand);
      case LESS_OR_EQUAL -> Expressions.lessThanOrEqual(name, operand);
    };
  }

  private static Object toModelValue(Object value) {
    return switch (value) {
      case ByteBuffer bytes -> ByteString.copyOf(ByteBuffers.toByteArray(bytes));
      case OffsetDateTime time -> time.toInstant();
      case List<?> elements -> elements.stream().map(JavaIcebergReader::toModelValue).toList();
      case Map<?, ?> entries ->
          ModelValues.buildMap(
              entries.keySet(),
              JavaIcebergReader::toModelValue,
              key -> toModelValue(entries.get(key)));
      case Record row ->
          ModelValues.buildMap(
              row.struct().fields(),
              field -> field.name(),
              field -> toModelValue(row.getField(field.name())));
      case null, default -> value;
    };
  }
}
