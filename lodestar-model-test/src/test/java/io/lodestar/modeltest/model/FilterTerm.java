package io.lodestar.modeltest.model;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One term of a conjunction. {@code operand} is null exactly for the two null tests. */
public record FilterTerm(ModelColumn column, Operator operator, Object operand) {
  /** How the column relates to the operand. */
  public enum Operator {
    EQUAL("="),
    NOT_EQUAL("!="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    IS_NULL("IS NULL"),
    IS_NOT_NULL("IS NOT NULL");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }
  }

  public static boolean matchesAll(List<FilterTerm> terms, Map<String, Object> row) {
    return terms.stream().allMatch(term -> term.matchesValue(row.get(term.column.name())));
  }

  /** Joins {@code terms} with AND, and puts {@code nameQuote} around the column names. */
  public static String formatAll(
      List<FilterTerm> terms, String nameQuote, Function<FilterTerm, String> formatOperand) {
    return terms.stream()
        .map(
            term ->
                nameQuote
                    + term.column.name()
                    + nameQuote
                    + " "
                    + term.operator.symbol
                    + (term.operand == null ? "" : " " + formatOperand.apply(term)))
        .collect(joining(" AND "));
  }

  private boolean matchesValue(Object value) {
    if (value == null) {
      return operator == Operator.IS_NULL;
    }
    return switch (operator) {
      case IS_NULL -> false;
      case IS_NOT_NULL -> true;
      case EQUAL -> ModelValues.compareValues(value, operand) == 0;
      case NOT_EQUAL -> ModelValues.compareValues(value, operand) != 0;
      case LESS -> ModelValues.compareValues(value, operand) < 0;
      case LESS_OR_EQUAL -> ModelValues.compareValues(value, operand) <= 0;
      case GREATER -> ModelValues.compareValues(value, operand) > 0;
      case GREATER_OR_EQUAL -> ModelValues.compareValues(value, operand) >= 0;
    };
  }
}
