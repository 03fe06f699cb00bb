package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.security.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A JVM with a log and a pid file, through which other processes find it. */
final class BackgroundProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
  private static final int LOG_TAIL_LINE_COUNT = 12;

  private final String name;
  private final Path logFile;
  private final Path pidFile;
  private final String uniqueArgument;

  /** Null unless this JVM started the process. */
  private volatile @Nullable Process child;

  /** {@code uniqueArgument} is part of no other process's command line. */
  BackgroundProcess(String name, Path logFile, String uniqueArgument) {
    this.name = name;
    this.logFile = logFile;
    this.uniqueArgument = uniqueArgument;
    pidFile = logFile.resolveSibling("pid");
  }

  /** Returns the empty string for an absent file. */
  static String readText(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).strip();
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the process without waiting for it. */
  void launch(List<String> command, String classpath) throws IOException {
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    PrivateFiles.createFileIfAbsent(logFile).toFile()));
    builder.environment().put("CLASSPATH", classpath);
    Process process = builder.start();
    child = process;
    process.getOutputStream().close();
    Files.writeString(PrivateFiles.createFileIfAbsent(pidFile), process.pid() + "\n");
  }

  Optional<ProcessHandle> findProcess() {
    Process startedProcess = child;
    if (startedProcess != null && startedProcess.isAlive()) {
      return Optional.of(startedProcess.toHandle());
    }
    // The command line tells the process from a zombie, and from another that reuses its pid.
    return Optional.ofNullable(Longs.tryParse(readText(pidFile)))
        .flatMap(ProcessHandle::of)
        .filter(process -> process.info().commandLine().orElse("").contains(uniqueArgument));
  }

  void stop() {
    findProcess().ifPresent(ProcessHandle::destroy);
    // A paused process handles SIGTERM only once it continues.
    findProcess().ifPresent(process -> runKill(process, "CONT"));
    if (!Polling.pollUntil(EXIT_TIMEOUT, () -> findProcess().isEmpty())) {
      kill();
    }
  }

  void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    Polling.waitUntil(name + " has exited", EXIT_TIMEOUT, () -> findProcess().isEmpty());
  }

  void sendSignal(String signal) {
    ProcessHandle process =
        findProcess().orElseThrow(() -> new IllegalStateException(name + " is down"));
    checkState(runKill(process, signal), "cannot send SIG%s to pid %s", signal, process.pid());
  }

  /** One shell sends all signals, which keeps short periods accurate. It exits with the node. */
  Runnable pauseRepeatedly(Duration pause, Duration period) {
    ProcessHandle process =
        findProcess().orElseThrow(() -> new IllegalStateException(name + " is down"));
    String script =
        "while kill -STOP %1$s; do sleep %2$s; kill -CONT %1$s; sleep %3$s; done"
            .formatted(
                process.pid(), pause.toMillis() / 1000.0, period.minus(pause).toMillis() / 1000.0);
    try {
      Process shell = new ProcessBuilder("sh", "-c", script).start();
      return () -> {
        shell.destroyForcibly().onExit().join();
        runKill(process, "CONT");
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String readLogTail() {
    List<String> lines = readText(logFile).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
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
}
