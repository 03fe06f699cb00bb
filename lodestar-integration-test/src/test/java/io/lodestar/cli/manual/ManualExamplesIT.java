package io.lodestar.cli.manual;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lodestar.cli.Main;
import io.lodestar.core.runtime.Address;
import io.lodestar.launcher.LocalCluster.Lifetime;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.Ports;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.ManualExample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the shell and Java examples of the README, the concepts and the guides on one cluster, and
 * compares their output with the manual's. A page's shell blocks form one script, and its Java
 * blocks one program that runs afterwards. Pages run concurrently, so each uses its own tables.
 * Needs {@code curl}, {@code jq} and {@code kcat} on the PATH.
 */
@Tag("integration")
class ManualExamplesIT {
  private static final Path PROJECT_ROOT = Path.of("..");
  private static final String OUTPUT_SEPARATOR = "--- end of example ---";
  private static final List<String> JAVA_COMMAND =
      List.of(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-Xmx256m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "--enable-native-access=ALL-UNNAMED");

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static LocalGateway gateway;
  private static ExecutorService executor;

  @BeforeAll
  static void startCluster() {
    executor = Executors.newFixedThreadPool(4);
    cluster = ProcessCluster.start(directory.resolve("cluster"), ProcessCluster.createTestSpec(3));
    gateway =
        new LocalGateway(
            directory.resolve("gateway"),
            new Address("127.0.0.1", Ports.allocatePort()),
            Lifetime.ATTACHED);
    gateway.start(List.of("--server", cluster.getServers()), List.of("-Xmx256m"));
  }

  @AfterAll
  static void stopCluster() {
    executor.close();
    gateway.kill();
    cluster.close();
  }

  @TestFactory
  List<DynamicTest> examplesRunAndPrintTheDocumentedOutput() throws Exception {
    // Other pages read the README's table.
    assertThat(runPage(PROJECT_ROOT.resolve("README.md"))).isPositive();

    List<DynamicTest> tests = new ArrayList<>();
    for (Path page : listPages()) {
      Future<Integer> result = executor.submit(() -> runPage(page));
      tests.add(DynamicTest.dynamicTest(page.toString(), result::get));
    }
    return tests;
  }

  private static List<Path> listPages() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(PROJECT_ROOT.resolve("docs/reference/client.md")));
    for (String section : List.of("docs/concepts", "docs/guides")) {
      try (Stream<Path> files = Files.list(PROJECT_ROOT.resolve(section))) {
        files.sorted().forEach(pages::add);
      }
    }
    return pages;
  }

  /** Returns the number of examples that ran. */
  private static int runPage(Path page) throws Exception {
    Path workingDirectory = Files.createTempDirectory(directory, page.getFileName().toString());
    List<ManualExample> shellExamples = ManualExample.readExamples(page, "sh");
    if (!shellExamples.isEmpty()) {
      String script = createShellScript(shellExamples);
      Path file = workingDirectory.resolve("examples.sh");
      compareOutput(page, shellExamples, runProgram(page, List.of("bash"), file, script));
    }
    List<ManualExample> javaExamples = ManualExample.readExamples(page, "java");
    if (!javaExamples.isEmpty()) {
      String source = createJavaProgram(javaExamples);
      Path file = workingDirectory.resolve("Examples.java");
      compareOutput(page, javaExamples, runProgram(page, JAVA_COMMAND, file, source));
    }
    return shellExamples.size() + javaExamples.size();
  }

  private static String createShellScript(List<ManualExample> examples) {
    return """
          set -euo pipefail
          lodestar() { %s %s "$@"; }
          curl() { command curl --silent --show-error --fail-with-body --noproxy '*' "$@"; }
          %s"""
        .formatted(
            String.join(" ", JAVA_COMMAND),
            Main.class.getName(),
            joinExamples(examples, "echo '%s'\n"));
  }

  private static String createJavaProgram(List<ManualExample> examples) {
    return """
      import module java.base;
      import io.lodestar.client.*;
      import io.lodestar.client.history.*;
      import io.lodestar.client.stream.*;
      import io.lodestar.core.change.ChangeType;
      import io.lodestar.core.protocol.Priority;
      import io.lodestar.core.schema.*;
      import io.lodestar.core.stream.ChangeCursor;

      Lodestar client = Lodestar.connectToCluster("localhost:7400");

      void main() throws Exception {
        %s
        System.exit(0);
      }
      """
        .formatted(joinExamples(examples, "IO.println(\"%s\");\n"));
  }

  private static String joinExamples(List<ManualExample> examples, String printStatement) {
    return examples.stream()
        .map(example -> example.code() + printStatement.formatted(OUTPUT_SEPARATOR))
        .collect(joining());
  }

  /** Writes {@code source} to {@code file}, runs it, and returns its standard output. */
  private static String runProgram(Path page, List<String> interpreter, Path file, String source)
      throws Exception {
    Files.writeString(
        file,
        source
            .replaceAll("(localhost|127\\.0\\.0\\.1):7400", cluster.getServers())
            .replaceAll(
                "(localhost|127\\.0\\.0\\.1):7480",
                String.valueOf(cluster.getNode(1).getHttpAddress()))
            .replaceAll("(localhost|127\\.0\\.0\\.1):9092", gateway.getAddress().toString()));
    Path output = file.resolveSibling("stdout");
    Path errors = file.resolveSibling("stderr");
    var builder =
        new ProcessBuilder(Stream.concat(interpreter.stream(), Stream.of(file.toString())).toList())
            .directory(output.getParent().toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("LODESTAR_SERVER", cluster.getServers());
    Process process = builder.start();
    process.getOutputStream().close();
    if (!process.waitFor(5, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    assertThat(process.waitFor())
        .as("exit code of %s:%n%s%s", page, Files.readString(output), Files.readString(errors))
        .isZero();
    return Files.readString(output);
  }

  private static void compareOutput(Path page, List<ManualExample> examples, String output) {
    List<String> outputs = Splitter.on(OUTPUT_SEPARATOR).trimResults().splitToList(output);
    for (int i = 0; i < examples.size(); i++) {
      ManualExample example = examples.get(i);
      String description = page + ":\n" + example.code();
      if (example.expectedOutput() == null) {
        // A failed condition has exit code 0 and HTTP status 200.
        assertThat(outputs.get(i)).as(description).doesNotContain("condition_failed", "not_found");
      } else {
        assertThat(maskTimestamps(outputs.get(i)))
            .as(description)
            .isEqualTo(maskTimestamps(example.expectedOutput().strip()));
      }
    }
  }

  private static String maskTimestamps(String output) {
    return output.replaceAll("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z", "TIMESTAMP");
  }
}
