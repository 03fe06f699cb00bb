package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.cli.sql.LiteralCasts.LiteralUse;
import io.lodestar.cli.sql.SqlText.Token;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes comparisons with quoted literals exact. DuckDB rounds such a literal to the type of the
 * other operand, so that {@code stock = '1.5'} would mean {@code stock = 2}. The statement's plan
 * reveals that type before it runs. Without a plan, a parameter in the literal's position does.
 */
final class QuotedLiterals {
  private static final int MAX_PRECISION = 38;
  private static final Pattern FRACTION =
      Pattern.compile("(?=.*[.eE])[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d{1,9})?");

  /** A FLOAT holds every shorter integer. */
  private static final Pattern LONG_INTEGER = Pattern.compile("[-+]?\\d{8,}+");

  private static final Pattern TIME = Pattern.compile("(?s)([-+\\d/\\\\\\s]+[T\\s])?\\d\\d?:\\d.*");
  private static final Pattern MIDNIGHT =
      Pattern.compile("[^:]*[T\\s]00?(:00?)+(\\.0*)?(Z|[-+]00(:?00)?)?");
  private static final Pattern NANOSECONDS = Pattern.compile(":\\d\\d\\.\\d{6}0*+[1-9]");
  private static final Pattern FIXED_POINT_TYPE =
      Pattern.compile("U?(?:INTEGER|[A-Z]+INT)|DECIMAL\\(\\d+, ?(\\d+)\\)");
  private static final Pattern OPERATOR_OR_NUMBER =
      Pattern.compile("(?i)\\p{Punct}|\\d+|AND|BETWEEN|DISTINCT|FROM|IN|IS|NOT|WHEN");
  static final String[] FOLLOWING_OPERATORS = {"=", "<", ">", "!", "BETWEEN", "IN", "IS", "NOT"};

  private QuotedLiterals() {}

  /**
   * Returns the statement with a type for each literal that DuckDB would round.
   *
   * @throws IllegalArgumentException if no comparable type holds one
   */
  static SqlText rewriteStatement(EmbeddedDatabase database, SqlText statement)
      throws SQLException {
    // The definition of a view has no plan and no parameters, but its query has.
    int queryIndex =
        statement.getToken(0).isAnyOf("CREATE") ? statement.findOuterToken("AS") + 1 : 0;
    SqlText query = statement.withTokens(queryIndex, Map.of());
    SqlText probe = DynamicPivots.listValues(database.getConnection(), query);
    JsonNode plans = fetchPlans(database, probe);
    if (plans.isEmpty()) {
      SqlText withoutScans = CsvScans.replaceScans(database.getConnection(), probe);
      if (findCandidates(withoutScans).size() == findCandidates(probe).size()) {
        plans = fetchPlans(database, withoutScans);
        probe = plans.isEmpty() ? probe : withoutScans;
      }
    }
    TupleComparisons.checkComparisons(plans);
    List<Integer> probeIndexes = findCandidates(probe);
    Map<Integer, String> exactTexts =
        formatUses(probe, LiteralCasts.findUses(database.getConnection(), probe, plans));
    // A plan has an expression of GROUP BY, or an aggregate, only once.
    for (List<Integer> group : groupRepetitions(probe, probeIndexes)) {
      group.stream()
          .filter(exactTexts::containsKey)
          .findFirst()
          .map(exactTexts::get)
          .ifPresent(text -> group.forEach(index -> exactTexts.putIfAbsent(index, text)));
    }
    // No plan has the expression of a CHECK constraint.
    List<Integer> unusedIndexes =
        probeIndexes.stream().filter(index -> !exactTexts.containsKey(index)).toList();
    exactTexts.putAll(formatUses(probe, probeUses(database.getConnection(), probe, unusedIndexes)));
    Map<Integer, String> replacements = new HashMap<>();
    List<Integer> queryIndexes = findCandidates(query);
    for (int number = 0; number < queryIndexes.size(); number++) {
      int index = queryIndex + queryIndexes.get(number);
      String text = exactTexts.get(probeIndexes.get(number));
      if (text != null && !text.equals(statement.getToken(index).text())) {
        replacements.put(index, text);
      }
    }
    return statement.withTokens(0, replacements);
  }

  private static JsonNode fetchPlans(EmbeddedDatabase database, SqlText statement)
      throws SQLException {
    return KeyFilters.serializePlan(database, statement.text(), /* isOptimized= */ false)
        .path("plans");
  }

