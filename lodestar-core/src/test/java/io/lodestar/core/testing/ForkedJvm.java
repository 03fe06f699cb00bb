package io.lodestar.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs test code that needs a JVM of its own, as for a small heap. */
public final class ForkedJvm {
  private ForkedJvm() {}

  /** Fails with the process's output unless {@code mainClass} exits with 0. */
  public static void runMain(String jvmOption, Class<?> mainClass, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                jvmOption,
                // It fails for lack of heap only, never for fragmentation or slow collections.
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as("the exit code, after the output:%n%s", output).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
