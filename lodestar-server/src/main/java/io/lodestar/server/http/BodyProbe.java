package io.lodestar.server.http;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;

/** Measures a response body, and keeps it only if it fits into one write. */
final class BodyProbe extends OutputStream {
  private final ByteArrayOutputStream prefix = new ByteArrayOutputStream();
  private long length;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] array, int offset, int byteCount) {
    length += byteCount;
    if (hasWholeBody()) {
      prefix.write(array, offset, byteCount);
    }
  }

  long getLength() {
    return length;
  }

  boolean hasWholeBody() {
    return length <= HttpExchange.MAX_WRITE_BYTES;
  }

  byte[] toByteArray() {
    return prefix.toByteArray();
  }
}
