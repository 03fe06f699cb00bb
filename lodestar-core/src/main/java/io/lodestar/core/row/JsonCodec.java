package io.lodestar.core.row;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.lodestar.core.schema.DataType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** {@code JSON}: a string that is one value of RFC 8259. It is stored and compared as text. */
final class JsonCodec extends StringCodec {
  private static final int MAX_DEPTH = 1000;

  /** The limits are explicit, since every release must accept what an earlier one logged. */
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return super.convertValue(type, value) instanceof String text && isJson(text) ? text : null;
  }

  static boolean isValid(byte[] array, int offset, int length) {
    return isUtf8(array, offset, length)
        && isJson(new String(array, offset, length, StandardCharsets.UTF_8));
  }

  private static boolean isJson(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }
}
