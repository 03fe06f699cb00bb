package io.lodestar.testkit.transaction;

/** A row of one of the {@link StockTables}. */
public record StockKey(int tableIndex, long id) {}
