package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A named, typed column. Names that start with an underscore are reserved for history columns. */
public record Column(String name, DataType type, boolean nullable) {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z][A-Za-z0-9_]*");
  private static final Pattern DEFINITION_SYNTAX =
      Pattern.compile(
          "(\\S+)\\s+(.+?)(\\s+NOT\\s+NULL|\\s+NULL)?", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  public Column {
    checkName("column", name);
  }

  /** Parses {@code name TYPE [NOT NULL]}. */
  public static Column parse(String definition) {
    Matcher matcher = DEFINITION_SYNTAX.matcher(definition.trim());
    checkArgument(
        matcher.matches(),
        "invalid column definition '%s'; expected NAME TYPE [NOT NULL]",
        definition.trim());
    String constraint = matcher.group(3);
    boolean nullable = constraint == null || constraint.trim().equalsIgnoreCase("NULL");
    return new Column(matcher.group(1), DataType.parse(matcher.group(2)), nullable);
  }

  /**
   * Parses comma-separated definitions, such as {@code sku STRING, price DECIMAL(10,2) NOT NULL}.
   */
  public static List<Column> parseList(String definitions) {
    return splitList(definitions).map(Column::parse).toList();
  }

  /** Splits at the commas outside brackets. The text may end with a comma. */
  static Stream<String> splitList(String definitions) {
    Stream.Builder<String> parts = Stream.builder();
    int start = 0;
    int depth = 0;
    for (int index = 0; index < definitions.length(); index++) {
      char character = definitions.charAt(index);
      if (character == '(' || character == '<') {
        depth++;
      } else if (character == ')' || character == '>') {
        depth--;
      } else if (character == ',' && depth == 0) {
        parts.add(definitions.substring(start, index));
        start = index + 1;
      }
    }
    if (start == 0 || start < definitions.length()) {
      parts.add(definitions.substring(start));
    }
    return parts.build();
  }

  /** The inverse of {@link #parseList}. */
  public static String formatList(List<Column> columns) {
    return columns.stream().map(Column::toString).collect(Collectors.joining(", "));
  }

  /** Checks that {@code name} is an identifier that is safe in SQL, paths and URLs. */
  public static void checkName(String objectKind, String name) {
    checkArgument(
        name.length() <= Limits.MAX_NAME_LENGTH && NAME_SYNTAX.matcher(name).matches(),
        "invalid %s name '%s'; expected a letter, then letters, digits or underscores, %s characters at most",
        objectKind,
        name,
        Limits.MAX_NAME_LENGTH);
  }

  public Column withType(DataType newType) {
    return newType.equals(type) ? this : new Column(name, newType, nullable);
  }

  @Override
  public String toString() {
    return name + " " + type + (nullable ? "" : " NOT NULL");
  }
}
