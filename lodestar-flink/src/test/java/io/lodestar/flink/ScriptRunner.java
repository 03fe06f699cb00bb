package io.lodestar.flink;

import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;

/** Runs the SQL script in its argument on a MiniCluster, as Flink's SQL client would. */
final class ScriptRunner {
  private ScriptRunner() {}

  public static void main(String[] arguments) throws Exception {
    TableEnvironment environment =
        TableEnvironment.create(Configuration.fromMap(Map.of("parallelism.default", "2")));
    for (String statement : arguments[0].strip().split(";", -1)) {
      if (!statement.isBlank()) {
        environment.executeSql(statement).await();
      }
    }
  }
}
