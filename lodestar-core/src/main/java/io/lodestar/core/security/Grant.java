package io.lodestar.core.security;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Locale;

/**
 * A permission on the tables that match a pattern, written {@code read:orders}. A pattern is a
 * table name, or a prefix followed by {@code *}.
 */
public record Grant(Permission permission, String tablePattern) {
  /** The pattern that matches every table, and the scope of operations on the whole cluster. */
  public static final String ALL_TABLES = "*";

  public Grant {
    checkArgument(
        tablePattern.matches("[^*\\s,:]+\\*?|\\*"),
        "table pattern '%s' is invalid; expected NAME, PREFIX* or *",
        tablePattern);
  }

  /** Parses {@code PERMISSION:PATTERN}, such as {@code read:orders}. */
  public static Grant parse(String text) {
    checkArgument(
        text.matches("(monitor|read|write|admin):.*"),
        "grant '%s' is invalid; expected monitor:TABLE, read:TABLE, write:TABLE or admin:TABLE",
        text);
    int separator = text.indexOf(':');
    return new Grant(
        Permission.valueOf(text.substring(0, separator).toUpperCase(Locale.ROOT)),
        text.substring(separator + 1));
  }

  boolean allows(Permission required, String tableName) {
    boolean implied =
        permission == required
            || (permission == Permission.READ && required == Permission.MONITOR)
            || permission == Permission.NODE
            || (permission == Permission.ADMIN && required != Permission.NODE);
    return implied && matchesTable(tableName);
  }

  private boolean matchesTable(String tableName) {
    return tablePattern.endsWith("*")
        ? tableName.regionMatches(0, tablePattern, 0, tablePattern.length() - 1)
        : tableName.equals(tablePattern);
  }

  @Override
  public String toString() {
    return permission.name().toLowerCase(Locale.ROOT) + ":" + tablePattern;
  }
}
