package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupRequests;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.DiscardingConnection;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionNegotiator;
import java.io.Closeable;
import java.net.ConnectException;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Three nodes in virtual time that speak the data protocol for one bucket. They share one state, as
 * if replication were instant, and follow the session rules of {@link WriteRequestWriter}.
 */
final class FakeCluster extends ManualEventLoop implements Environment, Network {
  static final Schema SCHEMA = Schema.parse("id BIGINT, stock BIGINT", "id");
  static final long LATENCY_NANOS = 100_000;

  private static final long EXPIRED = -1;

  enum NodeState {
    UP,
    KILLED,
    PAUSED
  }

  private static final class Session {
    final Map<Long, Long> offsets = new HashMap<>();
    long stamp;
    long nextSequence;
  }

  /** The ids of the applied writes, by offset. */
  final List<Long> appliedIds = new ArrayList<>();

  final List<Integer> writeCountsPerFrame = new ArrayList<>();

  /** The results of the next attempts to drop a table. */
  final ArrayDeque<CompletableFuture<TableInfo>> dropResults = new ArrayDeque<>();

  final NodeState[] nodeStates = {null, NodeState.UP, NodeState.UP, NodeState.UP};
  TableInfo table = new TableInfo(1, new UUID(1, 1), "items", SCHEMA, 1, 3, Map.of());
  long metadataVersion = 1;
  int leaderId = 1;
  boolean dropped;
  Supplier<Refusal> writeRefusals = () -> null;
  BooleanSupplier losesLeadershipAfterApply = () -> false;
  int connectionCount;
  final RpcServer rpc = new RpcServer(this);

  /** Stands for what other threads do while the next caller of {@link #execute} is suspended. */
  Runnable beforeNextExecute = () -> {};

  private final List<FakeConnection> connections = new ArrayList<>();
  private final Map<Long, Session> sessions = new HashMap<>();
  private long stampFloor = Long.MIN_VALUE;

  FakeCluster(long seed) {
    super(new Random(seed));
    rpc.registerImmediate(
        AdminRpcs.GET_GENERATION,
        (request, context) -> new AdminRpcs.Generation(metadataVersion, table.uuid()));
    rpc.register(AdminRpcs.DROP_TABLE, (request, context) -> dropResults.remove());
    rpc.registerImmediate(
        AdminRpcs.GET_ROUTING,
        (request, context) -> {
          if (dropped) {
            throw new RpcException(RpcError.NOT_FOUND, "unknown table");
          }
          var nodes = new TreeMap<Integer, NodeInfo>();
          for (int id = 1; id <= 3; id++) {
            nodes.put(id, new NodeInfo(id, new Address("node", id), "rack", 1));
          }
          return new TableRouting(
              table, metadataVersion, new TreeMap<>(Map.of(0, List.of(1, 2, 3))), nodes);
        });
  }

