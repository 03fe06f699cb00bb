package io.lodestar.modeltest;

import com.google.common.io.Closer;
import io.lodestar.modeltest.flink.FlinkChecks;
import io.lodestar.modeltest.flink.FlinkCluster;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.iceberg.IcebergCatalog;
import io.lodestar.modeltest.iceberg.JavaIcebergReader;
import io.lodestar.modeltest.iceberg.PyIcebergReader;
import io.lodestar.modeltest.iceberg.SparkEngine;
import io.lodestar.modeltest.read.ChangeQueryChecks;
import io.lodestar.modeltest.read.LookupChecks;
import io.lodestar.modeltest.read.ScanChecks;
import io.lodestar.modeltest.read.StreamChecks;
import io.lodestar.modeltest.sql.SqlCommandEngine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Every way of reading a table, and the engines that some of them need. */
final class ReadSteps implements AutoCloseable {
  /** These set the JVM's default time zone to UTC, so they run after all other steps of a phase. */
  static final List<TableStep> SQL_STEPS =
      List.of(
          new TableStep("SQL rows", 1, SqlCommandEngine::checkRows),
          new TableStep("SQL changelog", 1, SqlCommandEngine::checkChangelog));

  private final Closer engines = Closer.create();
  private final List<TableStep> steps =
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
              new TableStep("HTTP scan", 2, ScanChecks::checkHttp)));

  /** Starts Flink and the Iceberg readers, and adds their steps. */
  void startEngines(ModelCluster cluster, boolean usesPython) throws Exception {
    var catalog = engines.register(new IcebergCatalog(cluster));
    steps.add(new TableStep("Iceberg Java", 1, new JavaIcebergReader(catalog)::checkTables));
    if (usesPython) {
      steps.add(
          new TableStep(
              "PyIceberg",
              0.5,
              engines.register(new PyIcebergReader(cluster, catalog))::checkTables));
      steps.add(
          new TableStep(
              "Spark", 0.2, engines.register(new SparkEngine(cluster, catalog))::checkRelations));
    }
    var flink = new FlinkChecks(engines.register(new FlinkCluster(cluster)));
    steps.add(new TableStep("Flink bounded source", 0.2, flink::checkBoundedSource));
    steps.add(new TableStep("Flink changelog source", 0.2, flink::checkChangelogSource));
    steps.add(new TableStep("Flink lookup join", 0.2, flink::checkLookupJoin));
  }

  /** Returns all steps but {@link #SQL_STEPS}. */
  List<TableStep> getSteps() {
    return steps;
  }

  @Override
  public void close() throws IOException {
    engines.close();
  }
}
