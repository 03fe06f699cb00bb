package io.lodestar.cli.data;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A subcommand of {@code lodestar table} that prints table definitions. */
abstract class TableSubcommand implements Callable<Integer> {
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
