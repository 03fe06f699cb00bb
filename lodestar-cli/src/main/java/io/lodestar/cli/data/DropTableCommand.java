package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar table drop}. */
@Command(name = "drop", description = "Drops a table. It stays restorable for 7 days by default.")
final class DropTableCommand extends NamedTableSubcommand {
  @Option(names = "--yes", description = "Confirms the drop.")
  boolean confirmed;

  @Option(names = "--purge", description = "Deletes its rows and history permanently.")
  boolean purge;

  @Override
  List<TableInfo> execute(Lodestar client) {
    checkArgument(
        confirmed,
        "dropping '%s' %s; add --yes to confirm",
        name,
        purge
            ? "with --purge deletes its rows and history permanently"
            : "stops its clients and deletes its named readers");
    return List.of(
        purge ? client.getAdmin().dropAndPurgeTable(name) : client.getAdmin().dropTable(name));
  }
}
