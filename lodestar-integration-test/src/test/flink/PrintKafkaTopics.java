import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.StringJoiner;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;

/**
 * Prints the changelog that Flink's own Kafka connector gets from each topic of the table items.
 * KafkaEnginesIT runs this file on another version of Flink than the build's.
 */
public class PrintKafkaTopics {
  private static final String COLUMNS =
      "id INT, region STRING, note STRING, total BIGINT, price DECIMAL(10,2), ratio DOUBLE,"
          + " weight FLOAT, active BOOLEAN, image BYTES, born DATE, seen TIMESTAMP_LTZ(6), tag STRING";

  public static void main(String[] args) {
    TableEnvironment environment = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    environment.getConfig().set("parallelism.default", "2").set("rest.bind-address", "127.0.0.1");
    String options =
        "'properties.bootstrap.servers' = '%s', 'scan.bounded.mode' = 'latest-offset'"
            .formatted(args[0]);
    environment.executeSql(
        """
        CREATE TABLE envelopes (%s) WITH (%s, 'connector' = 'kafka', 'topic' = 'items.changes',
          'scan.startup.mode' = 'earliest-offset', 'format' = 'debezium-json',
          'debezium-json.timestamp-format.standard' = 'ISO-8601')
        """
            .formatted(COLUMNS, options));
    environment.executeSql(
        """
        CREATE TABLE upserts (%s, PRIMARY KEY (region, id) NOT ENFORCED) WITH (%s,
          'connector' = 'upsert-kafka', 'topic' = 'items', 'key.format' = 'json',
          'value.format' = 'json', 'value.json.timestamp-format.standard' = 'ISO-8601')
        """
            .formatted(COLUMNS, options));
    for (String table : new String[] {"envelopes", "upserts"}) {
      environment
          .executeSql("SELECT * FROM " + table)
          .collect()
          .forEachRemaining(row -> System.out.println(table + " " + formatRow(row)));
    }
    System.exit(0);
  }

  private static String formatRow(Row row) {
    var fields = new StringJoiner(" ").add(row.getKind().shortString());
    for (int index = 0; index < row.getArity(); index++) {
      Object value = row.getField(index);
      String text =
          value instanceof byte[] bytes
              ? Base64.getEncoder().encodeToString(bytes)
              : String.valueOf(value);
      fields.add(URLEncoder.encode(text, StandardCharsets.UTF_8));
    }
    return fields.toString();
  }
}
