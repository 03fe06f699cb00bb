package io.lodestar.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.load.LocalWorker;
import io.lodestar.bench.load.Worker;
import io.lodestar.bench.lodestar.LodestarAdapter;
import io.lodestar.bench.report.Report;
import io.lodestar.bench.run.Coordinator;
import io.lodestar.bench.run.RemoteWorkers;
import io.lodestar.bench.run.Servers;
import io.lodestar.bench.store.StoreAdapter;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a workload, or joins another process's run. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Runs a workload and checks the promises; on a local cluster without --server.")
public final class BenchCommand implements Callable<Integer> {
  /** No promise was violated, but a limit was missed or the measurement is invalid. */
  private static final int LIMITS_NOT_MET_EXIT_CODE = 3;

  private static final List<String> SUMMARY_FIELDS =
      List.of(
          "writes_per_second",
          "lookups_per_second",
          "server_cores",
          "write_p99_ms",
          "lookup_p99_ms",
          "delivery_p99_ms",
          "violation_count",
          "limits_met");

  @Parameters(arity = "0..1", paramLabel = "WORKLOAD.yaml")
  private @Nullable Path workloadPath;

  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(names = "--report", paramLabel = "FILE", description = "Receives the report, as JSON.")
  private @Nullable Path reportPath;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
  private long seed = new SplittableRandom().nextLong(1L << 32);

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the local cluster's directory is created. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps the local cluster's directory.")
  private boolean keepsData;

  @Option(names = "--server", paramLabel = "HOST:PORT[,...]", description = "A running cluster.")
  private @Nullable String serverAddresses;

  @Option(names = "--server-cores", paramLabel = "N", description = "Its cores, in total.")
  private int serverCoreCount;

  @Option(
      names = "--server-pids",
      paramLabel = "PID",
      split = ",",
      description = "Its processes on this machine, to record their CPU and memory.")
  private List<Long> serverProcessIds = new ArrayList<>();

  @Option(names = "--adapter", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String adapterName = LodestarAdapter.NAME;

  @Option(names = "--adapter-jar", paramLabel = "FILE", description = "Holds another adapter.")
  private List<Path> adapterJars = new ArrayList<>();

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Shares the load with N - 1 processes that are started with --join.")
  private int processCount = 1;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to wait for them, unauthenticated. Default: ${DEFAULT-VALUE}.")
  private Address listenAddress = new Address("127.0.0.1", 7399);

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      description = "Takes part in the run of the process that listens there.")
  private @Nullable Address joinAddress;

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(
        (workloadPath == null) != (joinAddress == null), "give either a workload or --join");
    StoreAdapter adapter = StoreAdapter.loadAdapter(adapterName, adapterJars);
    if (joinAddress != null) {
      RemoteWorkers.serveCoordinator(joinAddress, new LocalWorker(adapter));
      return ExitCodes.SUCCESS;
    }
    WorkloadFile file = WorkloadFile.readFile(requireNonNull(workloadPath));
    workloadOptions.applyTo(file);
    Workload workload = file.toWorkload();
    checkArguments(workload);
    Report report;
    if (serverAddresses == null) {
      report =
          new ClusterDirectory(parentDirectory, keepsData, this::printProgress)
              .runOnCluster(workload, servers -> runWorkload(file, adapter, servers));
    } else {
      report =
          runWorkload(
              file,
              adapter,
              new Servers.External(serverAddresses, serverCoreCount, serverProcessIds));
    }
    printReport(report);
    if (!report.isCorrect()) {
      return ExitCodes.FAILURE;
    }
    return report.areLimitsMet() ? ExitCodes.SUCCESS : LIMITS_NOT_MET_EXIT_CODE;
  }

  /** Fails before the run on what would otherwise fail during or after it. */
  private void checkArguments(Workload workload) {
    List<TableModel> unused = TableModel.createModels(workload, "");
    checkArgument(processCount >= 1, "--processes=%s must be at least 1", processCount);
    checkArgument(
        serverAddresses != null || adapterName.equals(LodestarAdapter.NAME),
        "adapter %s needs --server",
        adapterName);
    checkArgument(
        reportPath == null
            || (!Files.isDirectory(reportPath)
                && Files.isWritable(reportPath.toAbsolutePath().resolveSibling("."))),
        "cannot write the report to %s",
        reportPath);
  }

  private Report runWorkload(WorkloadFile file, StoreAdapter adapter, Servers servers)
      throws IOException, InterruptedException {
    List<Worker> workers = new ArrayList<>(List.of(new LocalWorker(adapter)));
    if (processCount > 1) {
      printProgress("waiting on " + listenAddress + " for " + (processCount - 1) + " processes");
      workers.addAll(RemoteWorkers.acceptWorkers(listenAddress, processCount - 1));
    }
    try {
      return new Coordinator(file, adapter, servers, workers, seed, this::printProgress)
          .runWorkload();
    } catch (IllegalStateException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  private void printReport(Report report) throws IOException {
    JsonNode json = report.toJson();
    if (reportPath != null) {
      Files.writeString(reportPath, json.toPrettyString() + "\n");
    }
    report.formatTimeTables().forEach(this::printProgress);
    report.listFindings().forEach(this::printProgress);
    try (ResultPrinter printer = output.openPrinter(SUMMARY_FIELDS)) {
      var mapper = new ObjectMapper();
      printer.print(
          SUMMARY_FIELDS.stream()
              .map(name -> mapper.convertValue(json.get(name), Object.class))
              .toArray());
    }
  }

  private void printProgress(String line) {
    output.getStreams().err().println(line);
  }
}
