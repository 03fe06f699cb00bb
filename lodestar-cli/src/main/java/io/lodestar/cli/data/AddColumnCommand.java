package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import java.util.List;
import picocli.CommandLine.Command;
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
