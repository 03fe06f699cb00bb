package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import io.lodestar.client.Row;
import io.lodestar.testkit.process.ManualExample;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the SQL examples of {@code docs/guides/flink.md}, and checks the results that it states. */
@Timeout(600)
class FlinkGuideIT {
  private static final Splitter STATEMENTS = Splitter.on(';').trimResults().omitEmptyStrings();

  private final TableEnvironment environment =
      TableEnvironment.create(Configuration.fromMap(Map.of("parallelism.default", "2")));

  @Test
  void sqlExamplesGiveTheDocumentedResults(@TempDir Path directory) throws Exception {
    List<ManualExample> examples =
        ManualExample.readExamples(Path.of("../docs/guides/flink.md"), "sql");
    assertThat(examples).hasSize(4);
    try (var cluster = new TestCluster(directory)) {
      String firstJob =
          examples.get(0).code().replace("127.0.0.1:7400", cluster.processes.getServers());
      JobClient job =
          environment.executeSql(runLeadingStatements(firstJob)).getJobClient().orElseThrow();
      try {
        cluster.waitForRows("store_totals", Set.of(Row.of("store", 1).withValue("units", 15L)));
      } finally {
        job.cancel().get();
      }

      String asOfQuery =
          examples.get(1).code().replace("2027-01-07T00:00:00Z", Instant.now().toString());
      assertThat(collectRows(asOfQuery))
          .containsExactlyInAnyOrder("+I[1, milk, 12]", "+I[1, tea, 3]");
      assertThat(collectRows(examples.get(2).code())).containsExactly("+I[milk, 12]");
      assertThatThrownBy(() -> environment.executeSql(examples.get(3).code()))
          .hasMessageContainingAll("refuses this plan", "a random number");
    }
  }

  /** Runs all statements of {@code script} but the last, and returns that one. */
  private String runLeadingStatements(String script) throws Exception {
    List<String> statements = STATEMENTS.splitToList(script);
    for (String statement : statements.subList(0, statements.size() - 1)) {
      if (statement.startsWith("SET ")) {
        // Only the SQL client executes SET 'key' = 'value'.
        List<String> parts = Splitter.on('\'').splitToList(statement);
        environment.getConfig().set(parts.get(1), parts.get(3));
      } else {
        environment.executeSql(statement).await();
      }
    }
    return statements.get(statements.size() - 1);
  }

  private List<String> collectRows(String script) throws Exception {
    List<String> rows = new ArrayList<>();
    try (var iterator = environment.executeSql(runLeadingStatements(script)).collect()) {
      Iterators.addAll(rows, Iterators.transform(iterator, Object::toString));
    }
    return rows;
  }
}
