package io.lodestar.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Splits a stream into lines without decoding them, and tells when it is about to wait for input.
 */
final class LineReader {
  private static final int INITIAL_CAPACITY = 64 << 10;

  private final InputStream input;
  private final int maxLineBytes;
  private final Runnable beforeRead;
  private byte[] buffer = new byte[INITIAL_CAPACITY];
  private int lineStart;
  private int lineEnd;
  private int nextStart;
  private int limit;
  private boolean tooLong;

  LineReader(InputStream input, int maxLineBytes, Runnable beforeRead) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
    this.beforeRead = beforeRead;
  }

  /** Advances to the next line, or returns false at the end of the input. */
  boolean readLine() throws IOException {
    lineStart = nextStart;
    lineEnd = lineStart;
    tooLong = false;
    while (true) {
      while (lineEnd < limit && buffer[lineEnd] != '\n') {
        lineEnd++;
      }
      tooLong |= getLength() > maxLineBytes;
      if (lineEnd < limit) {
        nextStart = lineEnd + 1;
        return true;
      }
      if (!fillBuffer()) {
        nextStart = lineEnd;
        return tooLong || lineEnd > lineStart;
      }
    }
  }

  byte[] getArray() {
    return buffer;
  }

  int getOffset() {
    return lineStart;
  }

  int getLength() {
    return lineEnd - lineStart;
  }

  /** Returns whether the line exceeded the limit, in which case its bytes were discarded. */
  boolean isTooLong() {
    return tooLong;
  }

  boolean isBlank() {
    for (int i = lineStart; i < lineEnd; i++) {
      if (!Character.isWhitespace(buffer[i])) {
        return false;
      }
    }
    return !tooLong;
  }

  private boolean fillBuffer() throws IOException {
    int length = tooLong ? 0 : getLength();
    if (length == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * length, maxLineBytes + 1));
    } else if (lineStart > 0) {
      System.arraycopy(buffer, lineStart, buffer, 0, length);
    }
    lineStart = 0;
    lineEnd = length;
    beforeRead.run();
    int count = input.read(buffer, length, buffer.length - length);
    limit = length + Math.max(count, 0);
    return count >= 0;
  }
}
