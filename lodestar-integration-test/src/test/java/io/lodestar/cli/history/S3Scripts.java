package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.S3Options;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.IcebergTools;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster whose history is in a {@link TestS3Server}, and Python scripts that read it there. */
final class S3Scripts implements AutoCloseable {
  private static final String LOCATION = "s3://" + TestS3Server.BUCKET + "/cluster";

  private final Path directory;
  private final TestS3Server server = new TestS3Server();
  private final BlobStore blobs = BlobStore.open(LOCATION, server.getOptions());
  private final ProcessCluster cluster;
  private final List<Process> processes = new ArrayList<>();

  S3Scripts(Path directory, ClusterSpec spec) {
    this.directory = directory;
    List<String> jvmOptions = new ArrayList<>(spec.jvmOptions());
    jvmOptions.add("-Daws.disableEc2Metadata=true");
    cluster =
        ProcessCluster.start(
            directory.resolve("cluster"),
            spec.withSettings(server.getSettings(LOCATION)).withJvmOptions(jvmOptions));
  }

  ProcessCluster getCluster() {
    return cluster;
  }

  BlobStore getBlobs() {
    return blobs;
  }

  String getCatalogUri() {
    return "http://" + cluster.getNodes().getLast().getHttpAddress() + "/iceberg";
  }

  /** Starts {@code script}, a path relative to the project's root, with the catalog's URI first. */
  Process startScript(String script, String... arguments) throws IOException {
    S3Options s3 = server.getOptions();
    Map<String, String> variables =
        Map.of(
            "AWS_ACCESS_KEY_ID", s3.accessKey(),
            "AWS_SECRET_ACCESS_KEY", s3.secretKey(),
            "AWS_REGION", s3.region(),
            "AWS_ENDPOINT_URL", s3.endpoint(),
            "PYICEBERG_CATALOG__LODESTAR__S3__REGION", s3.region(),
            "PYICEBERG_CATALOG__LODESTAR__S3__ENDPOINT", s3.endpoint());
    processes.add(
        IcebergTools.startScript(
            directory, script, Lists.asList(getCatalogUri(), arguments), variables));
    return processes.getLast();
  }

  /** Sends one line to an interactive script, and returns the rows of its result. */
  List<JsonNode> fetchRows(Process process, String line) throws IOException {
    List<JsonNode> rows = submitLine(process, line);
    assertThat(rows).noneMatch(row -> row.has("_error"));
    return rows;
  }

  void assertFails(Process process, String line, String message) throws IOException {
    assertThat(submitLine(process, line))
        .singleElement()
        .satisfies(row -> assertThat(row.path("_error").asText()).contains(message));
  }

  /** Reads up to an empty line or a successful exit. */
  List<JsonNode> readRows(Process process) throws IOException {
    BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
    List<JsonNode> rows = new ArrayList<>();
    String line = output.readLine();
    for (; line != null && !line.isEmpty(); line = output.readLine()) {
      rows.add(Json.decode(line.getBytes(StandardCharsets.UTF_8), JsonNode.class));
    }
    if (line == null) {
      int exitCode = process.onExit().join().exitValue();
      assertThat(exitCode)
          .withFailMessage(Files.readString(IcebergTools.getErrorLog(directory)))
          .isZero();
    }
    return rows;
  }

  @Override
  public void close() {
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
    cluster.close();
    blobs.close();
    server.close();
  }

  /** Like {@link #fetchRows}, but a failure is one row with the field {@code _error}. */
  List<JsonNode> submitLine(Process process, String line) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).append(line).append('\n').flush();
    return readRows(process);
  }
}
