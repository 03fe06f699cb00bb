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

/** {@code lodestar table}. Each subcommand but {@code buckets} prints table definitions. */
@Command(
    name = "table",
    description = "Creates, changes and describes tables.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CreateTableCommand.class,
      TableCommand.ListTables.class,
      TableCommand.Describe.class,
      BucketsCommand.class,
      AddColumnCommand.class,
      SetOptionsCommand.class,
      RestoreTableCommand.class,
      DropTableCommand.class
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

}
