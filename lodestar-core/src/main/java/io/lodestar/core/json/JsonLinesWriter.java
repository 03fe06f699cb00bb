package io.lodestar.core.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one JSON object per line. */
public final class JsonLinesWriter {
  /** A value whose field is left out. */
  public static final Object ABSENT = new Object();

  private final JsonGenerator generator;
  private final SerializedString[] fieldNames;

  public JsonLinesWriter(OutputStream out, List<String> fieldNames) {
    generator = JsonValues.newGenerator(new BufferedOutputStream(out, 64 << 10));
    this.fieldNames =
        fieldNames.stream().map(SerializedString::new).toArray(SerializedString[]::new);
  }

  /** Writes a line with one value per field name. */
  public void writeFields(@Nullable Object[] values) throws IOException {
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

  /** Writes a line with other fields. */
  public void writeLine(Map<String, ?> fields) throws IOException {
    JsonValues.write(generator, fields);
    generator.writeRaw('\n');
  }

  public void flush() throws IOException {
    generator.flush();
  }
}
