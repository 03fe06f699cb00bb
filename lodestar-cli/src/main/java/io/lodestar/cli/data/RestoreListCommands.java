package io.lodestar.cli.data;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.row.Timestamps;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lodestar table list-restorable} and {@code lodestar table list-restores}. */
final class RestoreListCommands {
  private RestoreListCommands() {}

  @Command(
      name = "list-restorable",
      description = "Lists the tables in the blob store: live, dropped or of another cluster.")
  static final class ListRestorable implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      List<RestorableTable> tables;
      try (Lodestar client = clientOptions.connect()) {
        tables = client.getAdmin().listRestorableTables();
      }
      try (ResultPrinter printer =
          output.openPrinter(
              "name",
              "uuid",
              "state",
              "last_change",
              "changelog_bytes",
              "borrowed_bytes",
              "error")) {
        for (RestorableTable table : tables) {
          Long lastChangeMicros = table.lastChangeMicros();
          printer.print(
              table.name(),
              table.uuid(),
              table.state().name().toLowerCase(Locale.ROOT),
              lastChangeMicros == null ? null : Timestamps.toInstant(lastChangeMicros),
              table.changelogBytes(),
              table.borrowedBytes(),
              table.error());
        }
      }
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "list-restores",
      description = "Lists the restores that are incomplete, and still need their source's files.")
  static final class ListRestores implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      List<IncompleteRestore> restores;
      try (Lodestar client = clientOptions.connect()) {
        restores = client.getAdmin().listIncompleteRestores();
      }
      try (ResultPrinter printer =
          output.openPrinter(
              "name", "uuid", "source", "state", "pinned", "remaining_bytes", "error")) {
        for (IncompleteRestore restore : restores) {
          printer.print(
              restore.name(),
              restore.uuid(),
              restore.sourceUuid(),
              restore.state().name().toLowerCase(Locale.ROOT),
              restore.pinned(),
              restore.remainingBytes(),
              restore.error());
        }
      }
      return ExitCodes.SUCCESS;
    }
  }
}
