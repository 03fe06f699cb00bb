package io.lodestar.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.raft.Placement;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.replication.RaftReplicaHost;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.replication.ReplicationMemory;
import io.lodestar.server.replication.ReplicationOptions;
import io.lodestar.server.replication.ShardIdentity;
import io.lodestar.server.replication.StateMachine;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.wal.SharedWal;
import io.lodestar.storage.wal.Wal;
import io.lodestar.storage.wal.WalConfig;
import io.lodestar.storage.wal.Witness;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Replica hosts with real WALs on a simulated network, whose state machines count commands. */
final class HostCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** Remembers the ids of the applied commands. */
  static final class ListMachine implements StateMachine {
    final Replica replica;
    final LongArrayList commands = new LongArrayList();
    final Map<Long, Long> proposals = new HashMap<>();
    private final LongArrayList acknowledged;
    long appliedIndex;

    ListMachine(Replica replica, LongArrayList acknowledged) {
      this.replica = replica;
      this.acknowledged = acknowledged;
    }

    void propose(long command) {
      proposals.put(replica.propose(encode(LongArrayList.of(command))), command);
    }

    void compactLog() {
      replica.compactLog(appliedIndex, encode(commands));
    }

    @Override
    public long getAppliedIndex() {
      return 0;
    }

    @Override
    public void apply(long index, byte[] payload) {
      long command = Bytes.getLong(payload, 0);
      appliedIndex = index;
      commands.add(command);
      if (replica.isLeader()) {
        assertThat(proposals.remove(index)).isEqualTo(command);
        acknowledged.add(command);
      }
    }

    @Override
    public void onLeadershipGained(long term) {}

    @Override
    public void onLeadershipLost() {
      proposals.clear();
    }

    @Override
    public void installSnapshot(long index, byte[] payload) {
      appliedIndex = index;
      commands.clear();
      for (int offset = 0; offset < payload.length; offset += Long.BYTES) {
        commands.add(Bytes.getLong(payload, offset));
      }
    }

    private static byte[] encode(LongArrayList values) {
      var out = new ByteWriter();
      values.forEach(out::writeLong);
      return out.toByteArray();
    }
  }

  /** One node with one shard. */
  final class Server {
    final NodeInfo info;
    final List<ListMachine> machines = new ArrayList<>();
    MemoryDisk disk = new MemoryDisk();
    MemoryDisk witnessDisk = new MemoryDisk();
    SimulatedProcess process;
    ReplicaHost host;

    Server(int id) {
      info = new NodeInfo(id, new Address("node" + id, 7400), "", 1);
    }

    String getHostName() {
      return info.address().host();
    }

    void start() throws IOException {
      process = simulation.startProcess(getHostName());
      EventLoop loop = process.newEventLoop("shard");
      Wal wal =
          SharedWal.open(
              new WalConfig(Path.of("/wal"), bufferBytes, 1 << 30, bufferBytes),
              new DiskScheduler(process, disk),
              new Witness(witnessDisk, Path.of("/witness")),
              process,
              loop,
              loop.getRandom().nextLong());
      host =
          new RaftReplicaHost(
              process,
              loop,
              wal,
              new ShardIdentity(new UUID(1, 2), info, 0),
              id -> servers.get(id - 1).info,
              ReplicationOptions.DEFAULT,
              ReplicationMemory.withFixedLimit(64 << 20),
              new SendWindows());
      process
          .getNetwork()
          .listen(
              info.address(),
              new Network.Acceptor() {
                @Override
                public EventLoop getEventLoop(int endpoint) {
                  return loop;
                }

                @Override
                public ConnectionListener accept(int endpoint, Connection connection) {
                  return host.acceptPeer(connection);
                }
              });
      machines.clear();
      for (int group = 0; group < placements.size(); group++) {
        LongArrayList acknowledged = acknowledgedCommands.get(group);
        machines.add(
            host.openReplica(
                group, placements.get(group), replica -> new ListMachine(replica, acknowledged)));
      }
    }

    void cutPower() {
      process.cutPower();
      disk.losePower(simulation.getRandom());
      witnessDisk = new MemoryDisk();
    }

    long countLedGroups() {
      return machines.stream().filter(machine -> machine.replica.isLeader()).count();
    }
  }

  final Simulation simulation;
  final List<Server> servers = new ArrayList<>();
  final List<Placement> placements = new ArrayList<>();
  final List<LongArrayList> acknowledgedCommands = new ArrayList<>();

  /** The size of a WAL segment and of the WAL's cache. */
  private final int bufferBytes;

  private long nextCommand;

  /** Places every group on the first three nodes, with the preferred leaders in rotation. */
  HostCluster(long seed, int nodeCount, int groupCount, int bufferBytes) throws IOException {
    this.bufferBytes = bufferBytes;
    simulation = new Simulation(seed);
    for (int group = 0; group < groupCount; group++) {
      List<Integer> voters = List.of(1 + group % 3, 1 + (group + 1) % 3, 1 + (group + 2) % 3);
      placements.add(new Placement(1, voters, true));
      acknowledgedCommands.add(new LongArrayList());
    }
    for (int id = 1; id <= nodeCount; id++) {
      servers.add(new Server(id));
    }
    for (Server server : servers) {
      server.start();
    }
    awaitLeaders();
  }

  /** Returns the state machine of the leader with the highest term, or null. */
  ListMachine findLeader(int group) {
    ListMachine leader = null;
    for (Server server : servers) {
      ListMachine machine = server.machines.get(group);
      if (server.process.isRunning()
          && machine.replica.isLeader()
          && (leader == null || machine.replica.getTerm() > leader.replica.getTerm())) {
        leader = machine;
      }
    }
    return leader;
  }

  void awaitLeaders() {
    simulation.runUntil(
        "every group has a leader",
        TIMEOUT,
        () -> IntStream.range(0, placements.size()).allMatch(group -> findLeader(group) != null));
  }

  void propose(ListMachine leader) {
    leader.propose(nextCommand++);
  }

  /** Returns the simulated time that {@code action} takes. */
  Duration measure(Runnable action) {
    long startNanos = simulation.getNanoTime();
    action.run();
    return Duration.ofNanos(simulation.getNanoTime() - startNanos);
  }
}
