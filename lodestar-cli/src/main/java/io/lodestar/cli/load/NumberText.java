package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites numbers with a decimal comma or digit groups to the plain form, and refuses those with
 * two readings.
 */
final class NumberText {
  private static final Pattern AMBIGUOUS = Pattern.compile("[+-]?[1-9]\\d{0,2}([.,])\\d{3}");
  private static final Pattern WITH_DECIMAL_POINT = compileSyntax(',', '.');
  private static final Pattern WITH_DECIMAL_COMMA = compileSyntax('.', ',');
  private static final Pattern NON_DIGIT = Pattern.compile("[^\\d+-]");
  private static final int MAX_LENGTH = 400;

  private final InputOptions.@Nullable DecimalSeparator separator;

  /** Whether the file may come from a locale in which 1.234 is above a thousand. */
  private boolean suspectsDecimalComma;

  NumberText(InputOptions options, boolean suspectsDecimalComma) {
    separator = options.decimalSeparator;
    this.suspectsDecimalComma = suspectsDecimalComma;
  }

  /** Returns the plain form of {@code text}, or the text itself if it is no number. */
  String normalize(Column column, String text) {
    boolean isInteger = column.type().equals(DataType.INT) || column.type().equals(DataType.BIGINT);
    boolean hasPoint = false;
    boolean isPlain = true;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      hasPoint |= next == '.';
      isPlain &= (next >= '0' && next <= '9') || next == '.' || next == '-';
    }
    boolean pointIsDecimal =
        separator == InputOptions.DecimalSeparator.POINT
            || (separator == null && !isInteger && !suspectsDecimalComma);
    if (text.length() > MAX_LENGTH
        || (isPlain
            && (!hasPoint || (pointIsDecimal && text.indexOf('.') == text.lastIndexOf('.'))))) {
      return text;
    }
    String signed = text.replace('\u2212', '-');
    checkArgument(
        separator != null || !AMBIGUOUS.matcher(signed).matches(),
        "column '%s' has the ambiguous number '%s'; pass --decimal-separator point or --decimal-separator comma",
        column.name(),
        text);
    Matcher number =
        (separator == InputOptions.DecimalSeparator.COMMA ? WITH_DECIMAL_COMMA : WITH_DECIMAL_POINT)
            .matcher(signed);
    if (!number.matches()) {
      checkArgument(
          separator != InputOptions.DecimalSeparator.COMMA || !hasPoint,
          "column '%s' has '%s', which is no number with a decimal comma",
          column.name(),
          text);
      if (separator != null || !number.usePattern(WITH_DECIMAL_COMMA).matches()) {
        return text;
      }
      suspectsDecimalComma = true;
    }
    String exponent = Objects.requireNonNullElse(number.group("exponent"), "");
    checkArgument(
        exponent.isEmpty() || !isInteger,
        "column '%s' has the integer '%s' in scientific notation, in which a spreadsheet drops digits",
        column.name(),
        text);
    String fraction = number.group("fraction");
    return NON_DIGIT.matcher(number.group("integer")).replaceAll("")
        + (fraction == null ? "" : "." + fraction)
        + exponent;
  }

  private static Pattern compileSyntax(char groupSeparator, char decimalSeparator) {
    return Pattern.compile(
        "(?<integer>[+-]?(?:\\d*|[1-9]\\d{0,2}(?:["
            + groupSeparator
            + " '\u2019\u00a0\u202f]\\d{3})+))"
            + "(?:["
            + decimalSeparator
            + "](?<fraction>\\d*))?(?<exponent>[eE][+-]?\\d+)?");
  }
}
