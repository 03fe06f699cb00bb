package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupRequests;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Measures the CPU time of a client's loop for few and many nodes, on real connections to a stub
 * that has no rows.
 */
class ConnectionCountBenchmark {
  private static final int BUCKETS_PER_NODE = 64;
  private static final int MEASURED_MILLIS = 3000;
  private static final int LOOKUPS_PER_MILLI = Integer.getInteger("lookups.perMilli", 50);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void measureLookups() throws IOException {
    for (int nodeCount : new int[] {10, 10, 1000}) {
      measureCluster(nodeCount, /* hasDeadRack= */ false);
    }
    measureCluster(1000, /* hasDeadRack= */ true);
  }

  private void measureCluster(int nodeCount, boolean hasDeadRack) throws IOException {
    try (var stubEnvironment = NettyEnvironment.forClient(TransportConfig.DEFAULT);
        var environment = NettyEnvironment.forClient(TransportConfig.DEFAULT)) {
      Address address = startStub(stubEnvironment, nodeCount, hasDeadRack);
      EventLoop loop = environment.newEventLoop("client");
      try (Lodestar client =
          Lodestar.connectToCluster(ClientConfig.of(List.of(address)), environment, loop)) {
        Table table = client.openTable("t");
        runLookups(table, loop, 1, LOOKUPS_PER_MILLI);
        System.out.printf(
            "%d nodes, dead rack %b: %s%n",
            nodeCount, hasDeadRack, runLookups(table, loop, 1, LOOKUPS_PER_MILLI));
        System.out.printf(
            "%d nodes, dead rack %b: %s%n",
            nodeCount, hasDeadRack, runLookups(table, loop, 100, 1));
      }
    }
  }

  /**
   * Submits {@code batchSize} random keys in every {@code intervalMillis}, and describes their
   * cost.
   */
  private String runLookups(Table table, EventLoop loop, int intervalMillis, int batchSize) {
    long startCpuNanos = readCpuNanos(loop);
    long startNanos = System.nanoTime();
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int millis = 0; millis < MEASURED_MILLIS; millis += intervalMillis) {
      long dueNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(millis);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      List<Row> keys = random.longs(batchSize).mapToObj(id -> Row.of("id", id)).toList();
      latencies.add(table.lookupRowsAsync(keys).thenApply(unused -> System.nanoTime() - dueNanos));
    }
    long[] sortedNanos = latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    return String.format(
        "%d lookups/s, %.1f us of CPU each, p99 %.1f ms",
        1000 * batchSize / intervalMillis,
        (readCpuNanos(loop) - startCpuNanos) / 1e3 / sortedNanos.length / batchSize,
        sortedNanos[sortedNanos.length * 99 / 100] / 1e6);
  }

  private static long readCpuNanos(EventLoop loop) {
    return CompletableFuture.supplyAsync(
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop)
        .join();
  }

  /**
   * All live nodes share one address. A dead rack is every tenth node, at an address that closes
   * each connection.
   */
  private static Address startStub(Environment environment, int nodeCount, boolean hasDeadRack)
      throws IOException {
    EventLoop loop = environment.newEventLoop("stub");
    var rpc = new RpcServer(loop);
    Address live =
        listen(
            environment,
            loop,
            (connection, frame) -> {
              if (frame[0] == FrameType.RPC_REQUEST) {
                rpc.onFrame(connection, frame);
              } else {
                connection.send(answerFrame(frame));
              }
            });
    Address dead = listen(environment, loop, (connection, frame) -> connection.close());
    var table =
        new TableInfo(
            1,
            new UUID(0, 0),
            "t",
            Schema.parse("id BIGINT", "id"),
            BUCKETS_PER_NODE * nodeCount,
            2,
            Map.of());
    SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    for (int id = 1; id <= nodeCount; id++) {
      nodes.put(id, new NodeInfo(id, hasDeadRack && id % 10 == 0 ? dead : live, "", 1));
    }
    SortedMap<Integer, List<Integer>> replicas = new TreeMap<>();
    for (int bucket = 0; bucket < table.bucketCount(); bucket++) {
      replicas.put(bucket, List.of(1 + bucket % nodeCount, 1 + (bucket + 1) % nodeCount));
    }
    var routing = new TableRouting(table, 1, replicas, nodes);
    rpc.registerImmediate(AdminRpcs.GET_ROUTING, (request, context) -> routing);
    return live;
  }

  private static Address listen(
      Environment environment, EventLoop loop, BiConsumer<Connection, byte[]> handler)
      throws IOException {
    Address address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
    var listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            handler.accept(connection, frame);
          }

          @Override
          public void onClose(Connection connection, Throwable cause) {}
        };
    environment.getNetwork().listen(address, Network.Acceptor.ofListener(loop, listener));
    return address;
  }

  private static ByteWriter answerFrame(byte[] frame) {
    var response = new ByteWriter();
    response.writeByte(FrameType.RESPONSE);
    if (frame[0] == FrameType.PING) {
      Responses.writeCredit(response, RequestKind.LOOKUP, Long.MAX_VALUE, new long[0]);
    }
    for (var input = new ByteReader(frame, 1, frame.length - 1); input.hasRemaining(); ) {
      assertThat(input.readByte()).isEqualTo(LookupRequests.KEY);
      Responses.writeNoRow(response, input.readVarLong());
      assertThat(GroupIds.getTableId(input.readVarLong())).isEqualTo(1);
      assertThat(Schema.extractVersion(input.readVarInt())).isEqualTo(1);
      assertThat(input.readSizedBytes()).hasSize(Long.BYTES);
    }
    return response;
  }
}
