package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code lodestar table}. */
@Command(
    name = "table",
    description = "Creates, changes and describes tables.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CreateTableCommand.class,
      TableCommand.ListTables.class,
      TableCommand.Describe.class,
      BucketsCommand.class,
      KeyHorizonCommand.class,
      ErasureStatusCommand.class,
      AddColumnCommand.class,
      AlterTableCommand.class,
      TableCommand.Rename.class,
      SetOptionsCommand.class,
      RestoreTableCommand.class,
      RestoreListCommands.ListRestorable.class,
      RestoreListCommands.ListRestores.class,
      DropTableCommand.class,
      DroppedTableCommands.ListDropped.class,
      DroppedTableCommands.Purge.class
    })
public final class TableCommand {
  @Command(name = "list", description = "Lists the tables.")
  static final class ListTables extends TableSubcommand {
    @Override
    List<TableInfo> execute(Lodestar client) {
      return client.getAdmin().listTables();
    }
  }

  @Command(name = "describe", description = "Prints a table's definition.")
  static final class Describe extends NamedTableSubcommand {
    @Override
    List<TableInfo> execute(Lodestar client) {
      return List.of(client.openTable(name).getInfo());
    }
  }

  @Command(name = "rename", description = "Renames a table. Open handles and streams follow it.")
  static final class Rename extends NamedTableSubcommand {
    @Parameters(index = "1", paramLabel = "NEW_NAME", description = "A name that is free.")
    String newName = "";

    @Override
    List<TableInfo> execute(Lodestar client) {
      return List.of(client.getAdmin().renameTable(name, newName));
    }
  }
}
