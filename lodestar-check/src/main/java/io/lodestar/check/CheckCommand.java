package io.lodestar.check;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.lodestar.check.fault.FaultKind;
import io.lodestar.check.fault.LocalRun;
import io.lodestar.check.load.Recorder;
import io.lodestar.testkit.event.Event.DeclaredLoss;
import io.lodestar.testkit.event.Event.WrongClockMajority;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.verify.RecordingChecker;
import io.lodestar.testkit.verify.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/check-promises}. The exit code is 1 after a violation. */
@Command(
    name = "check-promises",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true)
public final class CheckCommand {
  private CheckCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(
      name = "local",
      description = "Starts a cluster, records during random faults, and verifies.")
  int checkLocalCluster(
      @Parameters(
              paramLabel = "DIRECTORY",
              description = "A new directory for the cluster and the recording.")
          Path directory,
      @Option(names = "--seconds", defaultValue = "180") int seconds,
      @Option(names = "--rate", defaultValue = "2000", description = "Writes per second.") int rate,
      @Option(names = "--nodes", defaultValue = "3") int nodeCount,
      @Option(names = "--replicas", defaultValue = "3") int replicaCount,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(
              names = "--faults",
              split = ",",
              description = "Of ${COMPLETION-CANDIDATES}; by default all.")
          @Nullable List<FaultKind> kinds,
      @Option(names = "--set", description = "A server setting.")
          @Nullable Map<String, String> settings)
      throws IOException {
    checkArgument(
        replicaCount >= 3 && replicaCount <= nodeCount,
        "--replicas=%s is not between 3 and --nodes=%s",
        replicaCount,
        nodeCount);
    Path file = Files.createDirectory(directory).resolve("recording.jsonl.gz");
    new LocalRun(
            nodeCount,
            replicaCount,
            settings == null ? Map.of() : settings,
            rate,
            kinds == null ? List.of(FaultKind.values()) : kinds,
            Duration.ofSeconds(seconds),
            seed)
        .recordRun(directory.toAbsolutePath().resolve("cluster"), file);
    return verifyRecording(file);
  }

  @Command(
      name = "record",
      description = "Records on a running cluster, into which you inject the faults.")
  void recordCluster(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--server", required = true) String servers,
      @Option(
              names = "--http",
              required = true,
              split = ",",
              description = "The nodes' HTTP addresses.")
          List<String> httpAddresses,
      @Option(names = "--kafka", description = "The addresses of Kafka gateways without TLS.")
          @Nullable String gateways,
      @Option(names = "--replicas", defaultValue = "3") int replicaCount,
      @Option(names = "--seconds", defaultValue = "180") int seconds,
      @Option(names = "--rate", defaultValue = "2000", description = "Writes per second.") int rate,
      @Option(names = "--seed", defaultValue = "1", description = "Chooses the schema.") long seed,
      @Option(names = "--lost-node", description = "One node will be declared lost.")
          boolean losesNode,
      @Option(names = "--wrong-clocks", description = "A majority of clocks will be wrong.")
          boolean hasWrongClocks)
      throws IOException {
    try (var log = new EventLog(file);
        var recorder =
            new Recorder(log, servers, httpAddresses, replicaCount, ItemRows.drawSchema(seed))) {
      if (losesNode) {
        log.addEvent(new DeclaredLoss(log.getNanos()));
      }
      if (hasWrongClocks) {
        log.addEvent(new WrongClockMajority(log.getNanos()));
      }
      recorder.startLoad(rate);
      if (gateways != null) {
        recorder.startKafkaConsumers(gateways);
      }
      System.err.println("The load runs for " + seconds + " s.");
      sleepUninterruptibly(Duration.ofSeconds(seconds));
      recorder.finishRecording(/* expectsReadsByTime= */ !hasWrongClocks);
    }
  }

  @Command(name = "verify", description = "Checks a recording against the promises.")
  int verifyRecording(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    Report report = RecordingChecker.checkEvents(EventLog.readEvents(file));
    report.print(System.out);
    return report.getViolations().isEmpty() ? 0 : 1;
  }
}
