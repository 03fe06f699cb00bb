package io.lodestar.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.Main;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** This build with {@code next-release.patch}, whose recompiled classes precede the others. */
final class NextRelease {
  static final String NAME = "next";

  private static final Path PATCH_FILE = Path.of("src/test/upgrade/next-release.patch");
  private static final String TARGET_PREFIX = "+++ b/";

  private final Path directory;
  private final String classPath;

  /** Builds the release in {@code directory}. */
  NextRelease(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    String ownClassPath = System.getProperty("java.class.path");
    classPath = directory.resolve("classes") + File.pathSeparator + ownClassPath;
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-parameters", "-d", "classes", "-cp", ownClassPath));
    for (String line : Files.readAllLines(PATCH_FILE)) {
      if (line.startsWith(TARGET_PREFIX)) {
        String name = line.substring(TARGET_PREFIX.length());
        Files.createDirectories(directory.resolve(name).getParent());
        Files.copy(Path.of("..", name), directory.resolve(name));
        arguments.add(name);
      }
    }
    runProgram("patch", List.of("-p1", "-i", PATCH_FILE.toAbsolutePath().toString()))
        .expectExitCode(0);
    runProgram(getJdkProgram("javac"), arguments).expectExitCode(0);
    assertThat(directory.resolve("classes")).isNotEmptyDirectory();
  }

  /**
   * Runs this release's {@code lodestar} command. The nodes that it starts have the release too.
   */
  CliRun runCommand(String... arguments) throws IOException {
    List<String> javaArguments =
        new ArrayList<>(
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", classPath, Main.class.getName()));
    javaArguments.addAll(List.of(arguments));
    return runProgram(getJdkProgram("java"), javaArguments);
  }

  private CliRun runProgram(String program, List<String> arguments) throws IOException {
    var builder = new ProcessBuilder(program).directory(directory.toFile());
    builder.command().addAll(arguments);
    Path errorFile = directory.resolve("stderr");
    Process process = builder.redirectError(errorFile.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new CliRun(process.onExit().join().exitValue(), output, Files.readString(errorFile));
  }

  private static String getJdkProgram(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }
}
