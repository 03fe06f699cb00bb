package io.lodestar.cli.output;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** The reversible escaping, by a leading apostrophe, of text that a spreadsheet would evaluate. */
public final class SpreadsheetFormulas {
  private static final CharMatcher APOSTROPHE = CharMatcher.is('\'');
  private static final CharMatcher STARTS_FORMULA = CharMatcher.anyOf("=+-@\t\r");
  private static final Pattern SIGNED_NUMBER = Pattern.compile("[+-]\\d+(\\.\\d+)?");

  private SpreadsheetFormulas() {}

  /** Returns whether {@code text} is the escaped form of the text after its first character. */
  public static boolean isEscaped(String text) {
    return text.startsWith("'") && needsEscape(text);
  }

  static String escapeText(String text) {
    return needsEscape(text) ? "'" + text : text;
  }

  private static boolean needsEscape(String text) {
    String content = APOSTROPHE.trimLeadingFrom(text);
    return !content.isEmpty()
        && STARTS_FORMULA.matches(content.charAt(0))
        && !SIGNED_NUMBER.matcher(content).matches();
  }
}
