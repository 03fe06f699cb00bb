package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.client.RestoreOptions;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table restore}. */
@Command(name = "restore", description = "Creates a table from history in the blob store.")
final class RestoreTableCommand extends NamedTableSubcommand {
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

  @Override
  List<TableInfo> execute(Lodestar client) {
    String sourceTable = source == null ? name : source;
    Instant time = asOf == null ? null : Timestamps.parseArgument(asOf);
    var options = new RestoreOptions(time, replicaCount, tieredOnly, skipsOldHistory);
    return List.of(client.getAdmin().restoreTable(name, sourceTable, options));
  }
}
