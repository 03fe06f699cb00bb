package io.lodestar.cli.load;

import io.lodestar.cli.StandardStreams;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * Shows the progress of an import on standard error: in place on a terminal, else as an occasional
 * line.
 */
final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;

  private final StandardStreams streams;
  private final long intervalNanos;
  private final long startNanos = System.nanoTime();
  private long lastUpdateNanos = startNanos;
  private boolean hasOpenLine;

  ProgressBar(StandardStreams streams) {
    this.streams = streams;
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(streams.terminal() ? 200 : 2000);
  }

  void update(double fraction, long rowCount) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastUpdateNanos < intervalNanos) {
      return;
    }
    lastUpdateNanos = nowNanos;
    int filledWidth = (int) (Math.min(fraction, 1) * WIDTH);
    String bar =
        String.format(
            Locale.ROOT,
            "[%s%s] %3.0f%%  ",
            "#".repeat(filledWidth),
            " ".repeat(WIDTH - filledWidth),
            100 * Math.min(fraction, 1));
    String line =
        String.format(
            Locale.ROOT,
            "%s%,d rows, %,.0f rows/s",
            bar,
            rowCount,
            rowCount * 1e9 / (nowNanos - startNanos));
    hasOpenLine = streams.terminal();
    streams.err().print(hasOpenLine ? "\r\033[K" + line : line + "\n");
    streams.err().flush();
  }

  @Override
  public void close() {
    if (hasOpenLine) {
      streams.err().print("\r\033[K");
    }
  }
}
