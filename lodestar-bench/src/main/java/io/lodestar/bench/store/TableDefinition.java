package io.lodestar.bench.store;

import java.util.List;
import java.util.Map;

/** What a store needs to create a table. The first {@code keyColumnCount} columns are the key. */
public record TableDefinition(
    String name,
    List<String> columnNames,
    List<ValueType> columnTypes,
    int keyColumnCount,
    int bucketCount,
    int replicaCount,
    Map<String, String> options) {
  public int getColumnCount() {
    return columnNames.size();
  }
}
