package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.load.InputOptions.DecimalSeparator;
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

  private final @Nullable DecimalSeparator declared;

  /** Whether the file may come from a locale in which 1.234 is above a thousand. */
  private final boolean suspectsDecimalComma;

  // What the unambiguous numbers so far have shown.
  private boolean sawDecimalPoint;
  private boolean sawDecimalComma;

  NumberText(InputOptions options, boolean suspectsDecimalComma) {
    declared = options.decimalSeparator;
    this.suspectsDecimalComma = suspectsDecimalComma;
  }

  /** Returns the plain form of {@code text}, or the text itself if it is no number. */
  String normalize(Column column, String text) {
    boolean isInteger = column.type().equals(DataType.INT) || column.type().equals(DataType.BIGINT);
    int pointCount = 0;
    boolean isPlain = true;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      pointCount += next == '.' ? 1 : 0;
      isPlain &= (next >= '0' && next <= '9') || next == '.' || next == '-';
    }
    if (text.length() > MAX_LENGTH || (isPlain && pointCount == 0)) {
      return text;
    }
    DecimalSeparator known = findSeparator();
    boolean pointIsDefault = !isInteger && !suspectsDecimalComma && !sawDecimalComma;
    if (isPlain
        && pointCount == 1
        && (known == null ? pointIsDefault : known == DecimalSeparator.POINT)) {
      sawDecimalPoint = true;
      return text;
    }
    String signed = text.replace('\u2212', '-');
    DecimalSeparator separator = declared;
    if (AMBIGUOUS.matcher(signed).matches()) {
      checkArgument(
          known != null,
          "column '%s' has the ambiguous number '%s'; pass --decimal-separator point or --decimal-separator comma",
          column.name(),
          text);
      separator = known;
    } else if (separator == null) {
      separator =
          WITH_DECIMAL_POINT.matcher(signed).matches()
              ? DecimalSeparator.POINT
              : DecimalSeparator.COMMA;
    }
    Matcher number =
        (separator == DecimalSeparator.COMMA ? WITH_DECIMAL_COMMA : WITH_DECIMAL_POINT)
            .matcher(signed);
    if (!number.matches()) {
      checkArgument(
          declared != DecimalSeparator.COMMA || pointCount == 0,
          "column '%s' has '%s', which is no number with a decimal comma",
          column.name(),
          text);
      return text;
    }
    String exponent = Objects.requireNonNullElse(number.group("exponent"), "");
    checkArgument(
        exponent.isEmpty() || !isInteger,
        "column '%s' has the integer '%s' in scientific notation, in which a spreadsheet drops digits",
        column.name(),
        text);
    String fraction = number.group("fraction");
    sawDecimalPoint |= fraction != null && separator == DecimalSeparator.POINT;
    sawDecimalComma |= fraction != null && separator == DecimalSeparator.COMMA;
    return NON_DIGIT.matcher(number.group("integer")).replaceAll("")
        + (fraction == null ? "" : "." + fraction)
        + exponent;
  }

  private @Nullable DecimalSeparator findSeparator() {
    if (declared != null || sawDecimalPoint == sawDecimalComma) {
      return declared;
    }
    return sawDecimalPoint ? DecimalSeparator.POINT : DecimalSeparator.COMMA;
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
