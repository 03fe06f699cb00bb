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

  /** Wraps each byte array in {@code value}, which may be nested. */
  public static Object wrapIfArray(Object value) {
    return ModelValues.mapScalars(
        value, scalar -> scalar instanceof byte[] bytes ? copyOf(bytes) : scalar);
  }

  /** The inverse of {@link #wrapIfArray}. */
  public static Object unwrapValue(Object value) {
    return ModelValues.mapScalars(
        value, scalar -> scalar instanceof ByteString bytes ? bytes.toArray() : scalar);
  }
}
