package io.lodestar.bench.store;

import io.lodestar.core.usage.NodeUsage;
import java.util.Map;

/** A client of a store, with connections of its own. */
public interface StoreClient extends AutoCloseable {
  /** Creates the table and returns when it accepts writes. */
  void createTable(TableDefinition table);

  void dropTable(TableDefinition table);

  StoreTable openTable(TableDefinition table);

  /**
   * Sends the writes that {@code addWrites} makes on this client's tables as one transaction, and
   * calls their listeners in that order.
   */
  default void sendTransaction(Runnable addWrites) {
    throw new IllegalStateException("the store has no transactions");
  }

  /** Returns, by node, the totals of those that answer. Blocks, and does not throw. */
  default Map<Integer, NodeUsage> fetchNodeUsages() {
    return Map.of();
  }

  @Override
  void close();
}
