package io.lodestar.testkit.event;

import io.lodestar.client.Row;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a filter. {@code literal} is null for {@code IS NULL} and {@code IS NOT NULL}.
 */
public record FilterTerm(String column, String operator, @Nullable String literal) {
  public boolean matchesRow(Row row) {
    Object value = row.toMap().get(column);
    if (literal == null) {
      return (value == null) == operator.equals("IS NULL");
    }
    if (value == null) {
      return false;
    }
    int order = CellValues.compareWithLiteral(value, literal);
    return switch (operator) {
      case "=" -> order == 0;
      case "!=" -> order != 0;
      case "<" -> order < 0;
      case "<=" -> order <= 0;
      case ">" -> order > 0;
      case ">=" -> order >= 0;
      default -> throw new IllegalStateException("unknown operator " + operator);
    };
  }
}