  /** Returns the indexes of the literals that some type would round. */
  static List<Integer> findCandidates(SqlText statement) {
    return IntStream.range(0, statement.tokens().size())
        .filter(
            index ->
                statement.getToken(index).isString()
                    && mayBeRounded(statement.getToken(index).getContent()))
        .boxed()
        .toList();
  }

  private static boolean mayBeRounded(String content) {
    String number = content.strip().replace("_", "");
    return FRACTION.matcher(number).matches()
        || LONG_INTEGER.matcher(number).matches()
        || TIME.matcher(content.strip()).matches();
  }

  /** Returns the exact text of each token that has a use. */
  private static Map<Integer, String> formatUses(SqlText statement, List<LiteralUse> uses) {
    Map<Integer, String> texts = new HashMap<>();
    for (LiteralUse use : uses) {
      if (use.type().matches("FLOAT|DOUBLE")
          && (use.isCompared() || mayBeCompared(statement, use.tokenIndex()))) {
        checkFloatingPoint(use.content().strip().replace("_", ""), use.type());
      }
      String exactText =
          mayBeRounded(use.content()) ? formatExactly(use.content().strip(), use.type()) : null;
      String text = requireNonNullElse(exactText, statement.getToken(use.tokenIndex()).text());
      checkArgument(
          use.tokenIndex() == LiteralCasts.NO_TOKEN
              ? exactText == null
              : texts.computeIfAbsent(use.tokenIndex(), _ -> text).equals(text),
          "the text '%s' would be rounded to the type of another operand; write a number without quotes, and a time with a type such as TIMESTAMPTZ",
          use.content());
    }
    return texts;
  }

  /** Arithmetic and functions may round a literal to floating point. */
  private static boolean mayBeCompared(SqlText statement, int index) {
    Token previous = statement.getToken(index - 1);
    if (previous.isAnyOf("(", ",")) {
      previous = statement.getToken(statement.getToken(index).parentIndex() - 1);
    }
    return index == LiteralCasts.NO_TOKEN
        || previous.isAnyOf("=", "<", ">", "BETWEEN", "AND", "WHEN", "FROM", "IN")
        || statement.getToken(index + 1).isAnyOf(FOLLOWING_OPERATORS);
  }

  /** A floating-point value equals the decimal that it prints as, and no type is wider. */
  private static void checkFloatingPoint(String number, String type) {
    if (!FRACTION.matcher(number).matches() && !LONG_INTEGER.matcher(number).matches()) {
      return;
    }
    String printed =
        type.equals("FLOAT")
            ? Float.toString(Float.parseFloat(number))
            : Double.toString(Double.parseDouble(number));
    checkArgument(
        !printed.endsWith("Infinity")
            && new BigDecimal(printed).compareTo(new BigDecimal(number)) == 0,
        "'%s' cannot be compared exactly with a %s, whose nearest value is %s; write that, or cast the literal",
        number,
        type,
        printed);
  }

  /** Groups the compared literals that have the same content and the same neighboring operand. */
  private static List<List<Integer>> groupRepetitions(SqlText statement, List<Integer> indexes) {
    Map<List<String>, List<Integer>> groups = new LinkedHashMap<>();
    for (int index : indexes) {
      if (isOperand(statement, index)) {
        List<String> key =
            List.of(statement.getToken(index).getContent(), findOperandName(statement, index));
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(index);
      }
    }
    return List.copyOf(groups.values());
  }

