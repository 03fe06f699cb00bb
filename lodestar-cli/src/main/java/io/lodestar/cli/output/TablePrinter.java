package io.lodestar.cli.output;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Aligned columns. Their widths come from the results seen so far, and only grow. */
final class TablePrinter extends ResultPrinter {
  private static final int MAX_BUFFERED_LINES = 1000;

  /** A longer cell is printed whole, but does not widen its column for the other lines. */
  private static final int MAX_COLUMN_WIDTH = 100;

  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private final OutputStream out;
  private final int[] widths;
  private final List<String[]> lines = new ArrayList<>();

  TablePrinter(OutputStream out, List<String> fieldNames) {
    this.out = out;
    widths = new int[fieldNames.size()];
    addLine(fieldNames.toArray());
  }

  @Override
  void writeResult(@Nullable Object[] values) throws IOException {
    addLine(values);
    if (lines.size() >= MAX_BUFFERED_LINES) {
      flushResults();
    }
  }

  @Override
  void flushResults() throws IOException {
    var text = new StringBuilder();
    for (String[] cells : lines) {
      int padding = 0;
      for (int i = 0; i < cells.length; i++) {
        if (!cells[i].isEmpty()) {
          text.repeat(' ', padding).append(cells[i]);
          padding = 0;
        }
        padding += Math.max(0, widths[i] - cells[i].length()) + 2;
      }
      text.append('\n');
    }
    lines.clear();
    out.write(text.toString().getBytes(StandardCharsets.UTF_8));
    out.flush();
  }

  private void addLine(@Nullable Object[] values) {
    String[] cells = new String[widths.length];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = values[i] == null ? "null" : escapeControlCharacters(formatCell(values[i]));
      widths[i] = Math.max(widths[i], Math.min(cells[i].length(), MAX_COLUMN_WIDTH));
    }
    lines.add(cells);
  }

  /** Stored text must not be able to send escape sequences to the terminal. */
  private static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }
}
