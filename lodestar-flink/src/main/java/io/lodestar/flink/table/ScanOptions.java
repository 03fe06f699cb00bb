package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.row.Timestamps;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import java.time.Instant;
import java.util.Locale;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ReadableConfig;
import org.jspecify.annotations.Nullable;

/** The {@code scan.*} options of a table. A kind of read that cannot honor one refuses it. */
record ScanOptions(
    StartupMode mode,
    @Nullable Instant since,
    @Nullable Instant asOf,
    boolean isDeclaredBounded,
    boolean isDeclaredInsertOnly,
    boolean isBatchJob) {

  static ScanOptions parse(ReadableConfig options, boolean isBatchJob) {
    var scan =
        new ScanOptions(
            options.get(ConnectorOptions.STARTUP_MODE),
            parseTime(options, ConnectorOptions.STARTUP_TIMESTAMP),
            parseTime(options, ConnectorOptions.AS_OF),
            options.get(ConnectorOptions.BOUNDED),
            options.get(ConnectorOptions.INSERT_ONLY),
            isBatchJob);
    checkArgument(
        (scan.mode == StartupMode.TIMESTAMP) == (scan.since != null),
        "'scan.startup.mode' = 'timestamp' and 'scan.startup.timestamp' go together");
    checkArgument(
        !scan.isBounded() || scan.mode == StartupMode.SNAPSHOT,
        "a bounded read returns rows, not changes, so %s does not apply",
        scan.formatMode());
    checkArgument(
        scan.asOf == null || options.getOptional(ConnectorOptions.BOUNDED).orElse(true),
        "'scan.as-of' makes a bounded read, so 'scan.bounded' = 'false' does not apply");
    return scan;
  }

  boolean isBounded() {
    return asOf != null || isDeclaredBounded || isBatchJob;
  }

  boolean isInsertOnly() {
    return isBounded() || isDeclaredInsertOnly;
  }

  LodestarSource createSource(TableBinding binding) {
    if (isBounded()) {
      return LodestarSource.forRows(binding, asOf);
    }
    LodestarSource source =
        since == null
            ? LodestarSource.forChanges(binding, mode)
            : LodestarSource.forChangesSince(binding, since);
    return source.withProgressMarkers();
  }

  /** Refuses the options with which a scan yields other rows than the table's current ones. */
  void checkAllowsLookups(String tableName) {
    String message = "a lookup join reads the current rows of table '%s', so %s does not apply";
    checkArgument(asOf == null, message, tableName, "'scan.as-of'");
    checkArgument(!isDeclaredBounded, message, tableName, "'scan.bounded' = 'true'");
    checkArgument(
        mode == StartupMode.SNAPSHOT || mode == StartupMode.EARLIEST,
        message,
        tableName,
        formatMode());
  }

  private String formatMode() {
    return "'scan.startup.mode' = '" + mode.name().toLowerCase(Locale.ROOT) + "'";
  }

  private static @Nullable Instant parseTime(ReadableConfig options, ConfigOption<String> option) {
    return options.getOptional(option).map(Timestamps::parse).orElse(null);
  }
}
