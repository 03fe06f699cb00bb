package io.lodestar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The outcome of one command line that ran in the test's process. */
public record CliRun(int exitCode, String out, String err) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static CliRun run(String input, String... args) {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    var streams =
        new StandardStreams(
            new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)),
            out,
            new PrintStream(err, true, StandardCharsets.UTF_8),
            false);
    int exitCode = Main.run(streams, args);
    var run =
        new CliRun(
            exitCode, out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
    assertThat(run.err).as("no failure prints a stack trace").doesNotContain("\tat ");
    return run;
  }

  public static JsonNode parseJson(String json) {
    try {
      return MAPPER.readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @CanIgnoreReturnValue
  public CliRun expectExitCode(int expected) {
    assertThat(exitCode).as("exit code; standard error: %s", err).isEqualTo(expected);
    return this;
  }

  public List<JsonNode> getLines() {
    return out.lines().map(CliRun::parseJson).toList();
  }

  /** Returns the text of one field of each line. */
  public List<String> getField(String name) {
    return getLines().stream().map(line -> line.path(name).asText()).toList();
  }
}
