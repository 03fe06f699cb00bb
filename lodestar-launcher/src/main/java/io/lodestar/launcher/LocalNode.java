package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.server.node.ServerMain;
import io.lodestar.server.node.StartupPhase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The directory and the process of one node of a {@link LocalCluster}. */
public final class LocalNode {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final int LOG_TAIL_LINE_COUNT = 12;

  private final int id;
  private final Path directory;
  private final Address address;
  private final Address httpAddress;

  /** Null unless this JVM started the node. */
  private volatile @Nullable Process child;

  LocalNode(int id, Path directory, Address address, Address httpAddress) {
    this.id = id;
    this.directory = directory;
    this.address = address;
    this.httpAddress = httpAddress;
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
    Process startedProcess = child;
    if (startedProcess != null && startedProcess.isAlive()) {
      return Optional.of(startedProcess.toHandle());
    }
    Long pid = Longs.tryParse(readText(directory.resolve("pid")));
    // The command line tells the node from a zombie, and from a process that reuses its pid.
    return Optional.ofNullable(pid)
        .flatMap(ProcessHandle::of)
        .filter(
            process ->
                process.info().commandLine().orElse("").contains(getConfigFile().toString()));
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGTERM, on which the node hands over leadership, and waits for its exit. */
  public void stop() {
    findProcess().ifPresent(ProcessHandle::destroy);
    // A paused process handles SIGTERM only once it continues.
    findProcess().ifPresent(process -> runKill(process, "CONT"));
    if (!Polling.pollUntil(EXIT_TIMEOUT, () -> !isRunning())) {
      kill();
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    Polling.waitUntil("node " + id + " has exited", EXIT_TIMEOUT, () -> !isRunning());
  }

  /** Returns the last lines of the node's log. */
  public String readLogTail() {
    List<String> lines = readText(getLogFile()).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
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
    ProcessHandle process =
        findProcess().orElseThrow(() -> new IllegalStateException("node " + id + " is down"));
    checkState(runKill(process, signal), "cannot send SIG%s to pid %s", signal, process.pid());
  }

  @CanIgnoreReturnValue
  private static boolean runKill(ProcessHandle process, String signal) {
    try {
      return new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    PrivateFiles.createFileIfAbsent(getLogFile()).toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    child = process;
    process.getOutputStream().close();
    Files.writeString(
        PrivateFiles.createFileIfAbsent(directory.resolve("pid")), process.pid() + "\n");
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

  /** Returns the empty string for an absent file. */
  private static String readText(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).strip();
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
