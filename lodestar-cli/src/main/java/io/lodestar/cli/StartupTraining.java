package io.lodestar.cli;

import com.google.common.collect.ObjectArrays;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The run from which {@code bin/build} creates the JVM's ahead-of-time cache. It loads the classes
 * of the common commands by running them against a stub on loopback that only describes one table.
 */
public final class StartupTraining {
  private static final String[][] COMMAND_LINES = {
    {"table", "describe", "t", "--format=table"},
    {"table", "create", "t", "--columns=id INT", "--primary-key=id", "--buckets=1"},
    {"write", "t"},
    {"get", "t", "{\"id\": 1}"},
    {"changes", "t"},
    {"scan", "t", "--where=id > 0"},
  };

  private StartupTraining() {}

  public static void main(String[] args) throws IOException {
    try (var environment = NettyEnvironment.forClient(TransportConfig.DEFAULT)) {
      String server = "--server=" + startStub(environment);
      for (String[] commandLine : COMMAND_LINES) {
        byte[] input =
            "{\"op\": \"upsert\", \"row\": {\"id\": 1}}".getBytes(StandardCharsets.UTF_8);
        var discarded =
            new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8);
        var streams =
            new StandardStreams(new ByteArrayInputStream(input), discarded, discarded, false);
        Main.run(
            streams,
            ObjectArrays.concat(
                commandLine,
                new String[] {
                  server, "--timeout=" + (commandLine[0].equals("table") ? "10s" : "100ms")
                },
                String.class));
      }
    }
  }

  private static Address startStub(Environment environment) throws IOException {
    Address address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
    var table = new TableInfo(1, new UUID(0, 0), "t", Schema.parse("id INT", "id"), 1, 1, Map.of());
    var routing =
        new TableRouting(
            table,
            1,
            new TreeMap<>(Map.of(0, List.of(1))),
            new TreeMap<>(Map.of(1, new NodeInfo(1, address, "", 1))));
    EventLoop loop = environment.newEventLoop("stub");
    var rpc = new RpcServer(loop);
    rpc.registerImmediate(AdminRpcs.GET_ROUTING, (_, _) -> routing);
    rpc.registerImmediate(AdminRpcs.GET_GENERATION, (_, _) -> new AdminRpcs.Generation(1, null));
    rpc.registerImmediate(AdminRpcs.CREATE_TABLE, (_, _) -> table);
    environment.getNetwork().listen(address, Network.Acceptor.ofListener(loop, rpc));
    return address;
  }
}
