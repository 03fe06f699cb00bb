package io.lodestar.cli.output;

import io.lodestar.core.json.JsonLinesWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One JSON object per line. */
final class JsonLinesPrinter extends ResultPrinter {
  private final JsonLinesWriter writer;

  JsonLinesPrinter(OutputStream out, List<String> fieldNames) {
    writer = new JsonLinesWriter(out, fieldNames);
  }

  @Override
  void writeResult(@Nullable Object[] values) throws IOException {
    writer.writeFields(values);
  }

  @Override
  void writePosition(String position) throws IOException {
    writer.writeLine(Map.of("position", position));
  }

  @Override
  void flushResults() throws IOException {
    writer.flush();
  }
}
