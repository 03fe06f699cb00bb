package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.common.base.Throwables;
import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.idempotency.KeyHorizons;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.admin.KeyHorizonRpcs.KeyHorizon;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar table key-horizon}. */
@Command(
    name = "key-horizon",
    description =
        "Prints each bucket's horizon: an unknown idempotency key that was created by then is not evaluated.")
final class KeyHorizonCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Option(
      names = "--reset",
      description =
          "Lowers each horizon that is in the future to the current time. A key that a wrong clock dated ahead can then apply a second time.")
  private boolean isReset;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    int exitCode = ExitCodes.SUCCESS;
    try (Lodestar client = clientOptions.connect()) {
      TableContext table = getContext(client.openTable(tableName));
      List<CompletableFuture<KeyHorizon>> horizons =
          getContext(client).await(() -> KeyHorizons.callLeaders(table, isReset));
      try (ResultPrinter printer = output.openPrinter("bucket", "horizon")) {
        for (int bucket = 0; bucket < horizons.size(); bucket++) {
          try {
            long millis = horizons.get(bucket).join().horizonMillis();
            printer.print(bucket, millis == 0 ? null : Instant.ofEpochMilli(millis));
          } catch (CompletionException e) {
            output
                .getStreams()
                .err()
                .printf("error: bucket %d: %s%n", bucket, Throwables.getRootCause(e).getMessage());
            exitCode = ExitCodes.FAILURE;
          }
        }
      }
    }
    return exitCode;
  }
}