  private static String findOperandName(SqlText statement, int literalIndex) {
    int step = statement.getToken(literalIndex + 1).isAnyOf(FOLLOWING_OPERATORS) ? 1 : -1;
    int listIndex = statement.getToken(literalIndex).parentIndex();
    int index = statement.getToken(listIndex - 1).isAnyOf("IN") ? listIndex : literalIndex;
    while (statement.getToken(index).isString()
        || (step > 0 && statement.getToken(index + 1).isAnyOf("."))
        || OPERATOR_OR_NUMBER.matcher(statement.getToken(index).text()).matches()) {
      index += step;
    }
    return statement.getToken(index).getContent().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the token is compared or an argument, without a cast that the user wrote. */
  private static boolean isOperand(SqlText statement, int index) {
    int distance = 1;
    while (statement.getToken(index - distance).isAnyOf("(")
        && statement.getToken(index + distance).isAnyOf(")")) {
      distance++;
    }
    Token previous = statement.getToken(index - distance);
    Token next = statement.getToken(index + distance);
    if (next.isAnyOf(":") || previous.text().matches("(?i)DATE\\w*|TIME\\w*|ZONE")) {
      return false;
    }
    Token function = statement.getToken(statement.getToken(index - distance + 1).parentIndex() - 1);
    boolean isArgument =
        previous.isAnyOf("(", ",") && next.isAnyOf(",", ")") && !function.isAnyOf("VALUES", ",");
    return isArgument
        || previous.isAnyOf("=", "<", ">", "BETWEEN", "AND", "WHEN", "THEN", "ELSE", "FROM", "IN")
        || next.isAnyOf(FOLLOWING_OPERATORS);
  }

  private static List<LiteralUse> probeUses(
      Connection connection, SqlText statement, List<Integer> indexes) {
    Map<Integer, String> types = new HashMap<>();
    inferTypes(
        connection,
        statement,
        indexes.stream().filter(index -> isOperand(statement, index)).map(List::of).toList(),
        types);
    // An expression of GROUP BY matches its repetition only if they have the same parameter.
    List<Integer> untypedIndexes =
        indexes.stream().filter(index -> !types.containsKey(index)).toList();
    inferTypes(
        connection,
        statement,
        groupRepetitions(statement, untypedIndexes).stream()
            .filter(group -> group.size() > 1)
            .toList(),
        types);
    return types.entrySet().stream()
        .map(
            entry ->
                new LiteralUse(
                    entry.getKey(),
                    statement.getToken(entry.getKey()).getContent(),
                    entry.getValue()))
        .toList();
  }

  /** One parameter without a type hides those of the others, hence the bisection. */
  private static void inferTypes(
      Connection connection,
      SqlText statement,
      List<List<Integer>> groups,
      Map<Integer, String> types) {
    if (groups.isEmpty()) {
      return;
    }
    Map<Integer, String> parameterNames = new HashMap<>();
    for (int number = 1; number <= groups.size(); number++) {
      for (int index : groups.get(number - 1)) {
        parameterNames.put(index, " $" + number + " ");
      }
    }
    try (PreparedStatement prepared =
        connection.prepareStatement(statement.replaceTokens(0, parameterNames))) {
      ParameterMetaData parameters = prepared.getParameterMetaData();
      for (int number = 1;
          number <= Math.min(groups.size(), parameters.getParameterCount());
          number++) {
        String type = parameters.getParameterTypeName(number);
        if (!type.matches("INVALID|UNKNOWN")) {
          groups.get(number - 1).forEach(index -> types.put(index, type));
        }
      }
    } catch (SQLException _) {
      // Either a parameter is not allowed there, or the statement fails when it runs.
    }
    if (groups.size() > 1 && !types.keySet().containsAll(parameterNames.keySet())) {
      int middle = groups.size() / 2;
      inferTypes(connection, statement, groups.subList(0, middle), types);
      inferTypes(connection, statement, groups.subList(middle, groups.size()), types);
    }
  }

  /** Returns null if {@code type} holds the literal exactly. */
  private static @Nullable String formatExactly(String content, String type) {
    if (TIME.matcher(content).matches()) {
      boolean hasMicroseconds = type.matches("DATE|TIME.*") && !type.endsWith("_NS");
      checkArgument(
          !hasMicroseconds || !NANOSECONDS.matcher(content).find(),
          "'%s' cannot be compared exactly with a %s; write at most 6 fractional digits",
          content,
          type);
      String literal = "'" + content.replace("'", "''") + "'";
      if (type.matches("TIMESTAMP_(S|SEC|MS)") && content.contains(".")) {
        return literal + "::TIMESTAMP ";
      }
      return type.equals("DATE") && !MIDNIGHT.matcher(content).matches()
          ? literal + "::TIMESTAMPTZ "
          : null;
    }
    Matcher fixedPoint = FIXED_POINT_TYPE.matcher(type);
    if (!fixedPoint.matches()) {
      return null;
    }
    BigDecimal number = new BigDecimal(content.replace("_", "")).stripTrailingZeros();
    if (number.scale()
        <= (fixedPoint.group(1) == null ? 0 : Integer.parseInt(fixedPoint.group(1)))) {
      return null;
    }
    checkArgument(
        Math.max(number.precision(), number.scale() + 1) <= MAX_PRECISION,
        "'%s' cannot be compared exactly with a %s; write at most %s digits",
        content,
        type,
        MAX_PRECISION);
    return "(" + number.toPlainString() + ")";
  }
}
