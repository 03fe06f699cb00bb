package io.lodestar.bench.lodestar;

import io.lodestar.bench.store.ClientThread;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.store.StoreClient;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.TableDefinition;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.LeadershipProof;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.units.Units;
import io.lodestar.core.usage.NodeUsage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Drives Lodestar through its public client. The clients of a thread share its event loop. */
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
    return new Client(Lodestar.connectToCluster(createConfig(servers, maxRowsPerRequest, options)));
  }

  @Override
  public ClientThread startClientThread(
      String name, String servers, int maxRowsPerRequest, Map<String, String> options) {
    ClientConfig config = createConfig(servers, maxRowsPerRequest, options);
    var environment = NettyEnvironment.forClient(config.toTransportConfig());
    environment.pinFirstCluster();
    return new LoopThread(config, environment, environment.newEventLoop(name));
  }

  private static ClientConfig createConfig(
      String servers, int maxRowsPerRequest, Map<String, String> options) {
    // Otherwise every client would fetch its routing from the first server.
    List<Address> addresses = new ArrayList<>(ClientConfig.of(servers).servers());
    Collections.shuffle(addresses);
    // An event loop cannot wait for buffer space. The workload's max_in_flight bounds the memory.
    ClientConfig config =
        ClientConfig.of(addresses)
            .withMaxRowsPerRequest(maxRowsPerRequest)
            .withBufferBytes(Integer.MAX_VALUE);
    for (Map.Entry<String, String> option : options.entrySet()) {
      String value = option.getValue();
      config =
          switch (option.getKey()) {
            case "credentials" -> config.withCredentialsDirectory(Path.of(value));
            case "leadership_proof" ->
                config.withLeadershipProof(LeadershipProof.valueOf(value.toUpperCase(Locale.ROOT)));
            case "priority" -> config.withPriority(Priority.parse(value));
            case "rack" -> config.withRack(value);
            case "request_timeout" -> config.withRequestTimeout(Units.parseDuration(value));
            case "write_coalescing_interval" ->
                config.withWriteCoalescingInterval(Units.parseDuration(value));
            default ->
                throw new IllegalArgumentException(
                    "unknown client option '"
                        + option.getKey()
                        + "'; expected credentials, leadership_proof, priority, rack, request_timeout or write_coalescing_interval");
          };
    }
    return config;
  }

  private record LoopThread(ClientConfig config, NettyEnvironment environment, EventLoop loop)
      implements ClientThread {
    @Override
    public StoreClient connectClient() {
      return new Client(Lodestar.connectToCluster(config, environment, loop));
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      loop.schedule(delayNanos, task);
    }

    @Override
    public void close() {
      environment.close();
    }
  }

  private static final class Client implements StoreClient {
    private static final long USAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Lodestar client;
    private final TransactionCollector transaction;

    /** Fetched once, because the status of a large cluster is expensive. */
    private List<NodeStatus> nodes = List.of();

    Client(Lodestar client) {
      this.client = client;
      transaction = new TransactionCollector(client);
    }

    @Override
    public void sendTransaction(Runnable addWrites) {
      transaction.sendTransaction(addWrites);
    }

    @Override
    public Map<Integer, NodeUsage> fetchNodeUsages() {
      try {
        nodes = nodes.isEmpty() ? client.getAdmin().getClusterStatus().nodes() : nodes;
      } catch (LodestarException e) {
        // The caller may not monitor the cluster, or a fault has begun.
        return Map.of();
      }
      RpcClient rpc = ClientInternals.getContext(client).getRpc();
      Map<Integer, NodeUsage> usages = new ConcurrentHashMap<>();
      nodes.stream()
          .map(NodeStatus::node)
          .map(
              node ->
                  rpc.call(node.address(), NodeUsage.GET_USAGE, Empty.INSTANCE, USAGE_TIMEOUT_NANOS)
                      .thenAccept(usage -> usages.put(node.id(), usage))
                      .exceptionally(_ -> null))
          .toList()
          .forEach(CompletableFuture::join);
      return usages;
    }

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
      client.getAdmin().dropAndPurgeTable(table.name());
    }

    @Override
    public StoreTable openTable(TableDefinition table) {
      return new LodestarTable(client.openTable(table.name()), table, transaction);
    }

    @Override
    public void close() {
      client.close();
    }
  }
}
