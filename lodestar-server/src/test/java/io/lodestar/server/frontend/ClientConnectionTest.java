package io.lodestar.server.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import io.lodestar.core.admin.Quota;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupRequests;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.DiscardingConnection;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.bucket.HistoryFence;
import io.lodestar.server.bucket.IndexRecovery;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.quota.NodeQuotas;
import io.lodestar.server.replication.LoopSteps;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.shard.Shard;
import io.lodestar.server.shard.ShardOptions;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests a connection and its {@link ShardChannel}s. The two shards have no buckets, and each has a
 * loop that runs only when a test asks.
 */
class ClientConnectionTest {
  private record SentFrame(long millis, int shardIndex, int type) {}

  private static final long INTERVAL_NANOS = Duration.ofMillis(8).toNanos();

  /** A shard answers a ping of any length with one byte. */
  private static final int LARGE_PING_BYTES = ShardChannel.MAX_TRANSIT_BYTES;

  /** So many large pings reach {@link ShardRoute}'s limit of 32 MiB. */
  private static final int BACKLOG_PING_COUNT = 128;

  private final MemoryBudget memory = new MemoryBudget(1 << 30);
  private final NodeQuotas quotas = new NodeQuotas();
  private final ManualEventLoop networkLoop = createLoop();
  private final List<ManualEventLoop> shardLoops = List.of(createLoop(), createLoop());
  private final List<ShardRoute> routes = List.of(createRoute(0), createRoute(1));
  private final RecordingSocket socket = new RecordingSocket();

  @BeforeEach
  void pingBothShards() {
    socket.receivePings(0, 1, 1);
    socket.receivePings(1, 1, 1);
    runAllLoops();
    socket.frames.clear();
  }

  @Test
  void deferredResultsLeaveTogetherAfterInterval() {
    deferResult(0, 1);
    networkLoop.runFor(Duration.ofMillis(3));
    deferResult(1, 1);
    networkLoop.runFor(Duration.ofSeconds(1));

    assertThat(socket.frames).containsExactly(createResponse(8, 0), createResponse(8, 1));
  }

  @Test
  void deferredResultsLeaveWithResponseOfAnotherShard() {
    deferResult(1, 1);
    networkLoop.runFor(Duration.ofMillis(3));
    socket.receivePings(0, 1, 1);
    runAllLoops();
    networkLoop.runFor(Duration.ofSeconds(1));

    assertThat(socket.frames)
        .containsExactly(createResponse(3, 1), new SentFrame(3, 0, FrameType.PONG));
  }

  @Test
  void deferredResultsLeaveWithResponseOfNetworkThread() {
    deferResult(1, 1);
    networkLoop.runFor(Duration.ofMillis(3));
    var frame = new ByteWriter();
    frame.writeByte(FrameType.RESPONSE);
    socket.connection.sendResponse(0, frame);
    networkLoop.runFor(Duration.ofSeconds(1));

    assertThat(socket.frames).containsExactly(createResponse(3, 1), createResponse(3, 0));
  }

  @Test
  void largeResultsAreNotDeferred() {
    deferResult(0, 8 << 10);
    assertThat(socket.frames).isEmpty();

    deferResult(1, 8 << 10);
    assertThat(socket.frames).containsExactly(createResponse(0, 0), createResponse(0, 1));
  }

  @Test
  void pausesReadingWhileShardIsBacklogged() {
    socket.receivePings(1, BACKLOG_PING_COUNT - 1, LARGE_PING_BYTES);
    assertThat(socket.isReading).isTrue();
    socket.receivePings(1, 1, LARGE_PING_BYTES);
    assertThat(socket.isReading).isFalse();

    runAllLoops();
    assertThat(socket.isReading).isTrue();
  }

  @Test
  void backlogPausesOnlyConnectionsThatReachMaxTransitBytes() {
    socket.receivePings(1, BACKLOG_PING_COUNT, LARGE_PING_BYTES);
    var otherSocket = new RecordingSocket();
    otherSocket.receivePings(0, 1, LARGE_PING_BYTES);
    otherSocket.receivePings(1, 1, LARGE_PING_BYTES / 2);
    otherSocket.connection.onWritable(otherSocket);
    assertThat(otherSocket.isReading).isTrue();

    otherSocket.receivePings(1, 1, LARGE_PING_BYTES / 2);
    assertThat(otherSocket.isReading).isFalse();
  }

