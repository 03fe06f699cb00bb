package io.lodestar.bench.lodestar;

import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.TableDefinition;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.units.Units;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Drives Lodestar through its public client. Each client has its own event loop. */
public final class LodestarAdapter implements StoreAdapter {
  public static final String NAME = "lodestar";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public boolean hasVersions() {
    return true;
  }

  @Override
  public StoreClient connectClient(
      String servers, int maxRowsPerRequest, Map<String, String> options) {
    ClientConfig config = ClientConfig.of(servers).withMaxRowsPerRequest(maxRowsPerRequest);
    for (Map.Entry<String, String> option : options.entrySet()) {
      String value = option.getValue();
      config =
          switch (option.getKey()) {
            case "credentials" -> config.withCredentialsDirectory(Path.of(value));
            case "max_flush_rate" -> config.withMaxFlushRate(Integer.parseInt(value));
            case "request_timeout" -> config.withRequestTimeout(Units.parseDuration(value));
            case "write_coalescing_interval" ->
                config.withWriteCoalescingInterval(Units.parseDuration(value));
            default ->
                throw new IllegalArgumentException(
                    "unknown client option '"
                        + option.getKey()
                        + "'; expected credentials, max_flush_rate, request_timeout or write_coalescing_interval");
          };
    }
    return new Client(Lodestar.connectToCluster(config));
  }

  private record Client(Lodestar client) implements StoreClient {
    @Override
    public void createTable(TableDefinition table) {
      List<Column> columns = new ArrayList<>();
      for (int i = 0; i < table.getColumnCount(); i++) {
        DataType type = DataType.parse(table.columnTypes().get(i).name());
        columns.add(new Column(table.columnNames().get(i), type, true));
      }
      List<String> key = table.columnNames().subList(0, table.keyColumnCount());
      client.createTable(
          new TableSpec(
              table.name(),
              columns,
              key,
              key,
              table.bucketCount(),
              table.replicaCount(),
              table.options()));
      // This returns when every bucket has a leader.
      long[] unused = openTable(table).getEndOffsets();
    }

    @Override
    public void dropTable(TableDefinition table) {
      client.getAdmin().dropTable(table.name());
    }

    @Override
    public StoreTable openTable(TableDefinition table) {
      return new LodestarTable(client.openTable(table.name()), table);
    }

    @Override
    public void close() {
      client.close();
    }
  }
}
