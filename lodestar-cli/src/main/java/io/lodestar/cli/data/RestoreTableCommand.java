package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table restore}. */
@Command(name = "restore", description = "Creates a table from history in the blob store.")
final class RestoreTableCommand extends NamedTableSubcommand {
  @Option(
      names = "--from",
      paramLabel = "SOURCE",
      description = "The name or UUID of the table to copy. Default: NAME.")
  String source = "";

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Leaves out later changes. Default: restore all that are tiered.")
  String asOf = "";

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The copies of each bucket. Default: those of the source.")
  int replicaCount;

  @Override
  List<TableInfo> execute(Lodestar client) {
    return List.of(
        client
            .getAdmin()
            .restoreTable(
                name,
                source.isEmpty() ? name : source,
                asOf.isEmpty() ? null : Timestamps.parse(asOf),
                replicaCount));
  }
}
