package io.lodestar.cli.sql;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.lodestar.cli.sql.SqlText.Token;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the types that an unoptimized plan gives to the quoted literals of a statement. */
final class LiteralCasts {
  static final int NO_TOKEN = -1;
  static final String TEXT_TYPE = "VARCHAR";
  private static final String[] CAST_TOKENS = {":", "CAST", "TRY_CAST"};

  /** Outside quotes, DuckDB replaces these with an ASCII space before it parses. */
  private static final CharMatcher UNICODE_SPACE =
      CharMatcher.anyOf("\u00a0\u202f\u205f\u2060\u3000\ufeff")
          .or(CharMatcher.inRange('\u2000', '\u200f'));

  /**
   * One use of a literal.
   *
   * @param tokenIndex {@link #NO_TOKEN} if the literal comes from a macro, a variable or a column
   * @param type {@link #TEXT_TYPE} if there is no implicit cast
   * @param isCompared whether the plan has the literal as an operand of a comparison
   * @param isElement whether it is in a tuple, list or struct, where DuckDB does not cast it
   * @param operandIndex the first token of the column or subquery that has it, or {@link #NO_TOKEN}
   */
  record LiteralUse(
      int tokenIndex,
      String content,
      String type,
      boolean isCompared,
      boolean isElement,
      int operandIndex) {
    LiteralUse(int tokenIndex, String content, String type) {
      this(tokenIndex, content, type, /* isCompared= */ false, /* isElement= */ false, NO_TOKEN);
    }
  }

  /** The implicit cast of a column or subquery. */
  private record ColumnCast(String type, int operandIndex) {
    LiteralUse createUse(String content) {
      return new LiteralUse(
          NO_TOKEN, content, type, /* isCompared= */ false, /* isElement= */ false, operandIndex);
    }
  }

  private final SqlText statement;
  private final boolean hasAssignments;
  private final Map<Long, Integer> tokenIndexesByByteOffset = new HashMap<>();
  private final List<LiteralUse> uses = new ArrayList<>();
  private final SetMultimap<String, String> contentsByColumn = HashMultimap.create();
  private final SetMultimap<String, ColumnCast> castsByColumn = HashMultimap.create();

  private final IdentityHashMap<JsonNode, String> typesByElement = new IdentityHashMap<>();

  /**
   * The constants of columns whose cast may be explicit. Its location is in a definition, or it has
   * none and comes from either {@code date(x)} or a join.
   */
  private final SetMultimap<JsonNode, String> contentsByUnknownCast = HashMultimap.create();

  private LiteralCasts(SqlText statement) {
    this.statement = statement;
    hasAssignments = statement.findOuterToken("INSERT", "UPDATE", "MERGE") >= 0;
    long byteOffset = 0;
    for (int index = 0; index < statement.tokens().size(); index++) {
      int previousStart = statement.getToken(index - 1).start();
      byteOffset +=
          Utf8.encodedLength(
              statement.text().substring(previousStart, statement.getToken(index).start()));
      tokenIndexesByByteOffset.put(byteOffset, index);
      String text = statement.getToken(index).text();
      if (text.equals(statement.getToken(index).getContent())) {
        byteOffset -=
            Utf8.encodedLength(text) - Utf8.encodedLength(UNICODE_SPACE.replaceFrom(text, ' '));
      }
    }
  }

  static List<LiteralUse> findUses(Connection connection, StatementPlan plan) throws SQLException {
    var casts = new LiteralCasts(plan.probe());
    casts.collectUses(plan.plans(), "", /* isCompared= */ false);
    casts.castsByColumn.forEach(
        (column, cast) ->
            casts
                .contentsByColumn
                .get(column)
                .forEach(content -> casts.uses.add(cast.createUse(content))));
    ConstantLineage.visitComparedCasts(plan.plans(), casts::collectColumnUses);
    if (!casts.contentsByUnknownCast.isEmpty()) {
      List<SqlText> sources = SqlDefinitions.findSources(connection, plan.probe());
      Set<String> parameters = SqlDefinitions.findMacroParameters(connection);
      casts
          .contentsByUnknownCast
          .asMap()
          .forEach(
              (cast, contents) -> {
                String column = cast.at("/child/alias").asText();
                if (hasLocation(cast)
                    ? sources.stream()
                        .noneMatch(source -> mayCastColumn(source, column, parameters))
                    : sources.stream().anyMatch(source -> mayBeJoinColumn(source, column))) {
                  casts.addColumnUses(cast, NO_TOKEN, contents);
                }
              });
    }
    return casts.uses;
  }

  /** The cast of a join with USING has no location, and that of a subquery has its parenthesis. */
  private void collectColumnUses(JsonNode cast, Set<String> contents) {
    int index = findTokenIndex(cast);
    boolean isSubquery =
        cast.at("/child/alias").asText().equals("SUBQUERY")
            && statement.getToken(index).isAnyOf("(");
    if (hasLocation(cast) && (isSubquery || isImplicitCast(cast))) {
      addColumnUses(cast, index, contents);
    } else if (!hasLocation(cast) && !cast.at("/return_type/id").asText().equals("DATE")) {
      addColumnUses(cast, NO_TOKEN, contents);
    } else if (!statement.getToken(index).isAnyOf(CAST_TOKENS)) {
      contentsByUnknownCast.putAll(cast, contents);
    }
  }

