package io.lodestar.core.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.HandshakeException;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionOffer;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyEnvironmentTest {
  private final List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
  private final NettyEnvironment server =
      new NettyEnvironment(
          new TransportConfig(null, Set.of(), 2), (reason, cause) -> uncaughtExceptions.add(cause));
  private final NettyEnvironment client =
      new NettyEnvironment(
          TransportConfig.DEFAULT, (reason, cause) -> uncaughtExceptions.add(cause));
  private final List<EventLoop> shards =
      List.of(server.newEventLoop("shard-a"), server.newEventLoop("shard-b"));
  private final EventLoop clientLoop = client.newEventLoop("client");
  private final Address address = findFreeAddress();

  @AfterEach
  void close() {
    client.close();
    server.close();
    assertThat(uncaughtExceptions).isEmpty();
  }

  /** A node can fail while another of its threads is still starting it. */
  @Test
  void executorCreatedAfterCloseRunsNoTask() {
    var execution = new CompletableFuture<Boolean>();
    client.close();

    client.newBlockingExecutor("late", 1).execute(() -> execution.complete(true));
    client.close();

    assertThat(execution).isNotDone();
  }

  @Test
  void deliversFramesOfEverySizeInOrder() throws Exception {
    listen((connection, frame) -> connection.send(frame, 0, frame.length));
    var peer = connect(0);
    var random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      frames.add(
          new byte[i == 7 ? Network.MAX_CLIENT_FRAME_BYTES : 1 + random.nextInt(2 << (i % 20))]);
      random.nextBytes(frames.get(i));
    }
    frames.forEach(peer::send);
    for (byte[] expected : frames) {
      assertThat(Arrays.equals(peer.frames.take(), expected)).isTrue();
    }
  }

  @Test
  void borrowedBufferIsPoisonedAndReusedAfterEveryKindOfClose() throws Exception {
    List<byte[]> buffers = new CopyOnWriteArrayList<>();
    listen(
        (connection, command) ->
            connection.setBorrowingReceiver(
                (buffer, length) -> {
                  buffers.add(buffer);
                  if (command[0] == 0) {
                    throw new MalformedDataException("the receiver refuses the frame");
                  }
                  connection.send(buffer, 0, length);
                  connection.close();
                  assertThat(buffer[0]).isEqualTo((byte) 7);
                }));
    byte[] frame = new byte[100_000];
    Arrays.fill(frame, (byte) 7);

    for (int index = 0; index < 10; index++) {
      var peer = connect(0);
      peer.send(new byte[] {(byte) (index % 2)});
      peer.send(frame);
      peer.closeCause.get();
      assertThat(peer.frames).hasSize(index % 2).allMatch(echo -> Arrays.equals(echo, frame));
    }

    server.close();
    assertThat(buffers)
        .hasSize(10)
        .allSatisfy(buffer -> assertThat(buffer).isSameAs(buffers.get(0)));
    assertThat(buffers.get(0)).containsOnly(-1);
  }

  @Test
  void leakedBufferIsReportedWhenItsLoopEnds() throws Exception {
    var loop = (NettyEventLoop) shards.get(0);
    FrameBufferPool pool = loop.getFrameBuffers();
    byte[] buffer = CompletableFuture.supplyAsync(() -> pool.acquireBuffer(100_000), loop).get();

    assertThatThrownBy(server::close).hasMessage("1 of 1 frame buffers were leaked");

    pool.releaseBuffer(buffer);
  }

  @Test
  void sharedFrameReachesEveryConnectionAndIsThenFreed() throws Exception {
    List<Connection> accepted = new ArrayList<>();
    var sentFrame = new CompletableFuture<DirectFrame>();
    byte[] body = new byte[6 << 20];
    new Random(1).nextBytes(body);
    listen(
        (connection, unused) -> {
          accepted.add(connection);
          if (accepted.size() < 2) {
            return;
          }
          Connection unconnected =
              server.getNetwork().connect(shards.get(0), address, 0, new Peer());
          try (var frame =
              connection.newSharedFrame(
                  List.of(Arrays.copyOf(body, 9), Arrays.copyOfRange(body, 9, body.length)))) {
            for (Connection target : List.of(accepted.get(0), connection, unconnected)) {
              target.send(new byte[] {1}, 0, 1);
              target.send(frame);
              target.send(new byte[] {2}, 0, 1);
            }
            // One discards its queue, and then ignores the frame.
            unconnected.close();
            unconnected.send(frame);
            sentFrame.complete((DirectFrame) frame);
          }
        });
    List<Peer> peers = List.of(connect(0), connect(0));
    peers.forEach(peer -> peer.send(new byte[] {0}));
    for (Peer peer : peers) {
      assertThat(peer.frames.take()).containsExactly(1);
      assertThat(Arrays.equals(peer.frames.take(), body)).isTrue();
      assertThat(peer.frames.take()).containsExactly(2);
      assertThat(
              CompletableFuture.supplyAsync(peer.connection::getReceivedByteCount, clientLoop)
                  .get())
          .isGreaterThan(body.length);
    }
    DirectFrame frame = sentFrame.get();
    assertThat(CompletableFuture.supplyAsync(frame::getReferenceCount, shards.get(0)).get())
        .isZero();
    assertThatThrownBy(frame::retainBuffer).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(frame::close).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void sendLimitHoldsBytesBackAndProgressCountsAcknowledgedOnes() throws Exception {
    assumeTrue(Epoll.isAvailable());
    listen((connection, frame) -> connection.send(frame, 0, 1));
    var peer = connect(0);
    peer.send(new byte[] {1});
    peer.frames.take();

    assertThat(CompletableFuture.supplyAsync(peer.connection::isLoopback, clientLoop).get())
        .isTrue();

    clientLoop.execute(() -> peer.connection.setSendLimit(300_000));
    peer.send(new byte[500_000]);
    awaitProgress(peer.connection, 300_000);
    assertThat(peer.frames).isEmpty();

    clientLoop.execute(() -> peer.connection.setSendLimit(Long.MAX_VALUE));
    peer.frames.take();
    awaitProgress(peer.connection, 500_001 + 2 * FrameDecoder.HEADER_BYTES);
  }

  private void awaitProgress(Connection connection, long acknowledgedByteCount) throws Exception {
    var expected = new Connection.SendProgress(acknowledgedByteCount, 0);
    while (!expected.equals(
        CompletableFuture.supplyAsync(connection::readSendProgress, clientLoop).get())) {
      Thread.sleep(1);
    }
  }

  @Test
  void movesConnectionToLoopOfItsEndpoint() throws Exception {
    listen(
        (connection, frame) -> {
          byte[] name = Thread.currentThread().getName().getBytes(US_ASCII);
          connection.send(name, 0, name.length);
        });
    var peer = connect(1);
    peer.send(new byte[] {1});
    assertThat(new String(peer.frames.take(), US_ASCII)).startsWith("shard-b");
  }

  @Test
  void pausedReceiverPushesBackAndResumesWithoutLoss() throws Exception {
    var paused = new CompletableFuture<Connection>();
    BlockingQueue<Byte> received = new LinkedBlockingQueue<>();
    listen(
        (connection, frame) -> {
          received.add(frame[0]);
          if (paused.complete(connection)) {
            connection.setReading(false);
          }
        });
    var peer = connect(0);
    for (int i = 0; i < 64; i++) {
      byte[] frame = new byte[i < 8 ? 1 : 1 << 20];
      frame[0] = (byte) i;
      peer.send(frame);
    }
    Connection serverSide = paused.get();
    assertThat(CompletableFuture.supplyAsync(peer.connection::isWritable, clientLoop).get())
        .isFalse();
    assertThat(received).hasSize(1);
    shards.get(0).execute(() -> serverSide.setReading(true));
    for (int i = 0; i < 64; i++) {
      assertThat(received.take()).isEqualTo((byte) i);
    }
    peer.becameWritable.get();
  }

  @Test
  void taskThatResubmitsItselfDoesNotStarveSockets() throws Exception {
    listen((connection, frame) -> connection.send(frame, 0, frame.length));
    EventLoop shard = shards.get(0);
    shard.execute(
        new Runnable() {
          @Override
          public void run() {
            shard.execute(this);
          }
        });
    var peer = connect(0);
    for (byte i = 0; i < 100; i++) {
      peer.send(new byte[] {i});
      assertThat(peer.frames.take()).containsExactly(i);
    }
  }

  @Test
  void malformedFrameClosesOnlyItsConnectionAndNamesCause() throws Exception {
    listen(
        (connection, frame) -> {
          if (frame[0] == 9) {
            throw new MalformedDataException("unknown frame type 9");
          }
          connection.send(frame, 0, frame.length);
        });
    var healthy = connect(0);
    var malformed = connect(0);
    malformed.send(new byte[] {9});
    assertThat(malformed.closeCause.get()).hasMessage("malformed frame: unknown frame type 9");
    healthy.send(new byte[] {1});
    assertThat(healthy.frames.take()).containsExactly(1);
  }

  @Test
  void refusesOversizedFrameAndForeignProtocol() throws Exception {
    listen((connection, frame) -> {});
    try (var socket = new Socket(address.host(), address.port())) {
      byte[] hello =
          ByteBufUtil.getBytes(
              new Hello(0, false, null, "", VersionOffer.ofClient(Release.CURRENT)).encode());
      socket.getOutputStream().write(hello);
      assertThat(socket.getInputStream().readNBytes(hello.length)).isEqualTo(hello);
      socket
          .getOutputStream()
          .write(new byte[] {1, 0, (byte) 0x80, 0, -2, -1, 0x7f, -1, 0, 0, 0, 0});
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .contains("frame length 8388609 is outside 1..8388608");
    }
    try (var socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .contains("invalid handshake");
    }
  }

  @Test
  void refusesProtocolVersion1InBothDirections() throws Exception {
    listen((connection, frame) -> {});
    try (var socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(HexFormat.of().parseHex("0c0000004c4f44450100000000000000"));
      var notice = new ByteReader(socket.getInputStream().readAllBytes());
      assertThat(-notice.readInt()).isEqualTo(notice.getRemaining());
      assertThat(notice.readBoolean()).as("permanent").isTrue();
      assertThat(notice.readString()).contains("handshake version 1 is not supported; expected 5");
    }
    assertThat(CloseNotice.decode(new byte[] {1, 2, 'n', 'o'}))
        .hasMessage("no (the server runs release 0.2.0 or earlier)");
  }

  @Test
  void httpServerIsRefusedPermanently() throws Exception {
    try (var httpServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var peer = connect(new Address("127.0.0.1", httpServer.getLocalPort()), 0);
      try (Socket socket = httpServer.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));

        assertThat(peer.closeCause.get())
            .hasMessageContainingAll("not a Lodestar server", "'HTTP'")
            .isInstanceOfSatisfying(
                HandshakeException.class, refusal -> assertThat(refusal.isPermanent()).isTrue());
      }
    }
  }

  /** Damages each byte of an exchange in turn, from the handshake to the end of the frame. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedByteClosesTheConnectionWithARetriableCause(boolean damagesResponse) throws Exception {
    byte[] expected = {1, 2, 3, 4};
    List<byte[]> requests = new CopyOnWriteArrayList<>();
    listen(
        (connection, frame) -> {
          requests.add(frame);
          connection.send(frame, 0, frame.length);
        });
    int helloLength =
        new Hello(0, false, null, "", VersionOffer.ofClient(Release.CURRENT))
            .encode()
            .readableBytes();
    // The server admits only two clients, and any number of nodes.
    client.setClusterId(new UUID(1, 1));
    helloLength += damagesResponse ? 0 : 2 * Long.BYTES;
    // In the first two bytes, damage lengthens the handshake, which then runs into its timeout.
    for (int index = 2;
        index < helloLength + FrameDecoder.HEADER_BYTES + expected.length;
        index++) {
      try (var proxy = new DamagingProxy(address, damagesResponse, index)) {
        var peer = connect(proxy.getAddress(), 0);
        peer.send(expected);

        Throwable cause = peer.closeCause.get();
        assertThat(
                cause instanceof MalformedDataException
                    || (cause instanceof HandshakeException refusal && refusal.isPermanent()))
            .as("byte %s is fatal: %s", index, cause)
            .isFalse();
        assertThat(peer.frames).isEmpty();
      }
    }
    assertThat(requests).hasSize(damagesResponse ? FrameDecoder.HEADER_BYTES + expected.length : 0);
  }

  @Test
  void refusesUnknownEndpointAndOtherCluster() throws Exception {
    listen((connection, frame) -> {});
    assertThat(connect(5).closeCause.get()).hasMessageContaining("does not serve endpoint 5");
    server.setClusterId(new UUID(1, 1));
    client.setClusterId(new UUID(2, 2));
    assertThat(connect(0).closeCause.get())
        .isInstanceOfSatisfying(HandshakeException.class, e -> assertThat(e.isPermanent()).isTrue())
        .hasMessageContaining("belongs to cluster");
  }

  @Test
  void pinnedClientRefusesClusterThatReplacesItsOwn() throws Exception {
    listen((connection, frame) -> connection.send(frame, 0, frame.length));
    server.setClusterId(new UUID(1, 1));
    client.pinFirstCluster();
    var peer = connect(0);
    peer.send(new byte[] {1});
    peer.frames.take();
    server.setClusterId(new UUID(2, 2));
    assertThat(connect(0).closeCause.get()).hasMessageContaining("belongs to cluster");
  }

  @Test
  void limitsConnectionsOfClientsButNotOfNodes() throws Exception {
    listen((connection, frame) -> connection.send(frame, 0, frame.length));
    for (int i = 0; i < 2; i++) {
      var peer = connect(0);
      peer.send(new byte[] {1});
      peer.frames.take();
    }
    assertThat(connect(0).closeCause.get()).hasMessageContaining("limit of 2 client connections");
    client.setClusterId(new UUID(1, 1));
    var node = connect(0);
    node.send(new byte[] {1});
    assertThat(node.frames.take()).containsExactly(1);
  }

  @Test
  void closeSendsQueuedFramesFirst() throws Exception {
    listen(
        (connection, frame) -> {
          connection.send(frame, 0, frame.length);
          connection.close();
        });
    var peer = connect(0);
    peer.send(new byte[] {4});
    assertThat(peer.closeCause.get()).isNull();
    assertThat(peer.frames).hasSize(1);
  }

  @Test
  void reportsRefusedConnection() throws Exception {
    assertThat(connect(0).closeCause.get(30, SECONDS)).isInstanceOf(ConnectException.class);
  }

  private static Address findFreeAddress() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private void listen(BiConsumer<Connection, byte[]> frameHandler) throws IOException {
    var listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            frameHandler.accept(connection, frame);
          }

          @Override
          public void onClose(Connection connection, Throwable cause) {}
        };
    var acceptor =
        new Network.Acceptor() {
          @Override
          public EventLoop getEventLoop(int endpoint) {
            return endpoint < shards.size() ? shards.get(endpoint) : null;
          }

          @Override
          public ConnectionListener accept(int endpoint, Connection connection) {
            return listener;
          }
        };
    server.getNetwork().listen(address, acceptor);
  }

  private Peer connect(int endpoint) throws Exception {
    return connect(address, endpoint);
  }

  private Peer connect(Address target, int endpoint) throws Exception {
    var peer = new Peer();
    peer.connection =
        CompletableFuture.supplyAsync(
                () -> client.getNetwork().connect(clientLoop, target, endpoint, peer), clientLoop)
            .get();
    return peer;
  }

  private final class Peer implements ConnectionListener {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Throwable> closeCause = new CompletableFuture<>();
    final CompletableFuture<Void> becameWritable = new CompletableFuture<>();
    Connection connection;

    void send(byte[] frame) {
      clientLoop.execute(() -> connection.send(frame, 0, frame.length));
    }

    @Override
    public void onFrame(Connection unused, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onWritable(Connection unused) {
      becameWritable.complete(null);
    }

    @Override
    public void onClose(Connection unused, Throwable cause) {
      closeCause.complete(cause);
    }
  }
}
