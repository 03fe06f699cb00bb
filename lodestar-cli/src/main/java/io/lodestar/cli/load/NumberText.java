package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.load.InputOptions.DecimalSeparator;
import io.lodestar.cli.load.Spellings.Evidence;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites numbers with a decimal comma or digit groups to the plain form, and refuses those with
 * two readings.
 */
final class NumberText {
  /** The separators of digit groups that go with either decimal separator. */
  static final String NEUTRAL_GROUP_SEPARATORS = " '\u2019\u00a0\u202f";

  private static final Pattern WITH_DECIMAL_POINT = compileSyntax(',', '.');
  private static final Pattern WITH_DECIMAL_COMMA = compileSyntax('.', ',');
  private static final Pattern NON_DIGIT = Pattern.compile("[^\\d+-]");
  private static final Pattern POSITIVE_EXPONENT = Pattern.compile("\\d[eE]\\+?\\d");
  private static final int MAX_LENGTH = 400;

  private final @Nullable DecimalSeparator declared;

  /** Whether the file may come from a locale in which 1.234 is above a thousand. */
  private final boolean suspectsDecimalComma;

  private final Supplier<Spellings> spellings;

  // The results of inferSeparator, keyed by identity because hashing a Column per value is slow.
  private final IdentityHashMap<Column, DecimalSeparator> separatorsWithPoint =
      new IdentityHashMap<>();
  private final IdentityHashMap<Column, DecimalSeparator> separatorsWithComma =
      new IdentityHashMap<>();

  NumberText(InputOptions options, boolean suspectsDecimalComma, Supplier<Spellings> spellings) {
    declared = options.decimalSeparator;
    this.suspectsDecimalComma = suspectsDecimalComma;
    this.spellings = spellings;
  }

  static void collectEvidence(Column column, String text, Spellings spellings) {
    String signed = normalizeSymbols(text);
    boolean hasComma = signed.indexOf(',') >= 0;
    if (text.length() > MAX_LENGTH || (!hasComma && signed.indexOf('.') < 0)) {
      return;
    }
    if (isAmbiguous(signed)) {
      spellings.addEvidence(hasComma ? Evidence.AMBIGUOUS_COMMA : Evidence.AMBIGUOUS_POINT, column);
      if (hasComma || isInteger(column)) {
        spellings.addEvidence(Evidence.LOCALIZED_NUMBER, column);
      }
    } else if (isPlain(signed) || WITH_DECIMAL_POINT.matcher(signed).matches()) {
      spellings.addEvidence(Evidence.DECIMAL_POINT, column);
    } else if (WITH_DECIMAL_COMMA.matcher(signed).matches()) {
      spellings.addEvidence(Evidence.DECIMAL_COMMA, column);
    } else if (hasComma) {
      spellings.addEvidence(Evidence.LOCALIZED_NUMBER, column);
    }
  }

  /** Returns the plain form of {@code text}, or the text itself if it is no number. */
  String normalize(Column column, String text) {
    String signed = normalizeSymbols(text);
    boolean isPlain = isPlain(signed);
    boolean hasPoint = signed.indexOf('.') >= 0;
    if (text.length() > MAX_LENGTH || (isPlain && !hasPoint)) {
      return signed;
    }
    DecimalSeparator separator = declared;
    if (separator == null && isAmbiguous(signed)) {
      separator = resolveSeparator(column, hasPoint);
      checkArgument(
          separator != null,
          "column '%s' has the ambiguous number '%s'; pass --decimal-separator point or --decimal-separator comma",
          column.name(),
          text);
    } else if (separator == null) {
      separator =
          isPlain || WITH_DECIMAL_POINT.matcher(signed).matches()
              ? DecimalSeparator.POINT
              : DecimalSeparator.COMMA;
    }
    if (isPlain && separator == DecimalSeparator.POINT) {
      return signed;
    }
    Matcher number =
        (separator == DecimalSeparator.COMMA ? WITH_DECIMAL_COMMA : WITH_DECIMAL_POINT)
            .matcher(signed);
    if (!number.matches()) {
      checkArgument(
          declared != DecimalSeparator.COMMA || !hasPoint,
          "column '%s' has '%s', which is no number with a decimal comma",
          column.name(),
          text);
      return text;
    }
    String exponent = Objects.requireNonNullElse(number.group("exponent"), "");
    checkNotation(column, text, !exponent.isEmpty());
    String fraction = number.group("fraction");
    return NON_DIGIT.matcher(number.group("integer")).replaceAll("")
        + (fraction == null ? "" : "." + fraction)
        + exponent;
  }

  static void checkNotation(Column column, String text, boolean hasExponent) {
    checkArgument(
        !hasExponent || !isInteger(column),
        "column '%s' has the integer '%s' in scientific notation, in which a spreadsheet drops digits",
        column.name(),
        text);
  }