  @Test
  void resumesReadingOnlyWhenNoShardIsBacklogged() {
    socket.receivePings(0, BACKLOG_PING_COUNT, LARGE_PING_BYTES);
    socket.receivePings(1, BACKLOG_PING_COUNT, LARGE_PING_BYTES);
    shardLoops.get(0).runDueTasks();
    networkLoop.runDueTasks();
    assertThat(socket.isReading).isFalse();

    runAllLoops();
    assertThat(socket.isReading).isTrue();
  }

  @Test
  void pausesReadingAndPongsWhileSocketIsNotWritable() {
    socket.isWritable = false;
    socket.receivePings(0, 1, 1);
    runAllLoops();
    assertThat(socket.isReading).isFalse();
    socket.receivePings(1, 1, 1);
    runAllLoops();
    assertThat(socket.listPongShards()).containsExactly(0);

    socket.isWritable = true;
    socket.connection.onWritable(socket);
    assertThat(socket.isReading).isTrue();
    socket.receivePings(1, 1, 1);
    runAllLoops();
    assertThat(socket.listPongShards()).containsExactly(0, 1);
  }

  @Test
  void shardQueuesAtMostMaxTransitBytesWhileNetworkLoopIsBehind() {
    socket.receivePings(1, ShardChannel.MAX_TRANSIT_BYTES + 100, 1);
    shardLoops.get(1).runDueTasks();
    networkLoop.runDueTasks();
    assertThat(socket.listPongShards()).hasSize(ShardChannel.MAX_TRANSIT_BYTES);

    // Tasks that found the channel congested wait for this notification.
    assertThat(shardLoops.get(1).hasDueTask()).as("the shard is notified").isTrue();
    socket.receivePings(1, 1, 1);
    runAllLoops();
    assertThat(socket.listPongShards()).hasSize(ShardChannel.MAX_TRANSIT_BYTES + 1);
  }

  @Test
  void closeReachesEachShardAfterItsFrames() {
    socket.receiveFrame(0, createLookupFrame());
    socket.receiveFrame(1, createLookupFrame());
    assertThat(routes).allMatch(route -> route.getLookupBytes() > 0);
    socket.connection.onClose(socket, null);
    runAllLoops();

    // A shard that has seen the close sends only empty frames.
    assertThat(socket.refusalShards).containsExactly(0, 1);
    assertThat(routes).allMatch(route -> route.getLookupBytes() == 0);
    assertThat(memory.getUsedBytes(MemoryPool.RESPONSE_BUFFERS)).isZero();
  }

  @Test
  void closedShardClosesConnectionAfterDeferredResults() {
    deferResult(0, 1);
    routes.get(1).getShard().close(() -> {});
    socket.receivePings(1, 1, 1);
    runAllLoops();

    assertThat(socket.frames).containsExactly(createResponse(0, 0));
    assertThat(socket.isClosed).isTrue();
  }

  @Test
  void peerFrameClosesConnectionAndLaterFramesAreIgnored() {
    socket.receiveFrame(1, new byte[] {FrameType.PEER_HELLO});
    socket.receivePings(1, 1, 1);
    runAllLoops();

    assertThat(socket.malformedCause).hasMessage("unknown frame type " + FrameType.PEER_HELLO);
    assertThat(socket.frames).isEmpty();
  }

  @Test
  void quotaThatLowersPriorityClosesConnectionAndAppliesToTheNext() {
    quotas.updateQuotas(List.of(new Quota("job", null, null, Priority.LOW)), 1, 0);
    socket.receivePings(0, 1, 1);
    assertThat(socket.isClosed).isTrue();

    var nextSocket = new RecordingSocket();
    nextSocket.receivePings(0, 1, 1);
    runAllLoops();
    nextSocket.receiveFrame(0, createLookupFrame());
    assertThat(nextSocket.isClosed).isFalse();
    assertThat(routes.get(0).getLookupCredit(Priority.LOW).getUsedBytes()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 127})
  void refusesUnknownShardIndex(int shardIndex) {
    assertThatThrownBy(() -> socket.receivePings(shardIndex, 1, 1))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("shard=" + shardIndex + " is outside 0..1");
  }

