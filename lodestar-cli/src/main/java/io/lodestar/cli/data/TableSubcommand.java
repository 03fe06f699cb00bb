package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A subcommand of {@code lodestar table} that prints table definitions. */
abstract class TableSubcommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  abstract List<TableInfo> execute(Lodestar client);

  @Override
  public final Integer call() {
    spec.args().stream()
        .filter(argument -> argument.typeInfo().isMap())
        .forEach(TableSubcommand::checkDistinctKeys);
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

  /** Picocli would keep only the last value of a repeated key. */
  private static void checkDistinctKeys(ArgSpec argument) {
    Set<String> keys = new HashSet<>();
    for (String entry : argument.originalStringValues()) {
      String key = entry.substring(0, entry.indexOf('='));
      checkArgument(keys.add(key), "option '%s' is repeated; pass it once", key);
    }
  }
}
