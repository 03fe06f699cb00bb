package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the types that an unoptimized plan gives to the quoted literals of a statement. */
final class LiteralCasts {
  static final int NO_TOKEN = -1;
  static final String TEXT_TYPE = "VARCHAR";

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
   */
  record LiteralUse(int tokenIndex, String content, String type, boolean isCompared) {
    LiteralUse(int tokenIndex, String content, String type) {
      this(tokenIndex, content, type, /* isCompared= */ false);
    }
  }

  private final SqlText statement;
  private final boolean hasAssignments;
  private final Map<Long, Integer> tokenIndexesByByteOffset = new HashMap<>();
  private final List<LiteralUse> uses = new ArrayList<>();
  private final SetMultimap<String, String> contentsByColumn = HashMultimap.create();
  private final SetMultimap<String, String> typesByColumn = HashMultimap.create();

  /** The constants of columns with a cast that comes from either {@code date(x)} or a join. */
  private final SetMultimap<String, String> contentsByDateColumn = HashMultimap.create();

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

  static List<LiteralUse> findUses(Connection connection, SqlText statement, JsonNode plans)
      throws SQLException {
    var casts = new LiteralCasts(statement);
    casts.collectUses(plans, "", /* isCompared= */ false);
    casts.typesByColumn.forEach(
        (column, type) ->
            casts
                .contentsByColumn
                .get(column)
                .forEach(content -> casts.uses.add(new LiteralUse(NO_TOKEN, content, type))));
    ConstantLineage.visitComparedCasts(plans, casts::collectColumnUses);
    if (!casts.contentsByDateColumn.isEmpty()) {
      List<SqlText> sources = SqlDefinitions.findSources(connection, statement);
      casts.contentsByDateColumn.forEach(
          (column, content) -> {
            if (sources.stream().anyMatch(source -> mayBeJoinColumn(source, column))) {
              casts.uses.add(new LiteralUse(NO_TOKEN, content, "DATE"));
            }
          });
    }
    return casts.uses;
  }

  /** The cast of a join with USING has no location, and that of a subquery has its parenthesis. */
  private void collectColumnUses(JsonNode cast, Set<String> contents) {
    boolean isSubquery =
        cast.at("/child/alias").asText().equals("SUBQUERY")
            && statement.getToken(findTokenIndex(cast)).isAnyOf("(");
    boolean hasLocation = cast.path("query_location").canConvertToLong();
    if (!hasLocation && cast.at("/return_type/id").asText().equals("DATE")) {
      // The parser turns date(x) into a cast without a location too.
      contentsByDateColumn.putAll(cast.at("/child/alias").asText(), contents);
    } else if (!hasLocation || isSubquery || isImplicitCast(cast)) {
      String type = formatType(cast.path("return_type"));
      contents.forEach(content -> uses.add(new LiteralUse(NO_TOKEN, content, type)));
    }
  }

  private static boolean mayBeJoinColumn(SqlText statement, String column) {
    return statement.tokens().stream()
        .anyMatch(
            token ->
                token.isAnyOf("NATURAL")
                    || (token.getContent().equalsIgnoreCase(column)
                        && statement.getToken(token.parentIndex() - 1).isAnyOf("USING")));
  }

  private void addConstantUse(JsonNode constant, String type, boolean isCompared) {
    String content = constant.at("/value/value").asText();
    int index = findTokenIndex(constant);
    SqlText.Token token = statement.getToken(index);
    boolean isInStatement = token.isString() && token.getContent().equals(content);
    uses.add(new LiteralUse(isInStatement ? index : NO_TOKEN, content, type, isCompared));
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
      typesByColumn.put(column, type);
    } else if (node.isArray()) {
      node.forEach(element -> collectUses(element, fieldName, isCompared));
    } else {
      // A join's condition has its operator in the field "comparison".
      boolean isComparison =
          node.path("type").asText().startsWith("COMPARE_") || node.has("comparison");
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
    int index = findTokenIndex(node);
    while (statement.getToken(index + 1).isAnyOf(".")) {
      index += 2;
    }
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

  static String formatType(JsonNode type) {
    String name = type.path("id").asText();
    return name.equals("DECIMAL")
        ? "DECIMAL(%s,%s)"
            .formatted(type.at("/type_info/width").asInt(), type.at("/type_info/scale").asInt())
        : name;
  }
}
