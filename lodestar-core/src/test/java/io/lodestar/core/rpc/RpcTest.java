package io.lodestar.core.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RpcTest {
  record Text(String value) {}

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final RpcMethod<Text, Text> ECHO =
      RpcMethod.ofTable("echo", Text.class, Text.class, Permission.READ, Text::value);

  private final NettyEnvironment environment = NettyEnvironment.forClient(TransportConfig.DEFAULT);
  private final EventLoop loop = environment.newEventLoop("test");
  private final RpcServer server = new RpcServer(loop);
  private final RpcClient client = new RpcClient(environment.getNetwork(), loop);
  private Address address;

  @BeforeEach
  void findAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  @AfterEach
  void close() {
    environment.close();
  }

  @Test
  void matchesResponsesThatArriveOutOfOrder() throws IOException {
    var slow = new CompletableFuture<Text>();
    listen(
        (request, context) ->
            request.value().equals("slow") ? slow : CompletableFuture.completedFuture(request));
    var first = call("slow");
    assertThat(call("fast").join().value()).isEqualTo("fast");
    slow.complete(new Text("late"));
    assertThat(first.join().value()).isEqualTo("late");
  }

  @Test
  void carriesErrorCodeMessageAndHint() throws IOException {
    listen(
        (request, context) -> {
          checkArgument(!request.value().isEmpty(), "the value is empty");
          throw new RpcException(RpcError.NOT_LEADER, "ask another node", 3);
        });
    assertThat(getFailure(call("a")))
        .extracting("error", "message", "leaderHint")
        .containsExactly(RpcError.NOT_LEADER, "ask another node", 3);
    assertThat(getFailure(call("")))
        .extracting("error", "message")
        .containsExactly(RpcError.INVALID_ARGUMENT, "the value is empty");
    assertThat(getFailure(call(null)).getError()).isEqualTo(RpcError.INVALID_ARGUMENT);
    var unknown = RpcMethod.of("unknown", Empty.class, Empty.class, Permission.READ);
    assertThat(getFailure(client.call(address, unknown, Empty.INSTANCE, TIMEOUT_NANOS)).getError())
        .isEqualTo(RpcError.UNKNOWN_METHOD);
  }

  @Test
  void distinguishesRefusedConnectionFromTimeout() throws IOException {
    assertThat(getFailure(call("a")).getError()).isEqualTo(RpcError.UNAVAILABLE);
    listen((request, context) -> new CompletableFuture<>());
    assertThat(getFailure(client.call(address, ECHO, new Text("a"), 1_000_000)).getError())
        .isEqualTo(RpcError.DEADLINE_EXCEEDED);
    assertThat(client.call(address, RpcServer.PING, Empty.INSTANCE, TIMEOUT_NANOS).join())
        .isEqualTo(Empty.INSTANCE);
  }

  @Test
  void checksPermissionOnTableOfRequest() {
    server.registerImmediate(ECHO, (request, context) -> request);
    var context =
        new RpcContext(
            new Caller(
                "analyst",
                List.of(
                    Grant.parse("read:sales_*"),
                    Grant.parse("write:orders"),
                    Grant.parse("admin:scratch"))),
            TIMEOUT_NANOS);
    assertThat(server.invoke(ECHO, new Text("sales_eu"), context)).isCompleted();
    assertThat(server.invoke(ECHO, new Text("scratch"), context)).isCompleted();
    assertThat(getFailure(server.invoke(ECHO, new Text("orders"), context)))
        .hasMessage("caller 'analyst' lacks the read permission on table 'orders'");
    assertThat(context.caller().hasPermission(Permission.ADMIN, Grant.ALL_TABLES)).isFalse();
    assertThat(new Caller("admin", List.of(Grant.parse("admin:*"))).isNode()).isFalse();
  }

  private void listen(RpcHandler<Text, Text> handler) throws IOException {
    server.register(ECHO, handler);
    environment.getNetwork().listen(address, Network.Acceptor.ofListener(loop, server));
  }

  private CompletableFuture<Text> call(String value) {
    return client.call(address, ECHO, new Text(value), TIMEOUT_NANOS);
  }

  private static RpcException getFailure(CompletableFuture<?> call) {
    return (RpcException) call.handle((response, failure) -> failure).join();
  }
}
