package io.lodestar.cli.output;

import static java.util.Objects.requireNonNull;

import io.lodestar.cli.StandardStreams;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The picocli mixin of every command that prints results. */
public final class OutputOptions {
  /** The values of {@code --format}. */
  public enum Format {
    TABLE,
    JSONL,
    CSV
  }

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--format",
      paramLabel = "table|jsonl|csv",
      description = "Output format. Default: table on a terminal, otherwise jsonl.")
  private @Nullable Format format;

  @Option(
      names = "--csv-verbatim",
      description = "Omits the apostrophe before CSV text that a spreadsheet would evaluate.")
  private boolean csvVerbatim;

  public StandardStreams getStreams() {
    return StandardStreams.of(requireNonNull(command));
  }

  public Format getFormat() {
    return Objects.requireNonNullElse(
        format, getStreams().terminal() ? Format.TABLE : Format.JSONL);
  }

  public ResultPrinter openPrinter(String... fieldNames) {
    return openPrinter(List.of(fieldNames));
  }

  /** Opens a printer on standard output. Close it to print what it has buffered. */
  public ResultPrinter openPrinter(List<String> fieldNames) {
    OutputStream out = getStreams().out();

    return switch (getFormat()) {
      case TABLE -> new TablePrinter(out, fieldNames);
      case JSONL -> new JsonLinesPrinter(out, fieldNames);
      case CSV -> new CsvPrinter(out, fieldNames, csvVerbatim);
    };
  }
}
