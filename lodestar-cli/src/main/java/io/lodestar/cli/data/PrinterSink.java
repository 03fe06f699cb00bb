package io.lodestar.cli.data;

import static java.util.Objects.requireNonNull;

import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.query.ResultSink;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prints the results of a query to standard output. */
final class PrinterSink implements ResultSink, AutoCloseable {
  private final OutputOptions output;
  private @Nullable ResultPrinter printer;
  private boolean hasUnflushedResults;

  PrinterSink(OutputOptions output) {
    this.output = output;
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
    // A table's header waits for the first results, which decide its column widths.
    if (hasUnflushedResults) {
      requireNonNull(printer).flush();
      hasUnflushedResults = false;
    }
  }

  @Override
  public void close() {
    if (printer != null) {
      printer.close();
    }
  }
}
