package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Admin;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.row.Timestamps;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar table list-dropped} and {@code lodestar table purge}. */
final class DroppedTableCommands {
  private DroppedTableCommands() {}

  abstract static class Subcommand implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    abstract List<DroppedTable> execute(Admin admin);

    @Override
    public final Integer call() {
      List<DroppedTable> tables;
      try (Lodestar client = clientOptions.connect()) {
        tables = execute(client.getAdmin());
      }
      try (ResultPrinter printer =
          output.openPrinter("name", "uuid", "state", "dropped_at", "expires_at")) {
        for (DroppedTable table : tables) {
          Long expiresAtMicros = table.expiresAtMicros();
          printer.print(
              table.name(),
              table.uuid(),
              table.state().name().toLowerCase(Locale.ROOT),
              Timestamps.toInstant(table.droppedAtMicros()),
              expiresAtMicros == null ? null : Timestamps.toInstant(expiresAtMicros));
        }
      }
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "list-dropped", description = "Lists the dropped tables that can be restored.")
  static final class ListDropped extends Subcommand {
    @Override
    List<DroppedTable> execute(Admin admin) {
      return admin.listDroppedTables();
    }
  }

  @Command(name = "purge", description = "Deletes a dropped table permanently.")
  static final class Purge extends Subcommand {
    @Parameters(
        paramLabel = "TABLE",
        description = "The name or UUID of the dropped table, or the UUID of a preparing restore.")
    String reference = "";

    @Option(names = "--yes", description = "Confirms the deletion.")
    boolean confirmed;

    @Override
    List<DroppedTable> execute(Admin admin) {
      List<DroppedTable> matches =
          admin.listDroppedTables().stream()
              .filter(
                  table ->
                      table.name().equals(reference)
                          || table.uuid().toString().equalsIgnoreCase(reference))
              .toList();
      if (matches.isEmpty()) {
        matches = findPreparingRestores(admin);
      }
      if (matches.isEmpty()) {
        throw new LodestarException(
            ErrorCode.NOT_FOUND, "no dropped table has the name or UUID '" + reference + "'");
      }
      checkArgument(
          matches.size() == 1,
          "several dropped tables are named '%s'; give the UUID of one of them: %s",
          reference,
          matches.stream().map(DroppedTable::uuid).toList());
      checkArgument(
          confirmed,
          "purging '%s' deletes its rows and history permanently; add --yes to confirm",
          reference);
      admin.purgeTable(matches.getFirst());
      return matches;
    }

    /** Only the UUID cancels a restore, since its source often has the same name. */
    private List<DroppedTable> findPreparingRestores(Admin admin) {
      if (!reference.contains("-")) {
        return List.of();
      }
      return admin.listIncompleteRestores().stream()
          .filter(
              restore ->
                  restore.state() == IncompleteRestore.State.PREPARING
                      && restore.uuid().toString().equalsIgnoreCase(reference))
          .map(
              restore ->
                  new DroppedTable(
                      restore.name(),
                      restore.uuid(),
                      DroppedTable.State.RESTORABLE,
                      Timestamps.toMicros(Instant.now()),
                      null))
          .toList();
    }
  }
}
