package io.lodestar.flink.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;

/**
 * The planner's description of an operator, such as {@code [2]:Calc(select=[a, (b + 1) AS c])}. A
 * connector cannot access the plan itself.
 *
 * @param kind empty if the description has another form
 * @param attributes without the contents of their string literals; empty if they have another form
 */
public record OperatorDescription(String text, String kind, Map<String, String> attributes) {
  /**
   * The planner does not escape a quote in a literal, so only what follows a quote shows its end.
   */
  private static final Pattern STRING_LITERAL =
      Pattern.compile(
          "(?<![a-z])'(?!w\\$).*?'(?=[),:\\]}]|\\.\\.| (?:[=<>]|(?:AS|AND|OR|IS) ))",
          Pattern.DOTALL);

  private static final Pattern OPERATOR =
      Pattern.compile("(?:\\[\\d+]:)?(\\w+)\\((.*)\\)", Pattern.DOTALL);
  private static final Pattern ATTRIBUTE = Pattern.compile("(\\w+)=\\[(.*)]", Pattern.DOTALL);
  private static final String ALIAS_SEPARATOR = " AS ";

  /** The planner does not quote a column's name, so these would read as syntax. */
  private static final Pattern AMBIGUOUS_NAME =
      Pattern.compile("['()\\[\\]{},]|" + ALIAS_SEPARATOR);

  public static OperatorDescription parse(String text) {
    Matcher operator = OPERATOR.matcher(STRING_LITERAL.matcher(text).replaceAll("''"));
    if (!operator.matches()) {
      return new OperatorDescription(text, "", Map.of());
    }
    Map<String, String> attributes = new HashMap<>();
    for (String item : splitOutsideBrackets(operator.group(2), ", ")) {
      Matcher attribute = ATTRIBUTE.matcher(item);
      if (!attribute.matches()) {
        return new OperatorDescription(text, operator.group(1), Map.of());
      }
      attributes.put(attribute.group(1), attribute.group(2));
    }
    return new OperatorDescription(text, operator.group(1), attributes);
  }

  public static OperatorDescription of(Transformation<?> node) {
    OperatorDescription parsed = parse(String.valueOf(node.getDescription()));
    return hasAmbiguousName(node)
            || node.getInputs().stream().anyMatch(OperatorDescription::hasAmbiguousName)
        ? new OperatorDescription(parsed.text, parsed.kind, Map.of())
        : parsed;
  }

  private static boolean hasAmbiguousName(Transformation<?> node) {
    return node.getOutputType() instanceof InternalTypeInfo<?> type
        && type.toLogicalType() instanceof RowType row
        && row.getFieldNames().stream().anyMatch(AMBIGUOUS_NAME.asPredicate());
  }

  public List<String> listStringLiterals() {
    return STRING_LITERAL.matcher(text).results().map(match -> match.group()).toList();
  }

  /** Returns the values of all attributes. */
  public String joinAttributes() {
    return String.join(" ", attributes.values());
  }

  /** Returns an empty string for a missing attribute. */
  public String getAttribute(String name) {
    return attributes.getOrDefault(name, "");
  }

  /** Returns the expression of each output column. */
  public List<String> getExpressions() {
    return splitColumns().stream().map(parts -> parts.get(0)).toList();
  }

  public List<String> getColumnNames() {
    return splitColumns().stream().map(parts -> parts.get(parts.size() - 1)).toList();
  }

  private List<List<String>> splitColumns() {
    return splitOutsideBrackets(attributes.getOrDefault("select", getAttribute("fields")), ", ")
        .stream()
        .map(column -> splitOutsideBrackets(column, ALIAS_SEPARATOR))
        .filter(parts -> !parts.isEmpty())
        .toList();
  }

  public static List<String> splitOutsideBrackets(String text, String separator) {
    List<String> parts = new ArrayList<>();
    int startIndex = 0;
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if ("([{".indexOf(character) >= 0) {
        depth++;
      } else if (")]}".indexOf(character) >= 0) {
        depth--;
      } else if (depth == 0 && index >= startIndex && text.startsWith(separator, index)) {
        parts.add(text.substring(startIndex, index));
        startIndex = index + separator.length();
      }
    }
    if (!text.isEmpty()) {
      parts.add(text.substring(startIndex));
    }
    return parts;
  }
}
