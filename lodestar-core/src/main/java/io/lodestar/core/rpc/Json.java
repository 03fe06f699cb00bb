package io.lodestar.core.rpc;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.lodestar.core.bytes.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Converts control-plane records to and from JSON. Unknown fields are ignored, for upgrades. */
public final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .build();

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
    T value;
    try {
      value = MAPPER.readValue(json, offset, length, type);
    } catch (IOException e) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": " + getReason(e), e);
    }
    if (value == null) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": null");
    }
    return value;
  }

  private static String getReason(IOException e) {
    if (e.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    return e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.toString();
  }
}
