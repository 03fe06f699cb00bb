package io.lodestar.cli.data;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.RestoreOptions;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table restore}. */
@Command(name = "restore", description = "Creates a table from history in the blob store.")
final class RestoreTableCommand extends NamedTableSubcommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--from",
      paramLabel = "SOURCE",
      description = "The name or UUID of the table to copy. Default: NAME.")
  @Nullable String source;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Leaves out later changes. Default: restore all.")
  @Nullable String asOf;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The copies of each bucket. Default: those of the source.")
  int replicaCount;

  @Option(
      names = "--tiered-only",
      description =
          "Leaves out the untiered changes of a source that is unavailable or in another cluster.")
  boolean tieredOnly;

  @Option(
      names = "--skip-old-history",
      description =
          "Copies the same rows, but no history before the newest bases, which may be damaged.")
  boolean skipsOldHistory;

  @Option(
      names = "--wait",
      description = "Returns only once the table owns its older history too, not once it serves.")
  boolean waitsForCopy;

  @Override
  List<TableInfo> execute(Lodestar client) {
    String sourceTable = source == null ? name : source;
    Instant time = asOf == null ? null : Timestamps.parseArgument(asOf);
    var options = new RestoreOptions(time, replicaCount, tieredOnly, skipsOldHistory);
    TableInfo table = client.getAdmin().restoreTable(name, sourceTable, options);
    while (waitsForCopy && isCopying(client, table)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return List.of(table);
  }

  private static boolean isCopying(Lodestar client, TableInfo table) {
    for (IncompleteRestore restore : client.getAdmin().listIncompleteRestores()) {
      if (restore.uuid().equals(table.uuid())) {
        if (restore.state() == IncompleteRestore.State.DROPPED || restore.error() != null) {
          throw new LodestarException(
              ErrorCode.FAILED_PRECONDITION,
              "table '%s' was restored, but the copy of its older history is incomplete: %s"
                  .formatted(
                      table.name(),
                      Objects.requireNonNullElse(restore.error(), "the table was dropped")));
        }
        return true;
      }
    }
    return false;
  }
}