  private void deferResult(int shardIndex, int length) {
    byte[] frame = new byte[length];
    frame[0] = FrameType.RESPONSE;
    socket.connection.deferResponse(shardIndex, frame, INTERVAL_NANOS);
  }

  private void runAllLoops() {
    do {
      shardLoops.forEach(ManualEventLoop::runDueTasks);
      networkLoop.runDueTasks();
    } while (shardLoops.stream().anyMatch(ManualEventLoop::hasDueTask));
  }

  private static SentFrame createResponse(long millis, int shardIndex) {
    return new SentFrame(millis, shardIndex, FrameType.RESPONSE);
  }

  private static byte[] createLookupFrame() {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.LOOKUP);
    LookupRequests.writeKeyLookup(frame, 1, 1, 0, 1000, new byte[1]);
    return frame.toByteArray();
  }

  private static ManualEventLoop createLoop() {
    return new ManualEventLoop(new SplittableRandom(1)) {
      // Ends an iteration after each task.
      @Override
      public void executeBeforeFlush(Runnable task) {
        schedule(-1, task);
      }
    };
  }

  private ShardRoute createRoute(int shardIndex) {
    ManualEventLoop loop = shardLoops.get(shardIndex);
    var shard =
        new Shard(
            loop,
            new ClusterClock(loop),
            new NodeInfo(1, new Address("node", 1), "rack", shardLoops.size()),
            shardIndex,
            createStub(Wal.class, Map.of()),
            createStub(ShardIndex.class, Map.of()),
            createStub(ReplicaHost.class, Map.of("getAdmissionSteps", new LoopSteps(loop))),
            createStub(IndexRecovery.class, Map.of()),
            createStub(HistoryFence.class, Map.of()),
            new ShardOptions(0, 1 << 30, memory, Duration.ofHours(1), Duration.ofHours(1)));
    return new ShardRoute(shard, networkLoop, memory, shardLoops.size());
  }

  /** Methods that {@code results} does not name return their type's default value. */
  private static <T> T createStub(Class<T> type, Map<String, Object> results) {
    return Reflection.newProxy(
        type,
        (_, method, _) ->
            results.getOrDefault(method.getName(), Defaults.defaultValue(method.getReturnType())));
  }

  private final class RecordingSocket extends DiscardingConnection {
    // A lookup that finds no bucket needs no prover.
    @SuppressWarnings("NullAway")
    final ClientConnection connection =
        new ClientConnection(
            networkLoop,
            this,
            routes,
            new CachedLookups(networkLoop, null),
            new ResponderRegistry(),
            quotas);

    final List<SentFrame> frames = new ArrayList<>();
    final List<Integer> refusalShards = new ArrayList<>();
    boolean isReading = true;
    boolean isWritable = true;
    boolean isClosed;
    @Nullable MalformedDataException malformedCause;
    private int sendingShardIndex;

    void receiveFrame(int shardIndex, byte[] frame) {
      connection.onFrame(this, new byte[] {FrameType.SHARD_SWITCH, (byte) shardIndex});
      connection.onFrame(this, frame);
    }

    void receivePings(int shardIndex, int count, int length) {
      byte[] frame = new byte[length];
      frame[0] = FrameType.PING;
      for (int i = 0; i < count; i++) {
        receiveFrame(shardIndex, frame);
      }
    }

    List<Integer> listPongShards() {
      return frames.stream()
          .filter(frame -> frame.type() == FrameType.PONG)
          .map(SentFrame::shardIndex)
          .toList();
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      if (frame[offset] == FrameType.SHARD_SWITCH) {
        sendingShardIndex = ShardSwitch.readShard(frame);
      } else if (!isClosed) {
        frames.add(
            new SentFrame(networkLoop.getNanoTime() / 1_000_000, sendingShardIndex, frame[offset]));
        if (new String(frame, offset, length, ISO_8859_1).contains("no replica of the bucket")) {
          refusalShards.add(sendingShardIndex);
        }
      }
    }

    @Override
    public Caller getCaller() {
      return new Caller("job", List.of());
    }

    @Override
    public boolean isWritable() {
      return isWritable;
    }

    @Override
    public void setReading(boolean reading) {
      isReading = reading;
    }

    @Override
    public void close() {
      isClosed = true;
    }

    @Override
    public void closeAsMalformed(MalformedDataException cause) {
      malformedCause = cause;
    }
  }
}
