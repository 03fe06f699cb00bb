package io.lodestar.bench.store;

/** A client of a store, with connections of its own. */
public interface StoreClient extends AutoCloseable {
  /** Creates the table and returns when it accepts writes. */
  void createTable(TableDefinition table);

  void dropTable(TableDefinition table);

  StoreTable openTable(TableDefinition table);

  @Override
  void close();
}
