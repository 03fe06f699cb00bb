package io.lodestar.cli.data;

import static java.util.Objects.requireNonNull;

import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.internal.query.PositionThrottle;
import io.lodestar.client.internal.query.ResultSink;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prints the results of a query to standard output. */
final class PrinterSink implements ResultSink, AutoCloseable {
  private final OutputOptions output;
  private final @Nullable PositionThrottle positions;
  private @Nullable ResultPrinter printer;
  private boolean hasUnflushedResults;

  PrinterSink(OutputOptions output) {
    this(output, /* printsPositions= */ false);
  }

  PrinterSink(OutputOptions output, boolean printsPositions) {
    this.output = output;
    positions = printsPositions ? new PositionThrottle() : null;
  }

  @Override
  public boolean omitsAbsentFields() {
    return output.getFormat() == OutputOptions.Format.JSONL;
  }

  @Override
  public void begin(List<String> fieldNames) {
    printer = output.openPrinter(fieldNames);
  }

  @Override
  public void accept(@Nullable Object[] values) {
    requireNonNull(printer).print(values);
    hasUnflushedResults = true;
  }

  @Override
  public void checkpoint(Supplier<String> position) {
    if (positions != null) {
      printPosition(positions.offerPosition(position));
    }
    // A table's header waits for the first results, which decide its column widths.
    if (hasUnflushedResults) {
      requireNonNull(printer).flush();
      hasUnflushedResults = false;
    }
  }

  /**
   * Prints the final position. Only for a query that has succeeded, whose changes are all printed.
   */
  void finish() {
    if (positions != null) {
      printPosition(positions.pollPosition());
    }
  }

  private void printPosition(@Nullable String position) {
    if (position != null) {
      requireNonNull(printer).printPosition(position);
      hasUnflushedResults = true;
    }
  }

  @Override
  public void close() {
    if (printer != null) {
      printer.close();
    }
  }
}
