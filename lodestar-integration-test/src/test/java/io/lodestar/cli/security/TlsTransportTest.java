package io.lodestar.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.CliRun;
import io.lodestar.core.net.DamagingProxy;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Credentials;
import io.lodestar.core.security.Permission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the credentials that {@code lodestar certs} issues against the real transport. */
@Timeout(120)
class TlsTransportTest {
  record Text(String value) {}

  private static final RpcMethod<Text, Text> DESCRIBE_CALLER =
      RpcMethod.of("describeCaller", Text.class, Text.class, Permission.AUTHENTICATED);

  @TempDir static Path directory;
  private static final List<NettyEnvironment> servers = new ArrayList<>();
  private static Address address;

  @BeforeAll
  static void startServer() throws IOException {
    runCerts("init", "--hosts", "127.0.0.1");
    CliRun.run("", "certs", "init", "--dir", directory.resolve("other").toString())
        .expectExitCode(0);
    address = listen(directory.resolve("node"));
  }

  @AfterAll
  static void stopServers() {
    servers.forEach(NettyEnvironment::close);
  }

  @Test
  void certificateAndTokenCarryNameAndGrants() {
    runCerts("issue", "shop", "--grant", "write:orders,read:inventory");
    CliRun issued = runCerts("issue", "analyst", "--grant", "read:sales_*", "--token");
    assertThat(call(address, "shop", "")).contains("name=shop", "write:orders", "read:inventory");
    assertThat(call(address, "analyst", ""))
        .startsWith("Caller[name=analyst, grants=[read:sales_*], expiryEpochSecond=");
    assertThat(call(address, "node", "")).contains("node:*");
    assertThat(call(address, "admin", "x".repeat(3 << 20))).hasSizeGreaterThan(3 << 20);
    Credentials credentials = Credentials.load(directory.resolve("analyst"));
    assertThat(issued.out() + issued.err() + credentials).doesNotContain(credentials.token());
  }

