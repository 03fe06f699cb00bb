package io.lodestar.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the text of a field to a value of its column. */
final class TextConverter {
  private static final Set<String> NULL_WORDS =
      Set.of("", "NULL", "null", "\\N", "NA", "N/A", "n/a");

  /** PostgreSQL's form of bytes. */
  private static final Pattern HEX_BYTES = Pattern.compile("\\\\x\\p{XDigit}*");

  /** DuckDB's form, if every byte is escaped. */
  private static final Pattern ESCAPED_BYTES = Pattern.compile("(?:\\\\x\\p{XDigit}{2})++");

  private final NumberText numbers;
  private final DateText dates;

  TextConverter(
      InputOptions options,
      boolean suspectsDecimalComma,
      Supplier<Spellings> numberSpellings,
      Supplier<Spellings> dateSpellings) {
    numbers = new NumberText(options, suspectsDecimalComma, numberSpellings);
    dates = new DateText(options, dateSpellings);
  }

  /** Adds what {@code field} reveals about its file to {@code spellings}. */
  static void collectEvidence(Column column, String field, Spellings spellings) {
    DataType type = column.type();
    if (type.isNumeric()) {
      NumberText.collectEvidence(column, CharMatcher.whitespace().trimFrom(field), spellings);
    } else if (type.equals(DataType.DATE) || type.equals(DataType.TIMESTAMP)) {
      DateText.collectEvidence(column, CharMatcher.whitespace().trimFrom(field), spellings);
    }
  }

  /**
   * Keeps a string as it is. For the other types, ignores padding and takes the usual words for
   * null.
   */
  @Nullable Object convert(Column column, String field) {
    if (column.type().isText()) {
      return field;
    }
    String text = CharMatcher.whitespace().trimFrom(field);
    if (column.type().equals(DataType.BYTES)) {
      if (ESCAPED_BYTES.matcher(text).matches()) {
        return HexFormat.of().withPrefix("\\x").parseHex(text);
      }
      return text.length() % 2 == 0 && HEX_BYTES.matcher(text).matches()
          ? HexFormat.of().parseHex(text, 2, text.length())
          : Values.parse(column, text);
    }
    if (text.length() <= "NULL".length() && NULL_WORDS.contains(text)) {
      return null;
    }
    return switch (column.type().kind()) {
      case BOOLEAN ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> Values.parse(column, text);
          };
      case INT, BIGINT -> {
        Long plain = Longs.tryParse(text);
        yield plain != null ? plain : Values.parse(column, numbers.normalize(column, text));
      }
      case FLOAT, DOUBLE ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> Values.parse(column, numbers.normalize(column, text));
          };
      case DECIMAL -> Values.parse(column, numbers.normalize(column, text));
      case DATE, TIMESTAMP -> dates.parse(column, text);
      case ARRAY, MAP, ROW -> JsonValues.parse(column, text);
      default -> Values.parse(column, text);
    };
  }
}
