package io.lodestar.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.lodestar.core.json.JsonValues;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JSON object per line. */
final class JsonLinesPrinter extends ResultPrinter {
  private final JsonGenerator generator;
  private final SerializedString[] fieldNames;

  JsonLinesPrinter(OutputStream out, List<String> fieldNames) {
    generator = JsonValues.newGenerator(new BufferedOutputStream(out, 64 << 10));
    this.fieldNames =
        fieldNames.stream().map(SerializedString::new).toArray(SerializedString[]::new);
  }

  @Override
  void writeResult(@Nullable Object[] values) throws IOException {
    generator.writeStartObject();
    for (int i = 0; i < fieldNames.length; i++) {
      if (!ABSENT.equals(values[i])) {
        generator.writeFieldName(fieldNames[i]);
        JsonValues.write(generator, values[i]);
      }
    }
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  @Override
  void flushResults() throws IOException {
    generator.flush();
  }
}
