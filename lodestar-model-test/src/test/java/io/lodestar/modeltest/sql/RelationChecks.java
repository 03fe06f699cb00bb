package io.lodestar.modeltest.sql;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameSequence;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.Selection;
import io.lodestar.modeltest.model.ValueKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/** Compares random SQL queries of one relation with the model. */
public final class RelationChecks {
  private static final ModelColumn ROW_COUNT = ModelColumn.of("row_count", ValueKind.BIGINT);
  private static final ModelColumn VALUE_COUNT = ModelColumn.of("value_count", ValueKind.BIGINT);

  private RelationChecks() {}

  /** {@code source} is the text that names {@code relation} in a FROM clause. */
  public static void checkRandomQuery(
      SqlEngine engine, Random random, String source, Relation relation) {
    checkQuery(engine, random, source, relation, QueryGenerator.drawSelection(random, relation));
  }

  static void checkQuery(
      SqlEngine engine, Random random, String source, Relation relation, Selection selection) {
    String clauses = " FROM " + source;
    if (!selection.filter().isEmpty()) {
      clauses +=
          " WHERE "
              + FilterTerm.formatAll(
                  selection.filter(),
                  engine.getIdentifierQuote(),
                  term -> engine.formatLiteral(term.column(), term.operand()));
    }
    if (drawChance(random, 0.25)) {
      checkAggregates(
          engine,
          clauses,
          relation,
          new Selection(
              List.of(QueryGenerator.drawComparableColumn(random, relation)), selection.filter()));
      return;
    }
    String query =
        "SELECT "
            + (selection.columns().equals(relation.columns())
                ? "*"
                : selection.columns().stream()
                    .map(column -> engine.quoteName(column.name()))
                    .collect(joining(", ")))
            + clauses;
    assertSameElements(
        query,
        relation.selectRows(selection),
        Lists.transform(engine.runQuery(query, selection.columns()), relation::trimBitmap));
  }

  /** Checks the aggregates that an engine may answer from statistics, of one column. */
  private static void checkAggregates(
      SqlEngine engine, String clauses, Relation relation, Selection selection) {
    ModelColumn column = selection.columns().getFirst();
    List<Map<String, Object>> rows = relation.selectRows(selection);
    List<Object> values =
        rows.stream()
            .map(row -> ModelValues.normalizeZero(row.get(column.name())))
            .filter(Objects::nonNull)
            .sorted(ModelValues::compareValues)
            .toList();
    String query =
        "SELECT count(*) AS row_count, count(?) AS value_count, min(?) AS min_value, max(?) AS max_value"
                .replace("?", engine.quoteName(column.name()))
            + clauses;
    Map<String, Object> actual =
        Iterables.getOnlyElement(
            engine.runQuery(
                query,
                List.of(
                    ROW_COUNT,
                    VALUE_COUNT,
                    column.withName("min_value"),
                    column.withName("max_value"))));
    assertSameSequence(
        query,
        Arrays.asList(
            (long) rows.size(),
            (long) values.size(),
            Iterables.getFirst(values, null),
            Iterables.getLast(values, null)),
        actual.values().stream().map(ModelValues::normalizeZero).toList());
  }
}
