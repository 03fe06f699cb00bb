package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code lodestar table set}. */
@Command(name = "set", description = "Sets table options. An empty value removes its option.")
final class SetOptionsCommand extends NamedTableSubcommand {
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
