package io.lodestar.cli.data;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.ErasureStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lodestar table erasure-status}. */
@Command(
    name = "erasure-status",
    description =
        "Prints the time before which deleted and overwritten values have left every file.")
final class ErasureStatusCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "A table with a retention.")
  private String tableName = "";

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    ErasureStatus status;
    try (Lodestar client = clientOptions.connect()) {
      status = client.getAdmin().getErasureStatus(tableName);
    }
    try (ResultPrinter printer =
        output.openPrinter(
            "erased_before", "deadline", "meets_deadline", "obstacles", "exclusions")) {
      printer.print(
          status.erasedBefore(),
          status.deadline(),
          status.meetsDeadline(),
          status.obstacles(),
          status.exclusions());
    }
    return ExitCodes.SUCCESS;
  }
}
