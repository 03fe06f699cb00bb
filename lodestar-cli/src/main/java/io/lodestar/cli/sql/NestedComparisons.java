package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Streams;
import io.lodestar.cli.sql.SqlText.Token;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes comparisons of tuples, lists and structs. If one operand has a text element, DuckDB
 * casts that element of the others to text. Its optimizer also moves the cast of such an operand to
 * a constant, which rounds.
 */
final class NestedComparisons {
  static final String ROUNDING_OPTIMIZER = "expression_rewriter";

  private static final Pattern NESTED_TYPE = Pattern.compile("STRUCT|LIST|ARRAY|MAP");
  private static final Pattern TEXT_OR_NULL_TYPE = Pattern.compile("VARCHAR|ENUM|NULL|");
  private static final Pattern NESTED_FUNCTION =
      Pattern.compile("(?i)row|struct\\w*|list_\\w+|array\\w*|map\\w*|\\w*(split|_to_array)\\w*");

  /** An operand or one of its elements. Only the elements of a constructor have an expression. */
  private record Operand(JsonNode expression, JsonNode type) {
    Operand(JsonNode expression) {
      this(
          expression,
          expression.has("return_type")
              ? expression.path("return_type")
              : expression.at("/value/type"));
    }

    String getTypeId() {
      return type.path("id").asText();
    }

    /** DuckDB matches fields by name, or by index if a struct is unnamed. */
    Operand findField(String name, int defaultIndex) {
      JsonNode fields = type.at("/type_info/child_types");
      int index =
          IntStream.range(0, name.isEmpty() ? 0 : fields.size())
              .filter(field -> fields.path(field).path("first").asText().equalsIgnoreCase(name))
              .findFirst()
              .orElse(defaultIndex);
      return expression.path("name").asText().matches("row|struct_pack")
          ? new Operand(expression.path("children").path(index))
          : new Operand(MissingNode.getInstance(), fields.path(index).path("second"));
    }

    Stream<Operand> streamElements() {
      return expression.path("name").asText().matches("list_value|array_value")
          ? Streams.stream(expression.path("children")).map(Operand::new)
          : Stream.of(new Operand(MissingNode.getInstance(), type.at("/type_info/child_type")));
    }
  }

  private NestedComparisons() {}

  /** Returns whether the text can create a nested constant, or load a definition that has one. */
  static boolean mayHaveNestedConstant(SqlText statement) {
    return statement.getToken(0).isAnyOf("ATTACH", "IMPORT")
        || IntStream.range(0, statement.tokens().size())
            .anyMatch(index -> startsNestedValue(statement, index));
  }

  private static boolean startsNestedValue(SqlText statement, int index) {
    Token token = statement.getToken(index);
    Token previous = statement.getToken(index - 1);
    if (token.isAnyOf("[", "{")) {
      return !statement.getToken(token.parentIndex() - 1).text().matches("(?i)read_\\w+");
    }
    if (!token.isAnyOf("(")) {
      return false;
    }
    if (NESTED_FUNCTION.matcher(previous.text()).matches()) {
      return true;
    }
    int closingIndex = statement.findClosingToken(index);
    return statement.findElementEnd(index + 1) < closingIndex
        && !statement.getToken(index + 1).isAnyOf("SELECT", "FROM", "WITH", "VALUES")
        && (previous.text().matches("(?i)\\p{Punct}|AND|AS|BETWEEN|CASE|ELSE|FROM|SELECT|THEN|WHEN")
            || statement.getToken(closingIndex + 1).isAnyOf(QuotedLiterals.FOLLOWING_OPERATORS));
  }

  /**
   * Returns whether {@link #ROUNDING_OPTIMIZER} must be disabled. Without a plan, quoted numbers
   * and times have got no type, and only that optimizer keeps them from being compared as text.
   *
   * @param plan null if the statement cannot be analyzed
   * @param sources all statements of the script
   */
  static boolean mayRoundConstant(@Nullable StatementPlan plan, List<SqlText> sources) {
    if (plan != null && !plan.plans().isEmpty()) {
      return plan.hasReplacedScans() || hasComparedCast(plan.plans());
    }
    return sources.stream()
        .flatMap(source -> source.tokens().stream())
        .noneMatch(token -> token.isString() && token.getContent().matches("(?s)[-+. ]*\\d.*"));
  }

  private static boolean hasComparedCast(JsonNode node) {
    return findOperands(node).stream().anyMatch(NestedComparisons::isNestedCast)
        || Streams.stream(node).anyMatch(NestedComparisons::hasComparedCast);
  }

  /** Returns the operands if {@code node} is a comparison or the condition of a join. */
  static List<JsonNode> findOperands(JsonNode node) {
    if (!node.path("type").asText().startsWith("COMPARE_") && !node.has("comparison")) {
      return List.of();
    }
    return Stream.concat(
            Stream.of("left", "right", "input", "lower", "upper").filter(node::has).map(node::path),
            Streams.stream(node.path("children")))
        .toList();
  }

  private static boolean isNestedCast(JsonNode node) {
    return node.path("expression_class").asText().equals("BOUND_CAST")
        && NESTED_TYPE.matcher(node.at("/return_type/id").asText()).matches();
  }

  /**
   * Visits each text constant that is compared with an element of another type, with that type.
   *
   * @throws IllegalArgumentException if another text element is compared in that way
   */
  static void visitTextElements(
      List<JsonNode> operands,
      Predicate<JsonNode> isImplicit,
      BiConsumer<JsonNode, JsonNode> visitor) {
    if (operands.stream().anyMatch(NestedComparisons::isNestedCast)) {
      visitElements(
          operands.stream()
              .map(node -> isNestedCast(node) && isImplicit.test(node) ? node.path("child") : node)
              .map(Operand::new)
              .toList(),
          new Operand(operands.getFirst()).type(),
          visitor);
    }
  }

  private static void visitElements(
      List<Operand> operands, JsonNode commonType, BiConsumer<JsonNode, JsonNode> visitor) {
    switch (commonType.path("id").asText()) {
      case "STRUCT" -> {
        JsonNode fields = commonType.at("/type_info/child_types");
        for (int index = 0; index < fields.size(); index++) {
          int fieldIndex = index;
          String name = fields.path(index).path("first").asText();
          visitElements(
              operands.stream().map(operand -> operand.findField(name, fieldIndex)).toList(),
              fields.path(index).path("second"),
              visitor);
        }
      }
      case "LIST", "ARRAY", "MAP" ->
          visitElements(
              operands.stream().flatMap(Operand::streamElements).toList(),
              commonType.at("/type_info/child_type"),
              visitor);
      case LiteralCasts.TEXT_TYPE ->
          operands.stream()
              .filter(operand -> !TEXT_OR_NULL_TYPE.matcher(operand.getTypeId()).matches())
              .findFirst()
              .ifPresent(typed -> visitConstants(operands, typed, visitor));
      default -> {}
    }
  }

  private static void visitConstants(
      List<Operand> operands, Operand typed, BiConsumer<JsonNode, JsonNode> visitor) {
    for (Operand operand : operands) {
      if (operand.getTypeId().equals(LiteralCasts.TEXT_TYPE)) {
        checkArgument(
            LiteralCasts.isTextConstant(operand.expression())
                && !NESTED_TYPE.matcher(typed.getTypeId()).matches(),
            "a comparison of tuples, lists or structs has a VARCHAR and a %s as corresponding elements; cast one to the type of the other",
            typed.getTypeId());
        visitor.accept(operand.expression(), typed.type());
      }
    }
  }
}
