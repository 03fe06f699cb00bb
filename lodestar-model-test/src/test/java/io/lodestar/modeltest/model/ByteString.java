package io.lodestar.modeltest.model;

import java.util.HexFormat;

/** A {@code BYTES} value that, unlike an array, is compared by content. */
public record ByteString(String hex) {
  public static ByteString copyOf(byte[] bytes) {
    return new ByteString(HexFormat.of().formatHex(bytes));
  }

  public byte[] toArray() {
    return HexFormat.of().parseHex(hex);
  }

  /** Wraps a byte array, and returns any other value unchanged. */
  public static Object wrapIfArray(Object value) {
    return value instanceof byte[] bytes ? copyOf(bytes) : value;
  }

  /** The inverse of {@link #wrapIfArray}. */
  public static Object unwrapValue(Object value) {
    return value instanceof ByteString bytes ? bytes.toArray() : value;
  }
}
