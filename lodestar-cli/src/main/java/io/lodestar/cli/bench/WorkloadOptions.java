package io.lodestar.cli.bench;

import io.lodestar.bench.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that override fields of the workload file. */
final class WorkloadOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Writes per second, in an open loop; lookups in a workload without writes.")
  private @Nullable Long rate;

  @Option(names = "--duration", paramLabel = "DURATION", description = "The measured time.")
  private @Nullable String duration;

  @Option(names = "--warmup", paramLabel = "DURATION", description = "The load before it.")
  private @Nullable String warmup;

  @Option(names = "--keys", paramLabel = "N", description = "Preloaded keys of all tables.")
  private @Nullable Long keyCount;

  @Option(names = "--buckets", paramLabel = "N", description = "Buckets of all tables.")
  private @Nullable Long bucketCount;

  @Option(
      names = "--cores",
      paramLabel = "LIST",
      description = "Cores for the local nodes, and then the generator, such as 16-31.")
  private @Nullable String cores;

  @Option(names = "--cores-per-node", paramLabel = "N", description = "0 turns pinning off.")
  private @Nullable Integer coresPerNode;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the local nodes.")
  private Map<String, String> serverSettings = new LinkedHashMap<>();

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For the local nodes.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The clients' credentials, at the same path on every machine.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--override",
      paramLabel = "PATH=YAML",
      description = "Any other field, such as clients.count=60 or readers=[].")
  private Map<String, String> overrides = new LinkedHashMap<>();

  void applyTo(WorkloadFile file) {
    overrides.forEach(file::setField);
    if (rate != null) {
      file.setRate(rate);
    }
    if (keyCount != null) {
      file.scaleTables("keys", keyCount);
    }
    if (bucketCount != null) {
      file.scaleTables("buckets", bucketCount);
    }
    if (credentialsDirectory != null) {
      file.setClientOption("credentials", credentialsDirectory.toAbsolutePath().toString());
    }
    setIfPresent(file, "duration", duration);
    setIfPresent(file, "warmup", warmup);
    setIfPresent(file, "cluster.cores", cores);
    setIfPresent(file, "cluster.cores_per_node", coresPerNode);
    serverSettings.forEach(file::setServerSetting);
    jvmOptions.forEach(file::addServerJvmOption);
  }

  private static void setIfPresent(WorkloadFile file, String path, @Nullable Object value) {
    if (value != null) {
      file.setField(path, value.toString());
    }
  }
}