  /** Dropped digits would merge rows. Outside the key, 1.0E7 is how programs write an amount. */
  static void checkKeyNotation(Schema schema, int columnIndex, String text) {
    Column column = schema.getColumn(columnIndex);
    checkArgument(
        column.type().kind() != DataType.Kind.DECIMAL
            || !schema.isKeyColumn(columnIndex)
            || !POSITIVE_EXPONENT.matcher(text).find(),
        "key column '%s' has '%s' in scientific notation, in which a spreadsheet drops digits",
        column.name(),
        text);
  }

  private @Nullable DecimalSeparator resolveSeparator(Column column, boolean hasPoint) {
    var cache = hasPoint ? separatorsWithPoint : separatorsWithComma;
    DecimalSeparator separator = cache.get(column);
    if (separator == null) {
      separator = inferSeparator(column, hasPoint);
      if (separator != null) {
        cache.put(column, separator);
      }
    }
    return separator;
  }

  /**
   * Decides a number such as 1.234 or 1,234, or returns null. Each section may have another writer,
   * so those with such a number must agree with the whole file, unless the number stays as written.
   */
  private @Nullable DecimalSeparator inferSeparator(Column column, boolean hasPoint) {
    Spellings file = spellings.get();
    DecimalSeparator separator = evaluateEvidence(file, column, hasPoint);
    Evidence ambiguity = hasPoint ? Evidence.AMBIGUOUS_POINT : Evidence.AMBIGUOUS_COMMA;
    boolean isConfirmed =
        (hasPoint && separator == DecimalSeparator.POINT)
            || file.streamSections()
                .filter(section -> section.hasEvidence(ambiguity, column))
                .allMatch(section -> evaluateEvidence(section, column, hasPoint) == separator);
    return isConfirmed ? separator : null;
  }

  private @Nullable DecimalSeparator evaluateEvidence(
      Spellings file, Column column, boolean hasPoint) {
    boolean columnHasPoint = file.hasEvidence(Evidence.DECIMAL_POINT, column);
    if (columnHasPoint != file.hasEvidence(Evidence.DECIMAL_COMMA, column)) {
      return columnHasPoint ? DecimalSeparator.POINT : DecimalSeparator.COMMA;
    }
    boolean fileHasPoint = file.hasEvidence(Evidence.DECIMAL_POINT);
    if (fileHasPoint != file.hasEvidence(Evidence.DECIMAL_COMMA)) {
      // A price of 2,50 does not prove that a latitude of 52.520 is above a thousand.
      if (!isInteger(column) && fileHasPoint != hasPoint) {
        return null;
      }
      return fileHasPoint ? DecimalSeparator.POINT : DecimalSeparator.COMMA;
    }
    boolean isAmbiguous =
        fileHasPoint || suspectsDecimalComma || file.hasEvidence(Evidence.LOCALIZED_NUMBER);
    return hasPoint && !isInteger(column) && !isAmbiguous ? DecimalSeparator.POINT : null;
  }

  /** Tests for 1.234 or 1,234. It runs twice per number, so it avoids a regular expression. */
  private static boolean isAmbiguous(String text) {
    int start = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    int separatorIndex = text.length() - 4;
    if (separatorIndex <= start || separatorIndex > start + 3 || text.charAt(start) == '0') {
      return false;
    }
    for (int index = start; index < text.length(); index++) {
      char next = text.charAt(index);
      if (index == separatorIndex ? next != '.' && next != ',' : next < '0' || next > '9') {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code text} has only digits, minus signs and at most one point. */
  private static boolean isPlain(String text) {
    int pointIndex = text.indexOf('.');
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if ((next < '0' || next > '9') && next != '-' && index != pointIndex) {
        return false;
      }
    }
    return true;
  }

  private static boolean isInteger(Column column) {
    return switch (column.type().kind()) {
      case INT, BIGINT -> true;
      case DECIMAL -> column.type().scale() == 0;
      default -> false;
    };
  }

  /** Rewrites full-width characters to ASCII, and the negative numbers (3) and 3- to -3. */
  private static String normalizeSymbols(String text) {
    String ascii = text.replace('\u2212', '-');
    for (int index = 0; index < text.length(); index++) {
      char next = ascii.charAt(index);
      if (next >= '！' && next <= '～') {
        ascii = ascii.replace(next, (char) (next - '！' + '!'));
      }
    }
    if (ascii.startsWith("(") && ascii.endsWith(")")) {
      return "-" + ascii.substring(1, ascii.length() - 1);
    }
    return ascii.endsWith("-") ? "-" + ascii.substring(0, ascii.length() - 1) : ascii;
  }

  /**
   * A number cannot mix the two kinds of group separator, so 1 234,560 has a decimal comma. So has
   * 1,234e5, since a mantissa's only separator is the decimal one.
   */
  private static Pattern compileSyntax(char groupSeparator, char decimalSeparator) {
    return Pattern.compile(
        "(?<integer>[+-]?(?:\\d*|[1-9]\\d{0,2}(?![.,]\\d{3}[eE])(?:(?:["
            + groupSeparator
            + "]\\d{3})+|(?:["
            + NEUTRAL_GROUP_SEPARATORS
            + "]\\d{3})+)))"
            + "(?:["
            + decimalSeparator
            + "](?<fraction>\\d*))?(?<exponent>[eE][+-]?\\d+)?");
  }
}