  private void addColumnUses(JsonNode cast, int operandIndex, Collection<String> contents) {
    var columnCast = new ColumnCast(formatType(cast.path("return_type")), operandIndex);
    contents.forEach(content -> uses.add(columnCast.createUse(content)));
  }

  private static boolean hasLocation(JsonNode expression) {
    return expression.path("query_location").canConvertToLong();
  }

  /** Returns whether the text casts {@code column}, a macro's parameter or a parenthesis. */
  private static boolean mayCastColumn(SqlText source, String column, Set<String> parameters) {
    for (int index = 0; index < source.tokens().size(); index++) {
      Token token = source.getToken(index);
      if ((token.isAnyOf(":") && source.getToken(index + 1).isAnyOf(":"))
          || (token.isAnyOf("AS")
              && source.getToken(token.parentIndex() - 1).isAnyOf(CAST_TOKENS))) {
        Token operand = source.getToken(index - 1);
        if (operand.isAnyOf(")", "]", "END")
            || (!operand.isString()
                && (operand.getContent().equalsIgnoreCase(column)
                    || parameters.contains(operand.getContent())))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayBeJoinColumn(SqlText statement, String column) {
    return statement.tokens().stream()
        .anyMatch(
            token ->
                token.isAnyOf("NATURAL")
                    || (token.getContent().equalsIgnoreCase(column)
                        && statement.getToken(token.parentIndex() - 1).isAnyOf("USING")));
  }

  /** A column reference has lost its own location, so the token at that of the cast decides. */
  private boolean isImplicitNestedCast(JsonNode cast) {
    int index = findTokenIndex(cast);
    return cast.path("query_location").equals(cast.at("/child/query_location"))
        || (cast.at("/child/type").asText().equals("BOUND_REF")
            && index != NO_TOKEN
            && !statement.getToken(index).isAnyOf(CAST_TOKENS));
  }

  private void addConstantUse(JsonNode constant, String type, boolean isCompared) {
    String content = constant.at("/value/value").asText();
    int index = findTokenIndex(constant);
    Token token = statement.getToken(index);
    boolean isInStatement = token.isString() && token.getContent().equals(content);
    String elementType = typesByElement.get(constant);
    uses.add(
        new LiteralUse(
            isInStatement ? index : NO_TOKEN,
            content,
            requireNonNullElse(elementType, type),
            isCompared || elementType != null,
            elementType != null,
            NO_TOKEN));
    contentsByColumn.put(constant.path("alias").asText(), content);
  }

  private void collectUses(JsonNode node, String fieldName, boolean isCompared) {
    JsonNode operand = node;
    String type = TEXT_TYPE;
    // An assignment rounds to its column's type, whether or not the value has quotes.
    boolean isAssigned =
        hasAssignments && List.of("expressions", "bound_defaults").contains(fieldName);
    if (!isAssigned && isImplicitCast(node)) {
      operand = node.path("child");
      type = formatType(node.path("return_type"));
    }
    String column = operand.path("alias").asText();
    if (isTextConstant(operand)) {
      addConstantUse(operand, type, isCompared);
    } else if (isTextColumn(operand) && !column.isEmpty()) {
      castsByColumn.put(column, new ColumnCast(type, findTokenIndex(node)));
    } else if (node.isArray()) {
      node.forEach(element -> collectUses(element, fieldName, isCompared));
    } else {
      List<JsonNode> operands = NestedComparisons.findOperands(node);
      NestedComparisons.visitTextElements(
          operands,
          this::isImplicitNestedCast,
          (constant, elementType) -> typesByElement.put(constant, formatType(elementType)));
      boolean isComparison = !operands.isEmpty();
      node.properties()
          .forEach(field -> collectUses(field.getValue(), field.getKey(), isComparison));
    }
  }

  /** An implicit cast has the location of its operand. */
  private boolean isImplicitCast(JsonNode node) {
    if (!node.path("expression_class").asText().equals("BOUND_CAST")) {
      return false;
    }
    JsonNode operand = node.path("child");
    JsonNode location = node.path("query_location");
    if (isTextConstant(operand)) {
      return location.canConvertToLong() && location.equals(operand.path("query_location"));
    }
    // A column reference has lost its own location.
    int index = statement.findNameEnd(findTokenIndex(node));
    return isTextColumn(operand)
        && statement.getToken(index).getContent().equalsIgnoreCase(operand.path("alias").asText());
  }

  private int findTokenIndex(JsonNode expression) {
    return tokenIndexesByByteOffset.getOrDefault(
        expression.path("query_location").asLong(-1), NO_TOKEN);
  }

  static boolean isTextConstant(JsonNode node) {
    return node.path("expression_class").asText().equals("BOUND_CONSTANT")
        && node.at("/value/type/id").asText().equals(TEXT_TYPE);
  }

  static boolean isTextColumn(JsonNode node) {
    return node.path("expression_class").asText().equals("BOUND_REF")
        && node.at("/return_type/id").asText().equals(TEXT_TYPE);
  }

  private static String formatType(JsonNode type) {
    String name = type.path("id").asText();
    return name.equals("DECIMAL")
        ? "DECIMAL(%s,%s)"
            .formatted(type.at("/type_info/width").asInt(), type.at("/type_info/scale").asInt())
        : name.replace("TIMESTAMP_SEC", "TIMESTAMP_S");
  }
}
