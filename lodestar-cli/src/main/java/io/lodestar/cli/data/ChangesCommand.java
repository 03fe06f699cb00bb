package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.query.ChangeQuery;
import io.lodestar.client.internal.query.ScanAdmission;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar changes}. */
@Command(name = "changes", description = "Prints a table's changes, each bucket's in offset order.")
public final class ChangesCommand implements Callable<Integer> {
  enum CommitMode {
    NONE,
    PRINTED
  }

  @Parameters(paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "earliest (the default), latest, snapshot, an ISO 8601 time, a saved position, or BUCKET:OFFSET,... to read those buckets from those offsets.")
  private String from = "earliest";

  @Option(
      names = "--to",
      paramLabel = "POSITION",
      description = "Stops before these offsets, such as those of 'lodestar cut'.")
  private @Nullable String to;

  @Option(
      names = "--columns",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "COLUMN",
      description = "The columns of the before and after images. Default: all.")
  private @Nullable List<String> columns;

  @Option(
      names = "--follow",
      description = "Waits for new changes instead of stopping at the current end.")
  private boolean follow;

  @Option(
      names = "--reader",
      paramLabel = "READER",
      description = "Resumes from the offsets committed under this name, if any. Needs --commit.")
  private @Nullable String readerName;

  @Option(
      names = "--commit",
      paramLabel = "none|printed",
      description =
          "What --reader commits: nothing, or each change once it is written to standard output, even if the next program then discards it.")
  private @Nullable CommitMode commitMode;

  @Option(
      names = "--positions",
      description =
          "Also prints lines with the position at which --from continues. Needs the jsonl format.")
  private boolean printsPositions;

  @Option(
      names = "--include-expired",
      description =
          "Accepts start offsets that have expired but are still in the hot log, for a recovery from the loss of the blob store.")
  private boolean includesExpired;

  @Mixin private BucketOptions bucketOptions = new BucketOptions();
  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    checkArgument(
        !printsPositions || output.getFormat() == OutputOptions.Format.JSONL,
        "--positions needs --format jsonl");
    checkArgument(
        readerName == null || commitMode != null,
        "--reader needs --commit printed, which commits each change once it is written to standard"
            + " output, or --commit none, after which 'lodestar readers %s --commit %s --to POSITION'"
            + " commits a line of --positions",
        tableName,
        readerName);
    checkArgument(commitMode == null || readerName != null, "--commit needs --reader");
    try (Lodestar client = clientOptions.connect();
        var sink = new PrinterSink(output, printsPositions)) {
      new ChangeQuery(
              from,
              to,
              columns,
              follow,
              bucketOptions.getBuckets(),
              readerName,
              commitMode == CommitMode.PRINTED,
              includesExpired)
          .run(client.openTable(tableName), sink, ScanAdmission.WHOLE_PROCESS);
      sink.finish();
    }
    return ExitCodes.SUCCESS;
  }
}
