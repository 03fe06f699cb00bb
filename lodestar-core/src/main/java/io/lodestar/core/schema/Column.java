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
      Pattern.compile("(\\S+)\\s+(.+?)(\\s+NOT\\s+NULL|\\s+NULL)?", Pattern.CASE_INSENSITIVE);

  /** Matches a comma that is not inside the parentheses of {@code DECIMAL(p,s)}. */
  private static final Pattern SEPARATOR = Pattern.compile(",(?!\\s*\\d+\\s*\\))");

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

  static Stream<String> splitList(String definitions) {
    return SEPARATOR.splitAsStream(definitions);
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
