package io.lodestar.cli.data;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.query.ScanAdmission;
import io.lodestar.client.internal.query.ScanQuery;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar scan}. */
@Command(name = "scan", description = "Prints a table's rows, now or at an earlier position.")
public final class ScanCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Option(
      names = "--as-of",
      paramLabel = "POSITION",
      description =
          "An ISO 8601 time, or BUCKET:OFFSET,... for only those buckets, just after those changes.")
  private @Nullable String asOf;

  @Option(
      names = "--columns",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "COLUMN",
      description = "The columns to print. Default: all.")
  private @Nullable List<String> columns;

  @Option(
      names = "--where",
      paramLabel = "EXPR",
      description = "A filter, such as \"stock < 5 AND state = 'open'\".")
  private @Nullable String where;

  @Mixin private BucketOptions bucketOptions = new BucketOptions();
  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (Lodestar client = clientOptions.connect();
        var sink = new PrinterSink(output)) {
      new ScanQuery(asOf, columns, where, bucketOptions.getBuckets())
          .run(client.openTable(tableName), sink, ScanAdmission.WHOLE_PROCESS);
    }
    return ExitCodes.SUCCESS;
  }
}
