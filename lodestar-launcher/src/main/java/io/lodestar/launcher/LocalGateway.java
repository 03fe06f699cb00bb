package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.launcher.LocalCluster.Lifetime;
import io.lodestar.server.config.Settings;
import io.lodestar.server.node.ServerMain;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The directory and the process of a Kafka gateway on this machine. */
public final class LocalGateway {
  /** The jars that the gateway needs beside those of this process. {@code bin/lodestar} sets it. */
  private static final String CLASSPATH_VARIABLE = "LODESTAR_GATEWAY_CLASSPATH";

  private static final int DEFAULT_PORT = 9092;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Address address;
  private final Lifetime lifetime;
  private final BackgroundProcess process;

  public LocalGateway(Path directory, Address address, Lifetime lifetime) {
    this.directory = directory;
    this.address = address;
    this.lifetime = lifetime;
    process = new BackgroundProcess("the Kafka gateway", getLogFile(), getMarkerOption());
  }

  /** Returns the gateway of {@code cluster}, or null if it never had one. */
  public static @Nullable LocalGateway findGateway(LocalCluster cluster) {
    Path directory = cluster.getDirectory().resolve("kafka");
    String address = BackgroundProcess.readText(directory.resolve("address"));
    return address.isEmpty()
        ? null
        : new LocalGateway(directory, Address.parse(address), Lifetime.DETACHED);
  }

  /** Starts the gateway of {@code cluster} if it is down, with the nodes' security settings. */
  public static void startGateway(LocalCluster cluster) {
    LocalGateway gateway = findGateway(cluster);
    if (gateway == null) {
      gateway =
          new LocalGateway(
              cluster.getDirectory().resolve("kafka"),
              new Address(cluster.getNode(1).getAddress().host(), choosePort(cluster.getSpec())),
              Lifetime.DETACHED);
    }
    String servers =
        cluster.getNodes().stream()
            .map(node -> node.getAddress().toString())
            .collect(Collectors.joining(","));
    List<String> arguments = new ArrayList<>(List.of("--server", servers));
    Map<String, String> settings = cluster.getSpec().settings();
    Map.of(
            Settings.CREDENTIALS.name(),
            "--credentials",
            Settings.REVOKED_CALLERS.name(),
            "--revoked")
        .forEach(
            (setting, option) -> {
              if (!settings.getOrDefault(setting, "").isEmpty()) {
                arguments.add(option + "=" + settings.get(setting));
              }
            });
    gateway.start(arguments, List.of());
  }

  /** Returns Kafka's usual port for a default cluster, and else the first after the HTTP ports. */
  private static int choosePort(ClusterSpec spec) {
    if (spec.firstPort() == Settings.DEFAULT_PORT) {
      return DEFAULT_PORT;
    }
    return spec.firstPort() == 0 || spec.nodeCount() > Settings.HTTP_PORT_OFFSET
        ? Ports.allocatePort()
        : spec.firstPort() + 2 * Settings.HTTP_PORT_OFFSET;
  }

  public Address getAddress() {
    return address;
  }

  public Path getLogFile() {
    return directory.resolve("gateway.log");
  }

  public Optional<ProcessHandle> findProcess() {
    return process.findProcess();
  }

  /** Starts the process if it is down, and waits until it listens. */
  public void start(List<String> arguments, List<String> jvmOptions) {
    if (findProcess().isEmpty()) {
      checkState(
          Ports.isPortFree(address.port()),
          "cannot start the Kafka gateway: port %s is in use",
          address.port());
      try {
        launch(arguments, jvmOptions);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot start the Kafka gateway: " + e.getMessage(), e);
      }
    }
    Polling.waitUntil("the Kafka gateway listens on " + address, START_TIMEOUT, this::isListening);
  }

  public void stop() {
    process.stop();
  }

  public void kill() {
    process.kill();
  }

  public void pause() {
    process.sendSignal("STOP");
  }

  public void resume() {
    process.sendSignal("CONT");
  }

  private void launch(List<String> arguments, List<String> jvmOptions) throws IOException {
    PrivateFiles.createDirectory(directory);
    Files.writeString(
        PrivateFiles.createFileIfAbsent(directory.resolve("address")), address + "\n");
    List<String> command = new ArrayList<>();
    if (lifetime == Lifetime.DETACHED) {
      command.add("setsid");
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarkerOption());
    if (lifetime == Lifetime.ATTACHED) {
      command.add("-D" + ServerMain.PARENT_PID_PROPERTY + "=" + ProcessHandle.current().pid());
    }
    Resources.readLines(Resources.getResource(LocalGateway.class, "gateway.jvm-options"), UTF_8)
        .stream()
        .filter(line -> line.startsWith("-"))
        .forEach(command::add);
    command.addAll(jvmOptions);
    command.addAll(List.of("io.lodestar.cli.Main", "kafka-gateway", "--listen=" + address));
    command.addAll(arguments);
    String gatewayJars = System.getenv(CLASSPATH_VARIABLE);
    process.launch(
        command,
        System.getProperty("java.class.path")
            + (gatewayJars == null ? "" : File.pathSeparator + gatewayJars));
  }

  private boolean isListening() {
    checkState(
        findProcess().isPresent(),
        "the Kafka gateway exited during startup; %s ends with:\n%s",
        getLogFile(),
        process.readLogTail());
    try (var socket = new Socket(address.host(), address.port())) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  /** Identifies the process in the process list. */
  private String getMarkerOption() {
    return "-Dlodestar.gatewayLog=" + getLogFile();
  }
}
