package io.lodestar.flink;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;

/** An open {@link TableBinding}, with a client of its own. */
public record TableConnection(Lodestar client, Table table, RowDataCodec codec)
    implements AutoCloseable {
  @Override
  public void close() {
    client.close();
  }
}
