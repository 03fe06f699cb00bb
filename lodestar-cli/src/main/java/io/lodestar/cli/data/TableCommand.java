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
      TableCommand.Create.class,
      TableCommand.ListTables.class,
      TableCommand.Describe.class,
      BucketsCommand.class,
      TableCommand.AddColumn.class,
      TableCommand.SetOptions.class,
      TableCommand.Restore.class,
      TableCommand.Drop.class
    })
public final class TableCommand {
  abstract static class Subcommand implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    abstract List<TableInfo> execute(Lodestar client);

    @Override
    public final Integer call() {
      List<TableInfo> tables;
      try (Lodestar client = clientOptions.connect()) {
        tables = execute(client);
      }
      try (ResultPrinter printer =
          output.openPrinter(
              "name",
              "buckets",
              "replicas",
              "primary_key",
              "bucket_key",
              "columns",
              "options",
              "uuid")) {
        for (TableInfo table : tables) {
          Schema schema = table.schema();
          printer.print(
              table.name(),
              table.bucketCount(),
              table.replicaCount(),
              schema.getPrimaryKey(),
              schema.getBucketKey(),
              schema.getColumns(),
              table.options(),
              table.uuid());
        }
      }
      return ExitCodes.SUCCESS;
    }
  }

  abstract static class NamedSubcommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The table.")
    String name = "";
  }

  @Command(name = "create", description = "Creates a table.")
  static final class Create extends NamedSubcommand {
    @Option(
        names = "--columns",
        required = true,
        paramLabel = "DEFINITIONS",
        description =
            "Such as \"sku STRING, stock BIGINT NOT NULL\". Types: BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, DECIMAL(p,s), STRING, BYTES, DATE, TIMESTAMP, UUID.")
    String columns = "";

    @Option(
        names = "--primary-key",
        required = true,
        split = "\\s*,\\s*",
        splitSynopsisLabel = ",",
        paramLabel = "COLUMN",
        description = "The key columns.")
    List<String> primaryKey = new ArrayList<>();

    @Option(
        names = "--bucket-key",
        split = "\\s*,\\s*",
        splitSynopsisLabel = ",",
        paramLabel = "COLUMN",
        description = "The prefix of the primary key that chooses the bucket. Default: all of it.")
    List<String> bucketKey = new ArrayList<>();

    @Option(
        names = "--buckets",
        required = true,
        paramLabel = "N",
        description = "The number of hash partitions, which cannot change later.")
    int bucketCount;

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description = "The copies of each bucket. Default: 3.")
    int replicaCount = 3;

    @Option(
        names = "--option",
        paramLabel = "KEY=VALUE",
        description = "A table option, such as retention=90d.")
    Map<String, String> options = new TreeMap<>();

    @Override
    List<TableInfo> execute(Lodestar client) {
      return List.of(
          client
              .getAdmin()
              .createTable(
                  new TableSpec(
                      name,
                      Column.parseList(columns),
                      primaryKey,
                      bucketKey,
                      bucketCount,
                      replicaCount,
                      options)));
    }
  }

  @Command(name = "list", description = "Lists the tables.")
  static final class ListTables extends Subcommand {
    @Override
    List<TableInfo> execute(Lodestar client) {
      return client.getAdmin().listTables();
    }
  }

  @Command(name = "describe", description = "Prints a table's definition.")
  static final class Describe extends NamedSubcommand {
    @Override
    List<TableInfo> execute(Lodestar client) {
      return List.of(client.openTable(name).getInfo());
    }
  }

  @Command(name = "add-column", description = "Appends a column, which is null in existing rows.")
  static final class AddColumn extends NamedSubcommand {
    @Parameters(index = "1", paramLabel = "DEFINITION", description = "Such as \"note STRING\".")
    String definition = "";

    @Override
    List<TableInfo> execute(Lodestar client) {
      return List.of(client.getAdmin().addColumn(name, Column.parse(definition)));
    }
  }

  @Command(name = "set", description = "Sets table options. An empty value removes its option.")
  static final class SetOptions extends NamedSubcommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "KEY=VALUE",
        description = "Such as retention=90d.")
    Map<String, String> options = new TreeMap<>();

    @Override
    List<TableInfo> execute(Lodestar client) {
      return List.of(client.getAdmin().setTableOptions(name, options));
    }
  }

  @Command(name = "restore", description = "Creates a table from history in the blob store.")
  static final class Restore extends NamedSubcommand {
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

  @Command(name = "drop", description = "Deletes a table and its history.")
  static final class Drop extends NamedSubcommand {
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
}
