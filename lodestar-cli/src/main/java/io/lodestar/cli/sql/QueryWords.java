package io.lodestar.cli.sql;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The words of a query, which bound the tables that it can observe. Defining only those saves a
 * round trip and six statements for each other table of the cluster.
 */
final class QueryWords {
  private static final Pattern WORD = Pattern.compile("\\w+");
  private static final List<String> RELATION_SUFFIXES =
      List.of(
          "",
          "_as_of",
          "_changelog",
          "_changelog_since",
          VersionsMacro.SUFFIX,
          AsOfJoinMacro.SUFFIX);

  /** DuckDB's statements, views and functions that list tables or compute a table's name. */
  private static final Pattern CATALOG_WORD =
      Pattern.compile(
          "show|describe|database|information_schema|query|query_table|(duckdb_|pg_|sqlite_|pragma)\\w*",
          Pattern.CASE_INSENSITIVE);

  private final List<String> words;

  QueryWords(String query) {
    words = WORD.matcher(query).results().map(MatchResult::group).distinct().toList();
  }

  boolean readsCatalog() {
    return words.stream().anyMatch(CATALOG_WORD.asMatchPredicate());
  }

  boolean containsWord(String word) {
    return words.stream().anyMatch(word::equalsIgnoreCase);
  }

  /** Returns whether a word names a relation of the table, in any letter case. */
  boolean mentionsTable(String tableName) {
    return RELATION_SUFFIXES.stream().map(tableName::concat).anyMatch(this::containsWord);
  }
}
