package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits the text format of PostgreSQL's {@code COPY} into records. It has backslash escapes and no
 * quotes, {@code \N} is null, and an empty field is an empty string.
 */
final class PostgresRecords implements Records {
  static final String NULL_MARKER = "\\N";

  private static final List<String> END_MARKER = List.of("\\.");
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\([0-7]{1,3}|x\\p{XDigit}{1,2}|.)", Pattern.DOTALL);
  private static final int MAX_RECORD_LENGTH = 20_000_000;

  private final Reader reader;
  private final char delimiter;
  private final char[] buffer = new char[64 << 10];
  private final StringBuilder field = new StringBuilder();
  private int position;
  private int limit;
  private long line = 1;
  private long nextLine = 1;

  PostgresRecords(Reader reader, char delimiter) {
    this.reader = reader;
    this.delimiter = delimiter;
  }

  @Override
  public @Nullable List<@Nullable String> readRecord() throws IOException {
    List<String> escaped = readEscapedRecord();
    if (isEndMarker(escaped)) {
      do {
        escaped = readEscapedRecord();
      } while (escaped.equals(List.of("")));
      checkArgument(escaped.isEmpty(), "more text follows the end marker \\.");
    }
    List<@Nullable String> fields = new ArrayList<>(escaped.size());
    for (String text : escaped) {
      fields.add(text.equals(NULL_MARKER) ? null : decodeField(text));
    }
    return fields.isEmpty() ? null : fields;
  }

  @Override
  public long getLine() {
    return line;
  }

  static boolean isEndMarker(List<String> escapedFields) {
    return escapedFields.equals(END_MARKER);
  }

  /** Returns the next record's fields with their escapes, or no fields after the last. */
  List<String> readEscapedRecord() throws IOException {
    List<String> fields = new ArrayList<>();
    if (peekCharacter() < 0) {
      return fields;
    }
    line = nextLine++;
    boolean isEscaped = false;
    for (int length = 0; peekCharacter() >= 0; length++) {
      checkArgument(
          length < MAX_RECORD_LENGTH && fields.size() < MAX_FIELD_COUNT,
          "a record has more than %s characters or %s fields",
          MAX_RECORD_LENGTH,
          MAX_FIELD_COUNT);
      char next = buffer[position++];
      if (!isEscaped && (next == '\n' || next == '\r')) {
        if (next == '\r' && peekCharacter() == '\n') {
          position++;
        }
        break;
      } else if (!isEscaped && next == delimiter) {
        fields.add(takeField());
      } else {
        field.append(next);
        nextLine += next == '\n' ? 1 : 0;
      }
      isEscaped = !isEscaped && next == '\\';
    }
    fields.add(takeField());
    return fields;
  }

  private String takeField() {
    String text = field.toString();
    field.setLength(0);
    return text;
  }

  /** Returns -1 at the end. */
  private int peekCharacter() throws IOException {
    if (position >= limit) {
      position = 0;
      limit = reader.read(buffer);
    }
    return limit < 0 ? -1 : buffer[position];
  }

  private static String decodeField(String text) {
    return text.indexOf('\\') < 0
        ? text
        : ESCAPE
            .matcher(text)
            .replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match.group(1))));
  }

  private static String decodeEscape(String escape) {
    char first = escape.charAt(0);
    if (escape.length() > 1 || (first >= '0' && first <= '7')) {
      int code =
          first == 'x' ? Integer.parseInt(escape.substring(1), 16) : Integer.parseInt(escape, 8);
      // COPY TO never writes these. Above ASCII, they are bytes in the database's encoding.
      checkArgument(
          code < 0x80, "the escape \\%s is not ASCII; write the character itself", escape);
      return Character.toString(code);
    }
    return switch (first) {
      case 'b' -> "\b";
      case 'f' -> "\f";
      case 'n' -> "\n";
      case 'r' -> "\r";
      case 't' -> "\t";
      case 'v' -> "\013";
      default -> escape;
    };
  }
}
