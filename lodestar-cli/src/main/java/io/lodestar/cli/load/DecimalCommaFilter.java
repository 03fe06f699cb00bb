package io.lodestar.cli.load;

import java.io.IOException;
import java.io.Reader;

/**
 * Rules out numbers such as 2,50 and 1.234.567 in a fraction of the time that parsing the file
 * takes. It has false positives, but no false negatives.
 */
final class DecimalCommaFilter {
  private static final int NO_POINT = -1;

  private DecimalCommaFilter() {}

  /** {@code delimiter} separates fields outside of quotes. */
  static boolean mayHaveDecimalComma(Reader reader, char delimiter) throws IOException {
    // The state of the text since the last character that may have started a number's field.
    boolean hasLetter = false;
    boolean hasDigit = false;
    int commaCount = 0;
    int digitCountAfterPoint = NO_POINT;
    char[] text = new char[8192];
    for (int count; (count = reader.read(text)) >= 0; ) {
      for (int index = 0; index < count; index++) {
        char next = NumberText.toAscii(text[index]);
        if (next >= '0' && next <= '9') {
          hasDigit = true;
          digitCountAfterPoint += digitCountAfterPoint == NO_POINT ? 0 : 1;
          continue;
        }
        if (digitCountAfterPoint == 3
            && (next == '.' || NumberText.NEUTRAL_GROUP_SEPARATORS.indexOf(next) >= 0)) {
          return true;
        }
        digitCountAfterPoint = next == '.' ? 0 : NO_POINT;
        if (next == ',') {
          commaCount++;
        } else if (next == '"'
            || (delimiter != ',' && (next == delimiter || next == '\n' || next == '\r'))) {
          if (commaCount == 1 && hasDigit && !hasLetter) {
            return true;
          }
          hasLetter = false;
          hasDigit = false;
          commaCount = 0;
        } else if (next == '\\') {
          // An escape can stand for any character.
          return true;
        } else {
          int lowerCase = next | 0x20;
          hasLetter |= lowerCase >= 'a' && lowerCase <= 'z' && lowerCase != 'e';
        }
      }
    }
    return commaCount == 1 && hasDigit && !hasLetter;
  }
}
