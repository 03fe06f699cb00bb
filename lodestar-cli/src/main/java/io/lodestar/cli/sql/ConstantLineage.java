package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows text constants through the columns of an unoptimized plan. A list of columns has the
 * constants that each can hold, and is empty if the operator's layout is unknown.
 */
final class ConstantLineage {
  /** The functions that return some of their arguments unchanged. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of("first", "last", "any_value", "min", "max", "list_value");

  private final BiConsumer<JsonNode, Set<String>> operandVisitor;
  private final Map<Integer, List<Set<String>>> columnsByCteIndex = new HashMap<>();

  private ConstantLineage(BiConsumer<JsonNode, Set<String>> operandVisitor) {
    this.operandVisitor = operandVisitor;
  }

  /** Visits each compared cast of a column, with the constants that the column can hold. */
  static void visitComparedCasts(JsonNode plans, BiConsumer<JsonNode, Set<String>> visitor) {
    plans.forEach(new ConstantLineage(visitor)::traceOperator);
  }

  private List<Set<String>> traceOperator(JsonNode operator) {
    if (operator.isMissingNode()) {
      return List.of();
    }
    String type = operator.path("type").asText().replace("LOGICAL_", "");
    List<Set<String>> left = traceOperator(operator.path("children").path(0));
    if (type.equals("MATERIALIZED_CTE")) {
      columnsByCteIndex.put(operator.path("table_index").asInt(), left);
    }
    List<List<Set<String>>> others =
        Streams.stream(operator.path("children")).skip(1).map(this::traceOperator).toList();
    List<Set<String>> right = others.isEmpty() ? List.of() : others.getFirst();
    List<Set<String>> input = others.isEmpty() ? left : concatenateColumns(left, right);
    for (JsonNode condition : operator.path("conditions")) {
      visitOperand(condition.path("left"), left);
      visitOperand(condition.path("right"), right);
    }
    Stream.of("expressions", "groups", "condition", "predicate")
        .forEach(field -> visitComparisons(operator.path(field), input));
    List<Set<String>> results = traceExpressions(operator.path("expressions"), input);
    return switch (type) {
      case "PROJECTION" -> results;
      case "FILTER", "ORDER_BY", "LIMIT", "DISTINCT", "EXCEPT", "INTERSECT" -> left;
      case "MATERIALIZED_CTE" -> right;
      case "CTE_REF" ->
          columnsByCteIndex.getOrDefault(operator.path("cte_index").asInt(), List.of());
      case "DUMMY_SCAN", "GET" ->
          Collections.nCopies(Math.max(1, operator.path("column_indexes").size()), Set.of());
      case "EXPRESSION_GET" ->
          uniteRows(
              Streams.stream(operator.path("expressions"))
                  .map(row -> traceExpressions(row, input)));
      case "UNION" -> uniteRows(Stream.concat(Stream.of(left), others.stream()));
      case "UNNEST", "WINDOW" -> concatenateColumns(left, results);
      case "AGGREGATE_AND_GROUP_BY" ->
          Stream.concat(traceExpressions(operator.path("groups"), input).stream(), results.stream())
              .toList();
      case "CROSS_PRODUCT",
          "POSITIONAL_JOIN",
          "COMPARISON_JOIN",
          "ANY_JOIN",
          "ASOF_JOIN",
          "DELIM_JOIN" ->
          switch (operator.path("join_type").asText()) {
            case "SEMI", "ANTI" -> left;
            case "MARK" -> concatenateColumns(left, List.of(Set.of()));
            default -> input;
          };
      default -> List.of();
    };
  }

  private void visitComparisons(JsonNode node, List<Set<String>> input) {
    if (node.path("type").asText().startsWith("COMPARE_")) {
      // The operands of IN are its children.
      node.forEach(operand -> visitOperand(operand, input));
      node.path("children").forEach(operand -> visitOperand(operand, input));
    }
    node.forEach(child -> visitComparisons(child, input));
  }

  private void visitOperand(JsonNode operand, List<Set<String>> input) {
    if (operand.path("expression_class").asText().equals("BOUND_CAST")
        && LiteralCasts.isTextColumn(operand.path("child"))) {
      operandVisitor.accept(operand, traceExpression(operand.path("child"), input));
    }
  }

  private static List<Set<String>> traceExpressions(JsonNode expressions, List<Set<String>> input) {
    return Streams.stream(expressions)
        .map(expression -> traceExpression(expression, input))
        .toList();
  }

  private static Set<String> traceExpression(JsonNode expression, List<Set<String>> input) {
    if (LiteralCasts.isTextConstant(expression)) {
      return Set.of(expression.at("/value/value").asText());
    }
    List<JsonNode> sources =
        switch (expression.path("type").asText()) {
          case "OPERATOR_CAST" ->
              expression.at("/return_type/id").asText().matches("VARCHAR|LIST")
                  ? List.of(expression.path("child"))
                  : List.of();
          case "BOUND_UNNEST" -> List.of(expression.path("child"));
          case "CASE_EXPR" ->
              Stream.concat(
                      Streams.stream(expression.path("case_checks"))
                          .map(check -> check.path("then_expr")),
                      Stream.of(expression.path("else_expr")))
                  .toList();
          case "OPERATOR_COALESCE" -> ImmutableList.copyOf(expression.path("children"));
          default ->
              SELECTING_FUNCTIONS.contains(expression.path("name").asText())
                  ? ImmutableList.copyOf(expression.path("children"))
                  : List.of();
        };
    int index = expression.path("index").asInt();
    return expression.path("type").asText().equals("BOUND_REF") && index < input.size()
        ? input.get(index)
        : sources.stream()
            .flatMap(source -> traceExpression(source, input).stream())
            .collect(Collectors.toSet());
  }

  private static List<Set<String>> concatenateColumns(
      List<Set<String>> left, List<Set<String>> right) {
    return left.isEmpty() || right.isEmpty()
        ? List.of()
        : Stream.concat(left.stream(), right.stream()).toList();
  }

  private static List<Set<String>> uniteRows(Stream<List<Set<String>>> rows) {
    List<Set<String>> columns = new ArrayList<>();
    rows.forEach(
        row -> {
          for (int index = 0; index < row.size(); index++) {
            if (index == columns.size()) {
              columns.add(new HashSet<>());
            }
            columns.get(index).addAll(row.get(index));
          }
        });
    return columns;
  }
}
