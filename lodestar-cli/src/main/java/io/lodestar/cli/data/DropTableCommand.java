package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table drop}. */
@Command(name = "drop", description = "Deletes a table and its history.")
final class DropTableCommand extends NamedTableSubcommand {
  @Option(names = "--yes", description = "Confirms the deletion.")
  boolean confirmed;

  @Override
  List<TableInfo> execute(Lodestar client) {
    checkArgument(
        confirmed,
        "dropping '%s' deletes its rows and history for good; add --yes to confirm",
        name);
    return List.of(client.getAdmin().dropTable(name));
  }
}
