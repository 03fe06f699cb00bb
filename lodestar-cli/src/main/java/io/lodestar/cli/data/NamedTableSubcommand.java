package io.lodestar.cli.data;

import picocli.CommandLine.Parameters;

/** A {@link TableSubcommand} whose first parameter names a table. */
abstract class NamedTableSubcommand extends TableSubcommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The table.")
  String name = "";
}
