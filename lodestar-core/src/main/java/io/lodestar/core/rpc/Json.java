package io.lodestar.core.rpc;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.version.Release;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Converts control-plane records to and from JSON. Decoding refuses unknown fields, because a
 * process that ignored those of a later release would store or execute the rest without them.
 */
public final class Json {
  private static final ObjectMapper MAPPER =
      // Many maps have a key per bucket. Interning those took over a third of the time to decode
      // them.
      JsonMapper.builder(
              JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build())
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .build();
  private static final ObjectReader STRICT_READER = MAPPER.reader();
  private static final ObjectReader LENIENT_READER =
      STRICT_READER.without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Json() {}

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException("cannot encode " + value.getClass().getName(), e);
    }
  }

  public static <T> T decode(byte[] json, Class<T> type) {
    return decode(json, 0, json.length, type);
  }

  /** Decodes a value, or throws {@link MalformedDataException}. */
  public static <T> T decode(byte[] json, int offset, int length, Class<T> type) {
    return readValue(STRICT_READER.forType(type), json, offset, length, type);
  }

  /** Ignores unknown fields. It suits a document that is only read, such as a response. */
  public static <T> T decodeKnownFields(byte[] json, int offset, int length, Class<T> type) {
    return readValue(LENIENT_READER.forType(type), json, offset, length, type);
  }

  public static <T> T decodeKnownFields(byte[] json, Class<T> type) {
    return decodeKnownFields(json, 0, json.length, type);
  }

  private static <T> T readValue(
      ObjectReader reader, byte[] json, int offset, int length, Class<T> type) {
    T value;
    try {
      value = reader.readValue(json, offset, length);
    } catch (IOException e) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": " + getReason(e), e);
    }
    if (value == null) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": null");
    }
    return value;
  }

  /** Returns whether a decoding has failed only because of a field that this release lacks. */
  public static boolean isUnknownField(MalformedDataException failure) {
    return failure.getCause() instanceof UnrecognizedPropertyException;
  }

  private static String getReason(IOException e) {
    if (e instanceof UnrecognizedPropertyException unknown) {
      return String.format(
          "field '%s' is unknown to release %s", unknown.getPropertyName(), Release.CURRENT.name());
    }
    if (e.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    return e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.toString();
  }
}
