package io.lodestar.cli.load;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** A text file, decoded strictly and without its byte-order mark. */
final class TextInput implements Closeable {
  private static final int BUFFER_SIZE = 64 << 10;

  private final long length;
  private final CountingInputStream bytes;
  private final BufferedReader reader;

  private TextInput(InputStream input, long length, Charset defaultCharset) throws IOException {
    this.length = length;
    bytes = new CountingInputStream(new BufferedInputStream(input, BUFFER_SIZE));
    bytes.mark(3);
    String start = HexFormat.of().formatHex(bytes.readNBytes(3));
    bytes.reset();
    Charset charset =
        start.startsWith("fffe") || start.startsWith("feff")
            ? StandardCharsets.UTF_16
            : start.equals("efbbbf") ? StandardCharsets.UTF_8 : defaultCharset;
    reader = new BufferedReader(new InputStreamReader(bytes, charset.newDecoder()), BUFFER_SIZE);
    if (start.equals("efbbbf")) {
      bytes.skipNBytes(3);
    }
  }

  static TextInput open(Path file, Charset defaultCharset) throws IOException {
    InputStream input = Files.newInputStream(file);
    try {
      return new TextInput(input, Files.size(file), defaultCharset);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  void skipLines(int lineCount) throws IOException {
    for (int line = 0; line < lineCount; line++) {
      reader.readLine();
    }
  }

  /**
   * Reads to some position after any of {@code patterns}, each of one or two characters, or returns
   * false if there is none.
   */
  boolean skipPast(List<String> patterns) throws IOException {
    char[] text = new char[BUFFER_SIZE + 1];
    // Index 0 holds the last character of the previous read.
    for (int count; (count = reader.read(text, 1, BUFFER_SIZE)) >= 0; text[0] = text[count]) {
      if (patterns.stream().anyMatch(new String(text, 0, count + 1)::contains)) {
        return true;
      }
    }
    return false;
  }

  BufferedReader getReader() {
    return reader;
  }

  /** Returns the first characters, which remain to be read. */
  String peekText(int maxLength) throws IOException {
    reader.mark(maxLength + 1);
    char[] text = new char[maxLength];
    int textLength = 0;
    for (int count = 0; count >= 0 && textLength < maxLength; textLength += Math.max(count, 0)) {
      count = reader.read(text, textLength, maxLength - textLength);
    }
    reader.reset();
    return new String(text, 0, textLength);
  }

  double getProgress() {
    return (double) bytes.getCount() / length;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
