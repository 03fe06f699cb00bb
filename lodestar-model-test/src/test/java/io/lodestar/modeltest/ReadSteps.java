package io.lodestar.modeltest;

import com.google.common.io.Closer;
import io.lodestar.modeltest.flink.FlinkChecks;
import io.lodestar.modeltest.flink.FlinkCluster;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.StorageInspector;
import io.lodestar.modeltest.iceberg.CatalogClient;
import io.lodestar.modeltest.iceberg.JavaIcebergReader;
import io.lodestar.modeltest.iceberg.PyIcebergReader;
import io.lodestar.modeltest.iceberg.SparkEngine;
import io.lodestar.modeltest.read.ChangeQueryChecks;
import io.lodestar.modeltest.read.CopyChecks;
import io.lodestar.modeltest.read.ExpiryChecks;
import io.lodestar.modeltest.read.KafkaChecks;
import io.lodestar.modeltest.read.LookupChecks;
import io.lodestar.modeltest.read.ScanChecks;
import io.lodestar.modeltest.read.StreamChecks;
import io.lodestar.modeltest.sql.SqlCommandEngine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Every way of reading a table, and the engines that some of them need. */
final class ReadSteps implements AutoCloseable {
  /** SQL sets the JVM's default time zone to UTC, so it runs after the other reads of a phase. */
  static final List<TableStep> FINAL_STEPS =
      List.of(
          new TableStep("SQL rows", 1, SqlCommandEngine::checkRows),
          new TableStep("SQL changelog", 1, SqlCommandEngine::checkChangelog),
          new TableStep("expired history", 3, ExpiryChecks::checkRefusal),
          new TableStep("export and import", 0.2, CopyChecks::checkExportAndImport),
          // Last, to prove that every read saw the intended state.
          new TableStep(
              "storage state",
              1,
              (table, _) ->
                  new StorageInspector(table)
                      .assertColdBoundary(table.model().getTieredOffsets())));

  private final Closer engines = Closer.create();
  private final List<TableStep> flinkSteps = new ArrayList<>();
  private final List<TableStep> generalSteps =
      new ArrayList<>(
          List.of(
              new TableStep("Java lookup", 1, LookupChecks::checkJava),
              new TableStep("command-line lookup", 1, LookupChecks::checkCommandLine),
              new TableStep("HTTP lookup", 1, LookupChecks::checkHttp),
              new TableStep("bucket-key lookup", 1, LookupChecks::checkBucketKey),
              new TableStep("Java stream", 2, StreamChecks::checkJava),
              new TableStep("command-line stream", 1, ChangeQueryChecks::checkCommandLine),
              new TableStep("HTTP stream", 1, ChangeQueryChecks::checkHttp),
              new TableStep("Java scan", 6, ScanChecks::checkJava),
              new TableStep("command-line scan", 2, ScanChecks::checkCommandLine),
              new TableStep("HTTP scan", 2, ScanChecks::checkHttp),
              // Only an audit reads the followers' indexes.
              new TableStep(
                  "audit",
                  0.3,
                  (table, random) -> table.runCommand(random, List.of("audit", table.name())))));

  /** Starts Flink, a Kafka gateway and the Iceberg readers, and adds their steps. */
  void startEngines(ModelCluster cluster, boolean usesPython) throws Exception {
    var catalog = engines.register(new CatalogClient(cluster));
    generalSteps.add(new TableStep("Iceberg Java", 1, new JavaIcebergReader(catalog)::checkTables));
    generalSteps.add(
        new TableStep(
            "Kafka consumer", 1, engines.register(new KafkaChecks(cluster))::checkConsumer));
    if (usesPython) {
      generalSteps.add(
          new TableStep(
              "PyIceberg",
              0.5,
              engines.register(new PyIcebergReader(cluster, catalog))::checkTables));
      generalSteps.add(
          createSlowStep(
              "Spark", 0.25, engines.register(new SparkEngine(cluster, catalog))::checkRelations));
    }
    var flink = new FlinkChecks(engines.register(new FlinkCluster(cluster)));
    flinkSteps.add(createSlowStep("Flink bounded source", 0.25, flink::checkBoundedSource));
    flinkSteps.add(createSlowStep("Flink changelog source", 0.25, flink::checkChangelogSource));
    flinkSteps.add(createSlowStep("Flink lookup join", 0.2, flink::checkLookupJoin));
    flinkSteps.add(createSlowStep("Flink sink", 0.1, flink::checkSink));
  }

  List<TableStep> getGeneralSteps() {
    return generalSteps;
  }

  List<TableStep> getFlinkSteps() {
    return flinkSteps;
  }

  @Override
  public void close() throws IOException {
    engines.close();
  }

  /** Returns a step that takes only the first quarter of each group of seeds. */
  private static TableStep createSlowStep(String name, double frequency, TableStep.Check check) {
    return new TableStep(
        name,
        frequency,
        (table, random) -> {
          if (Math.floorMod(table.seed(), ModelRun.GROUP_SIZE) < ModelRun.GROUP_SIZE / 4) {
            check.run(table, random);
          }
        });
  }
}