  /** Returns the virtual time that passed until {@code condition} held. */
  Duration runUntil(BooleanSupplier condition) {
    long startNanos = getNanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(getNanoTime() - startNanos).isLessThan(TimeUnit.MINUTES.toNanos(5));
      runNextTask();
    }
    return Duration.ofNanos(getNanoTime() - startNanos);
  }

  void setNodeState(int nodeId, NodeState state) {
    nodeStates[nodeId] = state;
    for (FakeConnection connection : List.copyOf(connections)) {
      if (connection.nodeId == nodeId && state == NodeState.KILLED) {
        connection.reset(new SocketException("Connection reset"));
      } else {
        connection.serveRequests();
      }
    }
  }

  void expireSessions() {
    sessions.values().forEach(session -> stampFloor = Math.max(stampFloor, session.stamp));
    sessions.clear();
  }

  @Override
  public void execute(Runnable action) {
    Runnable hook = beforeNextExecute;
    beforeNextExecute = () -> {};
    hook.run();
    super.execute(action);
  }

  @Override
  public Connection connect(
      EventLoop loop, Address address, int endpoint, ConnectionListener listener) {
    var connection = new FakeConnection(address.port(), listener);
    connections.add(connection);
    connectionCount++;
    if (nodeStates[address.port()] == NodeState.KILLED) {
      connection.reset(new ConnectException("Connection refused"));
    }
    return connection;
  }

  @Override
  public EventLoop newEventLoop(String name) {
    return this;
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return this;
  }

  @Override
  public Network getNetwork() {
    return this;
  }

  @Override
  public VersionNegotiator getNegotiator() {
    return new VersionNegotiator(Release.CURRENT);
  }

  @Override
  public Closeable listen(Address address, Acceptor acceptor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void halt(String reason, Throwable cause) {
    throw new AssertionError(reason, cause);
  }

  private Refusal checkLeadership(int nodeId) {
    return dropped ? Refusal.UNKNOWN_BUCKET : nodeId != leaderId ? Refusal.NOT_LEADER : null;
  }

  private void serveBatch(int nodeId, WriteRequestBatch batch, ByteWriter response) {
    Refusal refusal = checkLeadership(nodeId);
    refusal = refusal != null ? refusal : writeRefusals.get();
    Session session = sessions.getOrDefault(batch.sessionId(), new Session());
    long nextSequence = Math.max(session.nextSequence, batch.confirmedSequence());
    if (refusal == null
        && !sessions.containsKey(batch.sessionId())
        && batch.sessionStamp() <= stampFloor) {
      Responses.writeWriteRefusal(
          response,
          batch,
          Refusal.SESSION_EXPIRED,
          Math.max(stampFloor + 1, getCurrentTimeMicros()),
          "expired");
      return;
    }
    if (refusal != null || batch.firstSequence() > nextSequence) {
      Responses.writeWriteRefusal(
          response,
          batch,
          refusal == null ? Refusal.SEQUENCE_GAP : refusal,
          leaderId,
          "refused as " + refusal);
      return;
    }
    sessions.put(batch.sessionId(), session);
    session.stamp = Math.max(session.stamp, batch.sessionStamp());
    var operations =
        new ByteReader(batch.frame(), batch.operationsOffset(), batch.operationsLength());
    for (long sequence = batch.firstSequence(); sequence < batch.getEndSequence(); sequence++) {
      byte[] operation = operations.readSizedBytes();
      if (sequence == nextSequence && batch.isExpired(getNanoTime())) {
        session.offsets.put(nextSequence++, EXPIRED);
      } else if (sequence == nextSequence) {
        session.offsets.put(nextSequence++, (long) appliedIds.size());
        appliedIds.add(Bytes.getLong(operation, 2));
      }
    }
    session.nextSequence = nextSequence;
    if (losesLeadershipAfterApply.getAsBoolean()) {
      Responses.writeWriteRefusal(
          response, batch, Refusal.LEADERSHIP_LOST, leaderId, "stepped down");
      return;
    }
    for (long sequence = batch.firstSequence(); sequence < batch.getEndSequence(); sequence++) {
      Long offset = session.offsets.get(sequence);
      if (offset != null) {
        WriteStatus status = offset == EXPIRED ? WriteStatus.EXPIRED : WriteStatus.APPLIED;
        Responses.writeWriteResult(
            response, batch.tag(), sequence, status, Math.max(0, offset), "");
      }
    }
  }

  /** Answers with a row whose value columns all equal its id. */
  private void serveLookup(int nodeId, ByteReader input, ByteWriter response) {
    assertThat(input.readByte()).isEqualTo(LookupRequests.KEY);
    long tag = input.readVarLong();
    assertThat(input.readVarLong()).isEqualTo(table.getGroupId(0));
    int columnCount = Schema.extractVersion(input.readVarInt());
    assertThat(input.readVarInt()).as("timeoutMillis").isNotNegative();
    long id = Bytes.getLong(input.readSizedBytes(), 0);
    Refusal refusal = checkLeadership(nodeId);
    if (refusal != null) {
      Responses.writeLookupRefusal(response, tag, refusal, leaderId, "refused");
      return;
    }
    if (columnCount < table.schema().getColumnCount()) {
      Responses.writeLookupRefusal(
          response,
          tag,
          Refusal.SCHEMA_OUTDATED,
          columnCount,
          table.schema().getColumn(columnCount).toString());
      return;
    }
    var row = new RowBuilder(table.schema());
    IntStream.range(0, table.schema().getColumnCount()).forEach(column -> row.setLong(column, id));
    byte[] value = row.toValue();
    Responses.writeRow(response, tag, id, value, 0, value.length);
  }

  private final class FakeConnection extends DiscardingConnection {
    private final int nodeId;
    private final ConnectionListener listener;
    private final ArrayDeque<byte[]> requests = new ArrayDeque<>();
    private boolean closed;
    private final Connection serverSide =
        new DiscardingConnection() {
          @Override
          public void send(byte[] frame, int offset, int length) {
            byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
            schedule(
                LATENCY_NANOS,
                () -> {
                  if (!closed) {
                    listener.onFrame(FakeConnection.this, copy);
                  }
                });
          }
        };

    FakeConnection(int nodeId, ConnectionListener listener) {
      this.nodeId = nodeId;
      this.listener = listener;
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
      schedule(
          LATENCY_NANOS,
          () -> {
            requests.add(copy);
            serveRequests();
          });
    }

    @Override
    public void close() {
      reset(null);
    }

    void reset(Throwable cause) {
      if (!closed) {
        closed = true;
        connections.remove(this);
        schedule(LATENCY_NANOS, () -> listener.onClose(this, cause));
      }
    }

    void serveRequests() {
      while (!closed && nodeStates[nodeId] == NodeState.UP && !requests.isEmpty()) {
        byte[] frame = requests.remove();
        if (frame[0] == FrameType.RPC_REQUEST) {
          rpc.onFrame(serverSide, frame);
        } else if (frame[0] != FrameType.LOOKUP_NONCE) {
          serverSide.send(serveDataFrame(frame));
        }
      }
    }

    private ByteWriter serveDataFrame(byte[] frame) {
      var response = new ByteWriter();
      response.writeByte(FrameType.RESPONSE);
      if (frame[0] == FrameType.PING) {
        for (RequestKind kind : RequestKind.values()) {
          Responses.writeCredit(response, kind, Long.MAX_VALUE, new long[0]);
        }
      }
      int writeCount = 0;
      for (var input = new ByteReader(frame, 1, frame.length - 1); input.hasRemaining(); ) {
        if (frame[0] == FrameType.WRITE) {
          WriteRequestBatch batch =
              WriteRequestBatch.read(input, Caller.UNRESTRICTED, getNanoTime());
          writeCount += batch.count();
          serveBatch(nodeId, batch, response);
        } else {
          serveLookup(nodeId, input, response);
        }
      }
      if (writeCount > 0) {
        writeCountsPerFrame.add(writeCount);
      }
      return response;
    }
  }
}
