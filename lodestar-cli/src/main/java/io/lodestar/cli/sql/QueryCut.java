package io.lodestar.cli.sql;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.stream.TablePosition;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Fixes the end offsets of a query's tables at one cut, when the first of them is read. DuckDB has
 * bound all relations of a statement by then. Thread-safe.
 */
final class QueryCut {
  private final Lodestar client;
  private final boolean isEnabled;
  private final Set<Table> pendingTables = new LinkedHashSet<>();
  private final Map<Table, TablePosition> endOffsets = new HashMap<>();

  /** Unless it {@code isEnabled}, each table ends where it does when it is first read. */
  QueryCut(Lodestar client, boolean isEnabled) {
    this.client = client;
    this.isEnabled = isEnabled;
  }

  synchronized void addTable(Table table) {
    if (!endOffsets.containsKey(table)) {
      pendingTables.add(table);
    }
  }

  /** Forgets the tables that have been added, but not read. */
  synchronized void clearTables() {
    pendingTables.clear();
  }

  synchronized TablePosition getEndOffsets(Table table) {
    if (!isEnabled) {
      return endOffsets.computeIfAbsent(
          table, _ -> table.newScan().selectColumns().plan().getEndOffsets());
    } else if (!endOffsets.containsKey(table)) {
      pendingTables.add(table);
      List<Table> tables = List.copyOf(pendingTables);
      List<TablePosition> positions = client.findCut(tables);
      for (int index = 0; index < tables.size(); index++) {
        endOffsets.put(tables.get(index), positions.get(index));
      }
      pendingTables.clear();
    }
    return requireNonNull(endOffsets.get(table));
  }
}
