package io.lodestar.modeltest.sql;

import io.lodestar.modeltest.model.ModelColumn;
import java.util.List;
import java.util.Map;

/** A SQL engine that the test sends generated queries to. */
public interface SqlEngine {
  /** Returns the character that delimits identifiers. */
  String getIdentifierQuote();

  /** Returns an expression of the column's type with exactly the given value. */
  String formatLiteral(ModelColumn column, Object value);

  List<Map<String, Object>> runQuery(String query, List<ModelColumn> resultColumns);

  default String quoteName(String name) {
    return getIdentifierQuote() + name + getIdentifierQuote();
  }
}
