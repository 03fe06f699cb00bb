package io.lodestar.cli.load;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.BulkLoad;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.load.RowUploader;
import io.lodestar.client.internal.load.WriteSorter;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Upserts the rows of a file, and stops at the first one that is invalid or fails. */
@Command(name = "import", description = "Upserts the rows of a CSV, JSON Lines or Parquet file.")
public final class ImportCommand implements Callable<Integer> {
  private static final int ROWS_PER_PROGRESS_UPDATE = 256;

  @Parameters(index = "0", paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "The file. Its content determines the format.")
  private Path file = Path.of("");

  @Option(names = "--dry-run", description = "Checks every row and writes nothing.")
  private boolean dryRun;

  @Option(
      names = "--bulk",
      description =
          "Sorts the rows in a temporary file first, so that servers whose index exceeds their memory need no random read per row.")
  private boolean bulk;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Where --bulk sorts the rows. Default: the system's temporary directory.")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--priority",
      paramLabel = "low|normal",
      description = "With low, the import gets only what other clients leave. Default: low.")
  private String priority = "low";

  @Mixin private final InputOptions inputOptions = new InputOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  private long readCount;
  private long sentCount;

  @Override
  public Integer call() throws IOException {
    try (Lodestar client =
        Lodestar.connectToCluster(
            clientOptions.getConfig().withPriority(Priority.parse(priority)))) {
      Table table = client.openTable(tableName);
      Schema schema = table.getSchema();
      RowUploader uploader = new RowUploader(table);
      try (WriteSorter sorter =
              bulk && !dryRun
                  ? new WriteSorter(temporaryDirectory, WriteSorter.DEFAULT_RUN_LENGTH)
                  : null;
          InputRows source = openSource(schema)) {
        importRows(source, schema, uploader, sorter);
        if (sorter != null) {
          uploadSortedRows(sorter, uploader, source.fields().getPositionUnit());
        }
      }
      try (ResultPrinter printer = output.openPrinter("table", "rows_read", "rows_written")) {
        printer.print(tableName, readCount, uploader.getWrittenCount());
      }
    }
    return ExitCodes.SUCCESS;
  }

  private InputRows openSource(Schema schema) throws IOException {
    try {
      return RowSources.open(
          file, schema, inputOptions, note -> output.getStreams().err().println("note: " + note));
    } catch (IOException | IllegalArgumentException e) {
      String problem = RowSources.describeInvalidInput(e);
      if (problem == null) {
        throw e;
      }
      throw new IllegalArgumentException(file + ": " + problem + ". Nothing was written.", e);
    }
  }

  private void uploadSortedRows(WriteSorter sorter, RowUploader uploader, String positionUnit)
      throws IOException {
    try (ProgressBar progress = new ProgressBar(output.getStreams())) {
      uploader.uploadSortedWrites(
          sorter,
          () -> {
            if (++sentCount % ROWS_PER_PROGRESS_UPDATE == 0) {
              progress.update((double) sentCount / readCount, sentCount);
            }
          });
    }
    checkUpload(uploader, positionUnit);
  }

  /** Adds the rows to {@code sorter}, or uploads them if that is null. */
  private void importRows(
      InputRows source, Schema schema, RowUploader uploader, @Nullable WriteSorter sorter) {
    Exception readFailure = null;
    try (ProgressBar progress = new ProgressBar(output.getStreams())) {
      RowBuilder row = new RowBuilder(schema);
      RowBuilder noIncrements = new RowBuilder(schema);
      ByteWriter operation = new ByteWriter();
      while (uploader.getFailure() == null && source.readRow(row.clear())) {
        operation.clear();
        if (inputOptions.missingColumns == InputOptions.MissingColumns.KEEP) {
          OperationWriter.writeUpdate(operation, row, noIncrements, List.of());
          // The server would refuse the row only after later ones were sent.
          OperationWriter.checkRowLength(row.getRowLength());
        } else {
          OperationWriter.writeUpsert(operation, row, List.of());
        }
        if (sorter != null) {
          sorter.addWrite(BulkLoad.computeSortKey(row), operation, source.fields().getPosition());
        } else if (!dryRun) {
          uploader.addWrite(operation, source.fields().getPosition());
        }
        if (++readCount % ROWS_PER_PROGRESS_UPDATE == 0) {
          progress.update(source.fields().getProgress(), readCount);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      readFailure = e;
    }
    uploader.awaitResults();
    String unit = source.fields().getPositionUnit();
    checkUpload(uploader, unit);
    if (readFailure != null) {
      String problem = RowSources.describeInvalidInput(readFailure);
      long count = uploader.getWrittenCount();
      String message =
          String.format(
              "%s: %s %d: %s. %s",
              file,
              unit,
              source.fields().getPosition(),
              Objects.requireNonNullElse(problem, readFailure.getMessage()),
              count == 0
                  ? "Nothing was written."
                  : (count == 1
                          ? "The 1 row before it was"
                          : "The " + count + " rows before it were")
                      + " written; importing the corrected file again is safe.");
      throw problem == null
          ? new CommandException(message, readFailure)
          : new IllegalArgumentException(message, readFailure);
    }
  }

  private void checkUpload(RowUploader uploader, String positionUnit) {
    RowUploader.Failure failure = uploader.getFailure();
    if (failure != null) {
      throw new LodestarException(
          failure.cause().getCode(),
          String.format(
              "%s: %s %d: %s. %d rows were written%s; %d more may have been. Importing the file again is safe.",
              file,
              positionUnit,
              failure.position(),
              failure.cause().getMessage(),
              uploader.getWrittenCount(),
              bulk ? "" : ", among them all before that " + positionUnit,
              uploader.getUnknownCount()),
          failure.cause());
    }
  }
}
