package io.lodestar.cli.load;

import java.io.IOException;
import java.io.Reader;
import java.util.stream.Stream;

/**
 * Rules out numbers such as 2,50 and 1.234.567 in a fraction of the time that parsing the file
 * takes. It has false positives, but no false negatives.
 */
final class DecimalCommaFilter {
  private static final int CHUNK_LENGTH = 64 << 10;

  /** Chunks overlap by this length, and a longer field without letters counts as a match. */
  private static final int MAX_FIELD_LENGTH = 512;

  private DecimalCommaFilter() {}

  static boolean mayHaveDecimalComma(Reader reader, char delimiter) throws IOException {
    char[] buffer = new char[CHUNK_LENGTH];
    String text = "\n";
    for (int count = 0; count >= 0; ) {
      count = reader.read(buffer);
      text =
          text.substring(Math.max(0, text.length() - MAX_FIELD_LENGTH - 1))
              + (count < 0 ? "\n" : new String(buffer, 0, count));
      // An escape can stand for any character.
      if (Stream.of("\\", "，", "．", "＇").anyMatch(text::contains)
          || hasGroupingPoint(text)
          || hasCommaField(text, delimiter)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasGroupingPoint(String text) {
    for (int index = text.indexOf('.');
        index >= 0 && index + 4 < text.length();
        index = text.indexOf('.', index + 1)) {
      char next = text.charAt(index + 4);
      if ((next == '.' || NumberText.NEUTRAL_GROUP_SEPARATORS.indexOf(next) >= 0)
          && text.substring(index + 1, index + 4).chars().allMatch(Character::isDigit)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasCommaField(String text, char delimiter) {
    // Between commas, such a field has quotes.
    char anchor = delimiter == ',' ? '"' : ',';
    String boundaries = delimiter == ',' ? "\"" : "\"\r\n" + delimiter;
    for (int index = text.indexOf(anchor); index >= 0; index = text.indexOf(anchor, index + 1)) {
      int start = index;
      while (start >= 0
          && boundaries.indexOf(text.charAt(start)) < 0
          && index - start < MAX_FIELD_LENGTH) {
        start--;
      }
      if (start >= 0 && isCommaNumber(text, start + 1, boundaries)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the field at {@code start} has one comma, a digit, and no letter but E. */
  private static boolean isCommaNumber(String text, int start, String boundaries) {
    boolean hasComma = false;
    boolean hasDigit = false;
    for (int index = start; index < start + MAX_FIELD_LENGTH; index++) {
      if (index == text.length()) {
        return false;
      }
      char next = text.charAt(index);
      if (boundaries.indexOf(next) >= 0) {
        return hasComma && hasDigit;
      }
      int lowerCase = next | 0x20;
      if (next == ',' ? hasComma : lowerCase >= 'a' && lowerCase <= 'z' && lowerCase != 'e') {
        return false;
      }
      hasComma |= next == ',';
      hasDigit |= Character.isDigit(next);
    }
    return true;
  }
}