  @Test
  void continuesPendingHandshakeOfClosedConnection() throws Exception {
    var config =
        TransportConfig.DEFAULT.withCredentials(Credentials.load(directory.resolve("node")));
    try (var environment = NettyEnvironment.forClient(config);
        var proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      EventLoop loop = environment.newEventLoop("peers");
      Network network = environment.getNetwork();
      var collector = new FrameCollector();
      Address serverAddress = findFreeAddress();
      network.listen(serverAddress, Network.Acceptor.ofListener(loop, collector));
      var proxyAddress = new Address("127.0.0.1", proxy.getLocalPort());
      Function<byte[], Connection> connectAndSend =
          frame ->
              CompletableFuture.supplyAsync(
                      () -> {
                        Connection connection = network.connect(loop, proxyAddress, 0, collector);
                        connection.send(frame, 0, frame.length);
                        return connection;
                      },
                      loop)
                  .join();

      Connection abandoned = connectAndSend.apply(new byte[] {0});
      try (Socket inbound = proxy.accept()) {
        int firstByte = inbound.getInputStream().read();
        assertThat(CompletableFuture.supplyAsync(abandoned::isTlsHandshakePending, loop).join())
            .isTrue();
        loop.execute(abandoned::close);
        // Only one of two connections can continue the handshake. When the other reaches the
        // proxy, which never answers it, the transfer has taken place.
        var unusedFirst = connectAndSend.apply(new byte[] {1});
        var unusedSecond = connectAndSend.apply(new byte[] {1});
        try (var _ = proxy.accept();
            var outbound = new Socket(serverAddress.host(), serverAddress.port())) {
          outbound.getOutputStream().write(firstByte);
          startForwarding(inbound, outbound);
          startForwarding(outbound, inbound);
          assertThat(collector.frames.poll(30, TimeUnit.SECONDS)).containsExactly(1);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damagedHandshakeIsRetriable(boolean damagesResponse) throws IOException {
    // The record's type and version, the message's type, version and random, and the session id.
    for (int byteIndex : new int[] {0, 1, 5, 9, 20, 50}) {
      try (var proxy = new DamagingProxy(address, damagesResponse, byteIndex)) {
        assertThatThrownBy(() -> call(proxy.getAddress(), "admin", ""))
            .cause()
            .as("failure for byteIndex=%s", byteIndex)
            .extracting("error")
            .isEqualTo(RpcError.UNAVAILABLE);
      }
    }
  }

  @Test
  void refusesPlaintextCaller() {
    assertRefused(address, null, "the server requires TLS");
  }

  @Test
  void refusesServerWithoutTls() throws IOException {
    assertRefused(listen(null), "admin", "the server has no TLS");
  }

  @Test
  void refusesServerWithWrongAuthorityHostOrPurpose() throws IOException {
    assertRefused(address, "other/admin", "TLS handshake failed");
    runCerts("issue", "elsewhere", "--hosts", "elsewhere.test");
    assertRefused(
        listen(directory.resolve("elsewhere")),
        "admin",
        "No subject alternative names matching IP address");
    assertRefused(
        listen(directory.resolve("admin")),
        "admin",
        "Extended key usage does not permit use for TLS server");
  }

  @Test
  void refusesCertificateAndTokenOfOtherAuthority() throws IOException {
    Path other = directory.resolve("other");
    CliRun.run(
            "",
            "certs",
            "issue",
            "guest",
            "--token",
            "--grant",
            "admin:*",
            "--dir",
            other.toString())
        .expectExitCode(0);
    for (String name : List.of("guest", "node")) {
      Files.writeString(
          other.resolve(name).resolve("ca.crt"),
          Files.readString(directory.resolve("node/ca.crt")));
    }
    assertRefused(address, "other/guest", "the token was not issued by this cluster's authority");
    assertRefused(address, "other/node", "neither a token nor a certificate");
  }

  @Test
  void refusesExpiredAndRevokedCredentials() {
    runCerts("issue", "expired-token", "--grant", "read:*", "--token", "--validity", "0s");
    runCerts("issue", "expired-certificate", "--grant", "read:*", "--validity", "0s");
    runCerts("issue", "revoked", "--grant", "read:*");
    assertRefused(address, "expired-token", "expired at");
    assertRefused(address, "expired-certificate", "TLS handshake failed");
    assertRefused(address, "revoked", "the credentials of 'revoked' are revoked");
  }

  @Test
  void keepsSecretsPrivateAndNeverOverwritesThem() throws IOException {
    for (String file : List.of("authority/ca.key", "node/tls.key", "admin/tls.key")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(file))))
          .isEqualTo("rw-------");
    }
    String dir = directory.toString();
    assertThat(CliRun.run("", "certs", "init", "--dir", dir).expectExitCode(2).err())
        .contains("exists already");
    assertThat(
            CliRun.run("", "certs", "issue", "../x", "--grant", "read:*", "--dir", dir)
                .expectExitCode(2)
                .err())
        .contains("invalid name");
    assertThat(
            CliRun.run("", "certs", "issue", "x", "--grant", "node:*", "--dir", dir)
                .expectExitCode(2)
                .err())
        .contains("grant 'node:*' is invalid");
  }

  @CanIgnoreReturnValue
  private static CliRun runCerts(String... args) {
    List<String> commandLine = new ArrayList<>(List.of("certs"));
    commandLine.addAll(List.of(args));
    commandLine.add("--dir=" + directory);
    return CliRun.run("", commandLine.toArray(String[]::new)).expectExitCode(0);
  }

  private static Address listen(Path credentials) throws IOException {
    var environment =
        NettyEnvironment.forClient(
            new TransportConfig(
                credentials == null ? null : Credentials.load(credentials),
                Set.of("revoked"),
                100));
    servers.add(environment);
    EventLoop loop = environment.newEventLoop("server");
    var rpc = new RpcServer(loop);
    rpc.registerImmediate(
        DESCRIBE_CALLER, (request, context) -> new Text(context.caller() + request.value()));
    Address free = findFreeAddress();
    environment.getNetwork().listen(free, Network.Acceptor.ofListener(loop, rpc));
    return free;
  }

  private static Address findFreeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  private static String call(Address server, String credentialsName, String suffix) {
    Credentials credentials =
        credentialsName == null ? null : Credentials.load(directory.resolve(credentialsName));
    try (var environment =
        NettyEnvironment.forClient(TransportConfig.DEFAULT.withCredentials(credentials))) {
      var rpc = new RpcClient(environment.getNetwork(), environment.newEventLoop("client"));
      return rpc.call(server, DESCRIBE_CALLER, new Text(suffix), TimeUnit.SECONDS.toNanos(60))
          .join()
          .value();
    }
  }

  private static void assertRefused(Address server, String credentialsName, String message) {
    assertThatThrownBy(() -> call(server, credentialsName, ""))
        .cause()
        .hasMessageContaining(message)
        .extracting("error")
        .isEqualTo(RpcError.UNAUTHENTICATED);
  }

  private static void startForwarding(Socket source, Socket destination) {
    Thread.startVirtualThread(
        new FutureTask<>(() -> source.getInputStream().transferTo(destination.getOutputStream())));
  }

  private static final class FrameCollector implements ConnectionListener {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onClose(Connection connection, Throwable cause) {}
  }
}
