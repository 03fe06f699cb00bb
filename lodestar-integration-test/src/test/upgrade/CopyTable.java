import org.apache.flink.api.common.JobStatus;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.types.Row;

/**
 * The Flink jobs of bin/test-upgrade, which takes the servers and the seconds to run. One job writes
 * a table, and another copies its changes. Neither may restart, and the copy must end complete.
 */
public class CopyTable {
  private static final int ROWS_PER_SECOND = 200;

  public static void main(String[] args) throws Exception {
    // Flink's threads would keep the process alive after a failure.
    Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    long rowCount = Long.parseLong(args[1]) * ROWS_PER_SECOND;
    TableEnvironment streaming = createEnvironment(EnvironmentSettings.inStreamingMode(), args[0]);
    streaming.getConfig().set("execution.checkpointing.interval", "2s");
    for (String name : new String[] {"flink_source", "flink_copy"}) {
      streaming.executeSql(
          "CREATE TABLE %s (id BIGINT, amount BIGINT, PRIMARY KEY (id) NOT ENFORCED) DISTRIBUTED INTO 4 BUCKETS"
              .formatted(name));
    }
    streaming.executeSql(
        """
        CREATE TEMPORARY TABLE ids (id BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '%d',
          'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '%d')
        """
            .formatted(ROWS_PER_SECOND, rowCount));
    JobClient copy =
        streaming
            .executeSql("INSERT INTO flink_copy SELECT * FROM flink_source")
            .getJobClient()
            .orElseThrow();
    TableResult writer =
        streaming.executeSql("INSERT INTO flink_source SELECT id, 3 * id FROM ids");
    System.out.println("The jobs are running.");
    writer.await();

    TableEnvironment batch = createEnvironment(EnvironmentSettings.inBatchMode(), args[0]);
    Row expected = Row.of(rowCount, 3 * rowCount * (rowCount + 1) / 2);
    Row actual;
    do {
      if (copy.getJobStatus().get() != JobStatus.RUNNING) {
        throw new AssertionError("the copying job has ended");
      }
      actual = batch.executeSql("SELECT COUNT(*), SUM(amount) FROM flink_copy").collect().next();
      System.out.println("The copy has " + actual + "; expected " + expected);
    } while (!expected.getField(0).equals(actual.getField(0)));
    System.exit(expected.getField(1).equals(actual.getField(1)) ? 0 : 1);
  }

  private static TableEnvironment createEnvironment(EnvironmentSettings settings, String servers) {
    TableEnvironment environment = TableEnvironment.create(settings);
    environment
        .getConfig()
        .set("parallelism.default", "2")
        .set("rest.bind-address", "127.0.0.1")
        .set("jobmanager.bind-host", "127.0.0.1")
        .set("restart-strategy.type", "none");
    environment.executeSql(
        "CREATE CATALOG lodestar WITH ('type' = 'lodestar', 'servers' = '%s')".formatted(servers));
    environment.useCatalog("lodestar");
    return environment;
  }
}
