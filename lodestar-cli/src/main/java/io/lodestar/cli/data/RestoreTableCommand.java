package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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
