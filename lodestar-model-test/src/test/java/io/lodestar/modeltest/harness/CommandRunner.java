package io.lodestar.modeltest.harness;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.Main;
import io.lodestar.cli.StandardStreams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Runs the {@code lodestar} command against one cluster. */
public record CommandRunner(String servers, Path scratchDirectory) {
  /** The exit code and the output of a command. */
  public record Result(int exitCode, String out, String err) {}

  /**
   * A process is slow to start, but only there do static initializers and native code see the
   * current time zone and locale.
   */
  private static final double SUBPROCESS_PROBABILITY = 0.01;

  /** Returns the standard output of a command that must succeed. */
  @CanIgnoreReturnValue
  public String runSuccessfully(Random random, String input, List<String> arguments) {
    Result result = runCommand(random, input, arguments);
    checkState(
        result.exitCode() == 0,
        "exit code %s with '%s' from %s",
        result.exitCode(),
        result.err().strip(),
        arguments);
    return result.out();
  }

  public Result runCommand(Random random, String input, List<String> arguments) {
    List<String> allArguments =
        Stream.concat(arguments.stream(), Stream.of("--server=" + servers)).toList();
    // Other characters do not survive as process arguments in every native locale.
    boolean isPrintableAscii =
        allArguments.stream().allMatch(argument -> argument.matches("[ -~]*"));

    try {
      return drawChance(random, SUBPROCESS_PROBABILITY) && isPrintableAscii
          ? runInSubprocess(input, allArguments)
          : runInProcess(input, allArguments);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Result runInProcess(String input, List<String> arguments) {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    var streams =
        new StandardStreams(
            new ByteArrayInputStream(input.getBytes(UTF_8)),
            out,
            new PrintStream(err, true, UTF_8),
            false);
    int exitCode = Main.run(streams, arguments.toArray(String[]::new));
    return new Result(exitCode, out.toString(UTF_8), err.toString(UTF_8));
  }

  private Result runInSubprocess(String input, List<String> arguments) throws IOException {
    RegionalSettings settings = RegionalSettings.getCurrent();
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/client.jvm-options",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1"));
    command.addAll(settings.toJvmOptions());
    command.add(Main.class.getName());
    command.addAll(arguments);
    Path directory = Files.createTempDirectory(scratchDirectory, "command");
    var builder =
        new ProcessBuilder(command)
            .redirectInput(Files.writeString(directory.resolve("in"), input).toFile())
            .redirectOutput(directory.resolve("out").toFile())
            .redirectError(directory.resolve("err").toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("TZ", settings.zone().getId());
    int exitCode = builder.start().onExit().join().exitValue();
    return new Result(
        exitCode,
        Files.readString(directory.resolve("out")),
        Files.readString(directory.resolve("err")));
  }
}
