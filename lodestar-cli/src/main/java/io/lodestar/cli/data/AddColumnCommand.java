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

/** {@code lodestar table add-column}. */
@Command(name = "add-column", description = "Appends a column, which is null in existing rows.")
final class AddColumnCommand extends NamedTableSubcommand {
  @Parameters(index = "1", paramLabel = "DEFINITION", description = "Such as \"note STRING\".")
  String definition = "";

  @Override
  List<TableInfo> execute(Lodestar client) {
    return List.of(client.getAdmin().addColumn(name, Column.parse(definition)));
  }
}
