package io.lodestar.cli.data;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.stream.TablePosition;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lodestar cut}. */
@Command(
    name = "cut",
    description =
        "Prints a position in each table. Together they have every transaction whole or not at all.",
    footer = "%nPass a position to 'scan --as-of', 'changes --from' or 'changes --to'.")
public final class CutCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The tables.")
  private List<String> tableNames = List.of();

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (Lodestar client = clientOptions.connect()) {
      List<TablePosition> positions =
          client.findCut(tableNames.stream().map(client::openTable).toList());
      try (ResultPrinter printer = output.openPrinter("table", "position")) {
        for (int index = 0; index < positions.size(); index++) {
          printer.print(tableNames.get(index), positions.get(index).toString());
        }
      }
    }
    return ExitCodes.SUCCESS;
  }
}
