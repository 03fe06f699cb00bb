package io.lodestar.flink.table;

import io.lodestar.client.internal.history.KeyValues;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.flink.table.expressions.CallExpression;
import org.apache.flink.table.expressions.FieldReferenceExpression;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.expressions.ValueLiteralExpression;
import org.apache.flink.table.functions.BuiltInFunctionDefinitions;
import org.apache.flink.table.functions.FunctionDefinition;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;

/** Finds equalities on the bucket key in Flink's filters, in which a list is a disjunction. */
final class KeyExpressions {
  private KeyExpressions() {}

  static KeyValues findValues(Schema schema, ResolvedExpression expression) {
    if (!(expression instanceof CallExpression call)) {
      return matchEquality(schema, expression, new ValueLiteralExpression(true));
    }
    FunctionDefinition function = call.getFunctionDefinition();
    List<ResolvedExpression> operands = call.getResolvedChildren();
    if (function.equals(BuiltInFunctionDefinitions.EQUALS)) {
      return matchEquality(schema, operands.get(0), operands.get(1))
          .and(matchEquality(schema, operands.get(1), operands.get(0)));
    }
    if (function.equals(BuiltInFunctionDefinitions.NOT)) {
      return matchEquality(schema, operands.get(0), new ValueLiteralExpression(false));
    }
    Stream<KeyValues> terms = operands.stream().map(operand -> findValues(schema, operand));
    if (function.equals(BuiltInFunctionDefinitions.AND)) {
      return terms.reduce(KeyValues.ANY, KeyValues::and);
    }
    return function.equals(BuiltInFunctionDefinitions.OR)
        ? terms.reduce(KeyValues::or).orElse(KeyValues.ANY)
        : KeyValues.ANY;
  }

  private static KeyValues matchEquality(
      Schema schema, ResolvedExpression left, ResolvedExpression right) {
    if (left instanceof FieldReferenceExpression field
        && right instanceof ValueLiteralExpression literal
        && schema.getBucketKey().contains(field.getName())
        && isComparedExactly(
            field.getOutputDataType().getLogicalType(),
            literal.getOutputDataType().getLogicalType())) {
      Column column = schema.getColumn(schema.getColumnIndex(field.getName()));
      return convertLiteral(column, literal)
          .map(value -> KeyValues.of(column.name(), List.of(value)))
          .orElse(KeyValues.ANY);
    }
    return KeyValues.ANY;
  }

  private static boolean isComparedExactly(LogicalType left, LogicalType right) {
    return left.getTypeRoot() == right.getTypeRoot()
        || Stream.of(
                LogicalTypeFamily.EXACT_NUMERIC,
                LogicalTypeFamily.CHARACTER_STRING,
                LogicalTypeFamily.BINARY_STRING)
            .anyMatch(family -> left.is(family) && right.is(family));
  }

  private static Optional<Object> convertLiteral(Column column, ValueLiteralExpression literal) {
    Optional<Object> value = literal.getValueAs(Object.class);
    return switch (column.type().kind()) {
      case UUID -> value.flatMap(text -> parseUuid(text.toString()));
      // Flink replaces an unpaired surrogate, which Lodestar refuses.
      case STRING ->
          value.filter(text -> StandardCharsets.UTF_8.newEncoder().canEncode(text.toString()));
      case TIMESTAMP ->
          value.map(
              time -> time instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : time);
      case INT, BIGINT, DECIMAL -> value.map(number -> new BigDecimal(number.toString()));
      default -> value;
    };
  }

  private static Optional<Object> parseUuid(String text) {
    try {
      return Optional.of(UUID.fromString(text));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }
}
