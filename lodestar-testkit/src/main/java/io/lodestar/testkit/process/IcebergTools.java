package io.lodestar.testkit.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The Python with Spark and PyIceberg that {@code .ci/install-tools} installs. */
public final class IcebergTools {
  /** Tests run in the directory of their module. */
  private static final Path PROJECT_ROOT = Path.of("..").toAbsolutePath().normalize();

  private static final Path TOOLS = PROJECT_ROOT.resolve("build/tools");

  /** The jars of Iceberg and Lodestar for Spark. */
  public static final String SPARK_CLASS_PATH =
      TOOLS.resolve("iceberg-spark-runtime-4.1_2.13.jar")
          + File.pathSeparator
          + PROJECT_ROOT.resolve("lodestar-spark/target/classes");

  /** Also has what Spark needs for S3. */
  public static final String S3_CLASS_PATH =
      SPARK_CLASS_PATH + File.pathSeparator + TOOLS.resolve("iceberg-aws-bundle.jar");

  private IcebergTools() {}

  /** Starts {@code script}, a path relative to the project's root, in {@code directory}. */
  public static Process startScript(Path directory, String script, List<String> arguments)
      throws IOException {
    return startScript(directory, script, arguments, Map.of());
  }

  /** Like {@link #startScript(Path, String, List)}, with more environment variables. */
  public static Process startScript(
      Path directory, String script, List<String> arguments, Map<String, String> variables)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(TOOLS.resolve("iceberg/bin/python").toString());
    command.add(PROJECT_ROOT.resolve(script).toString());
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    Map<String, String> environment = builder.environment();
    environment.putAll(variables);
    environment.put(
        "PYTHONPATH",
        PROJECT_ROOT.resolve("python")
            + File.pathSeparator
            + PROJECT_ROOT.resolve("examples/iceberg"));
    environment.put("JAVA_HOME", TOOLS.resolve("iceberg/lib/jvm").toString());
    // Spark's JVM shares the script's standard output, and would print warnings there.
    environment.put("JAVA_TOOL_OPTIONS", "-Xlog:disable -Xlog:all=warning:stderr");
    environment.put("PYSPARK_PYTHON", command.getFirst());
    environment.put("SPARK_LOCAL_IP", "127.0.0.1");
    environment.put("SPARK_LOCAL_DIRS", directory.toString());
    environment.put("PYTHONDONTWRITEBYTECODE", "1");
    environment.put("PYTHONUTF8", "1");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    return builder
        .redirectError(ProcessBuilder.Redirect.appendTo(getErrorLog(directory).toFile()))
        .start();
  }

  /** Returns the file with the standard error of the scripts that ran in {@code directory}. */
  public static Path getErrorLog(Path directory) {
    return directory.resolve("errors.log");
  }
}
