package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.raft.Placement;
import io.lodestar.server.network.SendWindows;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.wal.SharedWal;
import io.lodestar.storage.wal.Wal;
import io.lodestar.storage.wal.WalConfig;
import io.lodestar.storage.wal.Witness;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures three one-shard hosts in one process, with real sockets and fsyncs, at a fixed rate of
 * small entries. It is not part of the test run; see docs/reference/performance.md.
 */
class ReplicationBenchmark {
  private static final int SERVER_COUNT = 3;
  private static final int GROUP_COUNT = Integer.getInteger("groups", 100);
  private static final int ENTRIES_PER_SECOND = Integer.getInteger("rate", 100_000);
  private static final int PAYLOAD_BYTES = 200;
  private static final Duration PHASE = Duration.ofSeconds(8);

  private final List<NodeInfo> nodes = new ArrayList<>();

  @Test
  void measureCommitLatencyAndCpu(@TempDir Path directory) throws Exception {
    for (int id = 1; id <= SERVER_COUNT; id++) {
      try (var socket = new ServerSocket(0)) {
        nodes.add(new NodeInfo(id, new Address("127.0.0.1", socket.getLocalPort()), "", 1));
      }
    }
    List<Server> servers = new ArrayList<>();
    for (NodeInfo node : nodes) {
      servers.add(new Server(node, directory.resolve("node" + node.id())));
    }
    Thread.sleep(PHASE);
    servers.forEach(Server::takeSample);
    Thread.sleep(PHASE);
    List<Sample> samples = servers.stream().map(Server::takeSample).toList();
    servers.forEach(server -> server.environment.close());

    long[] latencies =
        samples.stream()
            .flatMapToLong(sample -> LongStream.of(sample.latencies))
            .sorted()
            .toArray();
    assertThat(latencies).isNotEmpty();
    System.out.printf(
        "groups=%d entries/s=%d p50=%.2f ms p99=%.2f ms, CPU per loop=%.2f cores%n",
        GROUP_COUNT,
        latencies.length / PHASE.toSeconds(),
        latencies[latencies.length / 2] / 1e6,
        latencies[(int) (latencies.length * 0.99)] / 1e6,
        samples.stream().mapToLong(Sample::cpuNanos).average().orElseThrow() / PHASE.toNanos());
  }

  private record Sample(long[] latencies, long cpuNanos) {}

  private final class Server implements Network.Acceptor {
    private final NettyEnvironment environment =
        NettyEnvironment.forServer(TransportConfig.DEFAULT);
    private final EventLoop loop = environment.newEventLoop("shard");
    private final List<Replica> leaders = new ArrayList<>();
    private final LongArrayList latencies = new LongArrayList();
    private final ReplicaHost host;
    private long sampledCpuNanos;
    private long dueNanos = loop.getNanoTime();

    Server(NodeInfo node, Path directory) throws IOException {
      Wal wal =
          SharedWal.open(
              new WalConfig(directory, 32 << 20, 8L << 30, 32 << 20),
              new DiskScheduler(environment, new LocalDisk()),
              new Witness(new MemoryDisk(), Path.of("/witness")),
              environment,
              loop,
              1);
      host = CompletableFuture.supplyAsync(() -> openHost(node, wal), loop).join();
      environment.getNetwork().listen(node.address(), this);
      loop.execute(this::proposeDueEntries);
    }

    @Override
    public EventLoop getEventLoop(int endpoint) {
      return loop;
    }

    @Override
    public ConnectionListener accept(int endpoint, Connection connection) {
      return host.acceptPeer(connection);
    }

    @CanIgnoreReturnValue
    Sample takeSample() {
      return CompletableFuture.supplyAsync(
              () -> {
                long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                var sample = new Sample(latencies.toLongArray(), cpuNanos - sampledCpuNanos);
                sampledCpuNanos = cpuNanos;
                latencies.clear();
                return sample;
              },
              loop)
          .join();
    }

    private ReplicaHost openHost(NodeInfo node, Wal wal) {
      var opened =
          new RaftReplicaHost(
              environment,
              loop,
              wal,
              new ShardIdentity(new UUID(0, 0), node, 0),
              id -> nodes.get(id - 1),
              ReplicationOptions.DEFAULT,
              ReplicationMemory.withFixedLimit(64 << 20),
              new SendWindows());
      for (int group = 0; group < GROUP_COUNT; group++) {
        List<Integer> voters = List.of(1 + group % 3, 1 + (group + 1) % 3, 1 + (group + 2) % 3);
        opened.openReplica(group, new Placement(1, voters, true), LatencyRecorder::new);
      }
      return opened;
    }

    /** Each payload holds the time at which it was due, so that no delay goes unmeasured. */
    private void proposeDueEntries() {
      for (long now = loop.getNanoTime(); dueNanos < now; ) {
        if (!leaders.isEmpty()) {
          byte[] payload = new byte[PAYLOAD_BYTES];
          Bytes.putLong(payload, 0, dueNanos);
          leaders.get(loop.getRandom().nextInt(leaders.size())).propose(payload);
        }
        dueNanos += TimeUnit.SECONDS.toNanos(SERVER_COUNT) / ENTRIES_PER_SECOND;
      }
      loop.schedule(Math.max(200_000, dueNanos - loop.getNanoTime()), this::proposeDueEntries);
    }

    private final class LatencyRecorder implements StateMachine {
      private final Replica replica;

      LatencyRecorder(Replica replica) {
        this.replica = replica;
      }

      @Override
      public long getAppliedIndex() {
        return 0;
      }

      @Override
      public void apply(long index, byte[] payload) {
        if (replica.isLeader()) {
          latencies.add(loop.getNanoTime() - Bytes.getLong(payload, 0));
        }
      }

      @Override
      public void onLeadershipGained(long term) {
        leaders.add(replica);
      }

      @Override
      public void onLeadershipLost() {
        leaders.remove(replica);
      }

      @Override
      public void installSnapshot(long index, byte[] payload) {}
    }
  }
}
