package io.lodestar.flink.table;

import io.lodestar.flink.ClusterAddress;
import io.lodestar.flink.sink.Buffering;
import io.lodestar.flink.sink.DeleteMode;
import io.lodestar.flink.source.StartupMode;
import java.time.Duration;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;

/**
 * The options of the connector and of the catalog. {@code docs/reference/flink.md} describes them.
 */
public final class ConnectorOptions {
  public static final String IDENTIFIER = "lodestar";

  public static final ConfigOption<String> SERVERS =
      ConfigOptions.key("servers").stringType().noDefaultValue();
  public static final ConfigOption<String> CREDENTIALS =
      ConfigOptions.key("credentials").stringType().noDefaultValue();
  public static final ConfigOption<Duration> REQUEST_TIMEOUT =
      ConfigOptions.key("request-timeout").durationType().defaultValue(Duration.ofSeconds(30));
  public static final ConfigOption<String> TABLE =
      ConfigOptions.key("table").stringType().noDefaultValue();

  static final ConfigOption<StartupMode> STARTUP_MODE =
      ConfigOptions.key("scan.startup.mode")
          .enumType(StartupMode.class)
          .defaultValue(StartupMode.SNAPSHOT);
  static final ConfigOption<String> STARTUP_TIMESTAMP =
      ConfigOptions.key("scan.startup.timestamp").stringType().noDefaultValue();
  static final ConfigOption<Boolean> BOUNDED =
      ConfigOptions.key("scan.bounded").booleanType().defaultValue(false);
  static final ConfigOption<String> AS_OF =
      ConfigOptions.key("scan.as-of").stringType().noDefaultValue();

  static final ConfigOption<Boolean> INSERT_ONLY =
      ConfigOptions.key("scan.insert-only").booleanType().defaultValue(false);

  /**
   * Overlaps the lookups of a subtask, for about 165,000 per second (2,000 in flight) instead of
   * 2,100. It defaults to true only in batch jobs: on rescaling, Flink redistributes the lookups in
   * flight without regard to keys, which reorders a changelog, and the planner does not tell a
   * connector whether the input is one. Enable it if the input has only inserts whose order is
   * irrelevant, or the job is never rescaled.
   */
  static final ConfigOption<Boolean> LOOKUP_ASYNC =
      ConfigOptions.key("lookup.async").booleanType().noDefaultValue();

  static final ConfigOption<DeleteMode> DELETE_MODE =
      ConfigOptions.key("sink.delete-mode").enumType(DeleteMode.class).noDefaultValue();
  static final ConfigOption<Buffering> BUFFERING =
      ConfigOptions.key("sink.buffering").enumType(Buffering.class).defaultValue(Buffering.AUTO);

  static final ConfigOption<Boolean> ROLLBACK =
      ConfigOptions.key("sink.rollback").booleanType().defaultValue(true);

  static final ConfigOption<Boolean> KEEP_EXISTING_ROWS =
      ConfigOptions.key("sink.keep-existing-rows").booleanType().defaultValue(false);

  private ConnectorOptions() {}

  public static ClusterAddress getClusterAddress(ReadableConfig options) {
    return new ClusterAddress(
        options.get(SERVERS), options.get(CREDENTIALS), options.get(REQUEST_TIMEOUT));
  }
}
