package io.lodestar.check.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One process of the {@code lodestar} command, on the class path of this JVM. */
final class CommandProcess {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final Process process;
  private final CompletableFuture<String> errorText = new CompletableFuture<>();
  private final JsonLines output;
  private volatile boolean killed;

  CommandProcess(List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                // As in bin/lodestar. By default the JVM prints its warnings among the results.
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "io.lodestar.cli.Main"));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().start(this::readErrorText);
    output = new JsonLines(process.getInputStream(), IDLE_TIMEOUT, this::checkExitCode, this::kill);
  }

  JsonLines getOutput() {
    return output;
  }

  void writeLine(String line) throws IOException {
    process.outputWriter(UTF_8).append(line).append('\n').flush();
  }

  /** Sends SIGKILL. What the process has printed stays readable. */
  void kill() {
    killed = true;
    process.toHandle().destroyForcibly();
  }

  private void readErrorText() {
    try (InputStream input = process.getErrorStream()) {
      errorText.complete(new String(input.readAllBytes(), UTF_8).strip());
    } catch (IOException e) {
      errorText.complete(e.toString());
    }
  }

  private void checkExitCode() {
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      String message = killed ? "killed" : "exit code " + exitCode + ": " + errorText.join();
      boolean expected = killed || (exitCode == 1 && !message.contains("\tat "));
      throw expected ? new UnavailableException(message) : new IllegalStateException(message);
    }
  }
}
