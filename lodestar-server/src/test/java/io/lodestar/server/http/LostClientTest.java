package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(300)
class LostClientTest {
  private static final int IPPROTO_IP = 0;
  private static final int IP_MINTTL = 21;

  /** A backlog closes the receive window, so the kernel sends probes instead of retransmissions. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void quietStreamEndsOnceItsClientAcknowledgesNothing(int backlogBytes) throws Exception {
    assertStreamEnds(backlogBytes, /* isClientLost= */ true, Duration.ofMinutes(1));
  }

  @Test
  void stalledClientWithClosedWindowYieldsNeededSlot() throws Exception {
    assertStreamEnds(20_000, /* isClientLost= */ false, Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @CsvSource({"1, 60000", "5, 59999"})
  void clientIsNotLostAfterOnePacketOrAShortOutage(int retransmissionCount, int silenceMillis) {
    assertThat(createTcpInfo(retransmissionCount, silenceMillis).isPeerLost(Duration.ofMinutes(1)))
        .isFalse();
  }

  /** ICMP errors revert the backoff, so the count soon exceeds a signed byte. */
  @ParameterizedTest
  @ValueSource(ints = {2, 128, 255})
  void clientIsLostAfterAnyCountOfRetransmissions(int retransmissionCount) {
    assertThat(createTcpInfo(retransmissionCount, 60_000).isPeerLost(Duration.ofMinutes(1)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finiteResponseSurvivesClosedReceiveWindow(boolean followsRefusedStream) throws Exception {
    var clientTimeout = Duration.ofSeconds(5);
    // It exceeds the client's receive buffer, and fits the server's send buffer.
    String body = "x".repeat(20_000);
    try (var endpoint =
            new HttpEndpoint(
                new Address("127.0.0.1", 0), TransportConfig.DEFAULT, clientTimeout, 32);
        var client = new Socket()) {
      endpoint.addHandler("/finite", call -> call.sendText(200, body));
      endpoint.addHandler("/refused", LostClientTest::refuseStream);
      endpoint.markStarted();
      String requests =
          (followsRefusedStream ? "GET /refused HTTP/1.1\r\n\r\n" : "")
              + "GET /finite HTTP/1.1\r\n\r\n";
      client.setReceiveBufferSize(4096);
      client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()));
      client.getOutputStream().write(requests.getBytes(UTF_8));

      Thread.sleep(clientTimeout.multipliedBy(2));

      assertThat(client.getInputStream().readAllBytes()).asString(UTF_8).endsWith(body);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followedStreamSurvivesClosedReceiveWindow(boolean followsRefusedStream) throws Exception {
    var clientTimeout = Duration.ofSeconds(5);
    // It exceeds the client's receive buffer, and fits the server's send buffer.
    byte[] backlog = "x".repeat(20_000).getBytes(UTF_8);
    var streamEnd = new Semaphore(0);
    try (var endpoint =
            new HttpEndpoint(
                new Address("127.0.0.1", 0), TransportConfig.DEFAULT, clientTimeout, 32);
        var client = new Socket()) {
      endpoint.addHandler(
          "/stream",
          call -> {
            call.markEndless(() -> false);
            OutputStream body = call.openStream(200, "text/plain");
            body.write(backlog);
            body.flush();
            streamEnd.acquireUninterruptibly();
          });
      endpoint.addHandler("/refused", LostClientTest::refuseStream);
      endpoint.markStarted();
      client.setReceiveBufferSize(4096);
      client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()));
      client
          .getOutputStream()
          .write(
              ((followsRefusedStream ? "GET /refused HTTP/1.1\r\n\r\n" : "")
                      + "GET /stream HTTP/1.1\r\nConnection: close\r\n\r\n")
                  .getBytes(UTF_8));
      assertThat(client.getInputStream().read()).isEqualTo('H');

      // The intervals between the window probes grow beyond the timeout.
      Thread.sleep(clientTimeout.multipliedBy(3));
      streamEnd.release();

      assertThat(client.getInputStream().readAllBytes()).asString(UTF_8).endsWith("\r\n0\r\n\r\n");
    } finally {
      streamEnd.release();
    }
  }

  /**
   * Its check for a stalled client must end with it, and not affect the connection's next request.
   */
  private static void refuseStream(HttpCall call) throws IOException {
    call.markEndless(() -> true);
    call.sendText(503, "no free slot");
  }

  private static TcpInfo createTcpInfo(int retransmissionCount, int silenceMillis) {
    return new TcpInfo(
        ByteBuffer.allocate(TcpInfo.LENGTH)
            .put(2, (byte) retransmissionCount)
            .putInt(56, silenceMillis));
  }

  /** The client stops reading. Unless it is lost, its slot is needed. */
  private static void assertStreamEnds(int backlogBytes, boolean isClientLost, Duration timeout)
      throws Exception {
    var backlogSent = new Semaphore(0);
    var failure = new CompletableFuture<IOException>();
    try (var endpoint =
            new HttpEndpoint(
                new Address("127.0.0.1", 0), TransportConfig.DEFAULT, Duration.ofSeconds(5), 32);
        var client = SocketChannel.open(StandardProtocolFamily.INET)) {
      endpoint.addHandler(
          "/stream", call -> streamLines(call, backlogBytes, backlogSent, !isClientLost, failure));
      endpoint.markStarted();
      client.setOption(StandardSocketOptions.SO_RCVBUF, 4096);
      client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()));
      client.write(UTF_8.encode("GET /stream HTTP/1.1\r\n\r\n"));
      assertThat(client.read(ByteBuffer.allocate(1000))).isPositive();
      backlogSent.acquire();
      assertThat(failure).isNotDone();

      if (isClientLost) {
        // The socket drops every packet from now on, as if its machine were lost.
        NativeSocketOptions.setOption(client, IPPROTO_IP, IP_MINTTL, 255);
      }

      assertThat(failure).as("the stream's end").succeedsWithin(timeout);
    }
  }

  /** The lines are too few to fill the send buffer, so no write blocks. */
  private static void streamLines(
      HttpCall call,
      int backlogBytes,
      Semaphore backlogSent,
      boolean isSlotNeeded,
      CompletableFuture<IOException> failure) {
    call.markEndless(() -> isSlotNeeded);
    try {
      OutputStream body = call.openStream(200, "text/plain");
      body.write(new byte[backlogBytes]);
      body.flush();
      backlogSent.release();
      while (true) {
        body.write(new byte[] {'\n'});
        body.flush();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      }
    } catch (IOException e) {
      failure.complete(e);
    }
  }
}
