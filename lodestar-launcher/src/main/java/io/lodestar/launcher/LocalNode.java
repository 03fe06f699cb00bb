package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.launcher.BackgroundProcess.readText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.io.Resources;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.server.node.ServerMain;
import io.lodestar.server.node.StartupPhase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;

/** The directory and the process of one node of a {@link LocalCluster}. */
public final class LocalNode {
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private final int id;
  private final Path directory;
  private final Address address;
  private final Address httpAddress;
  private final BackgroundProcess process;

  LocalNode(int id, Path directory, Address address, Address httpAddress) {
    this.id = id;
    this.directory = directory;
    this.address = address;
    this.httpAddress = httpAddress;
    process = new BackgroundProcess("node " + id, getLogFile(), getConfigFile().toString());
  }

  public int getId() {
    return id;
  }

  public Address getAddress() {
    return address;
  }

  public Address getHttpAddress() {
    return httpAddress;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return directory.resolve("server.log");
  }

  /**
   * Returns the node's process, also one that another process started, or nothing if the node is
   * down.
   */
  public Optional<ProcessHandle> findProcess() {
    return process.findProcess();
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGTERM, on which the node hands over leadership, and waits for its exit. */
  public void stop() {
    process.stop();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    process.kill();
  }

  /** Returns the last lines of the node's log. */
  public String readLogTail() {
    return process.readLogTail();
  }

  Optional<UUID> readClusterId() {
    try {
      return ServerMain.readClusterId(getDataDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read the identity of node " + id + ": " + e.getMessage(), e);
    }
  }

  void sendSignal(String signal) {
    process.sendSignal(signal);
  }

  Runnable pauseRepeatedly(Duration pause, Duration period) {
    return process.pauseRepeatedly(pause, period);
  }

  /** Returns whether the running process has passed {@code phase}. */
  boolean hasReached(StartupPhase phase) {
    return readPhase().filter(current -> current.compareTo(phase) >= 0).isPresent();
  }

  Optional<StartupPhase> readPhase() {
    return Enums.getIfPresent(StartupPhase.class, readText(getPhaseFile())).toJavaUtil();
  }

  /**
   * Starts the process without waiting for it.
   *
   * @param commandPrefix programs that execute the JVM in their own process, such as taskset
   */
  void launch(Map<String, String> settings, List<String> commandPrefix, List<String> jvmOptions)
      throws IOException {
    checkState(
        Polling.pollUntil(PORT_RELEASE_TIMEOUT, () -> Ports.isPortFree(address.port())),
        "cannot start node %s: port %s is in use",
        id,
        address.port());
    PrivateFiles.createDirectory(directory);
    Files.deleteIfExists(getPhaseFile());
    Properties properties = new Properties();
    properties.putAll(settings);
    try (var writer = Files.newBufferedWriter(PrivateFiles.createSecretFile(getConfigFile()))) {
      properties.store(writer, "Generated at each start of the node.");
    }
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Resources.readLines(Resources.getResource(ServerMain.class, "server.jvm-options"), UTF_8)
        .stream()
        .filter(line -> line.startsWith("-"))
        .filter(
            line ->
                !selectsCollector(line)
                    || jvmOptions.stream().noneMatch(LocalNode::selectsCollector))
        .forEach(command::add);
    command.addAll(jvmOptions);
    command.add("-D" + ServerMain.PHASE_FILE_PROPERTY + "=" + getPhaseFile());
    command.add(ServerMain.class.getName());
    command.add(getConfigFile().toString());
    process.launch(command, System.getProperty("java.class.path"));
  }

  /** The JVM refuses to start with two garbage collectors selected. */
  private static boolean selectsCollector(String jvmOption) {
    return jvmOption.matches("-XX:\\+Use\\w+GC");
  }

  private Path getConfigFile() {
    return directory.resolve("lodestar.conf");
  }

  private Path getPhaseFile() {
    return directory.resolve("phase");
  }
}
