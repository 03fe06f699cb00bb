package io.lodestar.modeltest.format;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static java.util.stream.Collectors.joining;

import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelColumn;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;

/** Values, filters and offsets as docs/reference/cli.md spells them. */
public final class TextFormat {
  private TextFormat() {}

  public static String formatValue(Object value) {
    return switch (value) {
      case ByteString bytes -> Base64.getEncoder().encodeToString(bytes.toArray());
      case BigDecimal decimal -> decimal.toPlainString();
      case List<?> _, Map<?, ?> _ -> JsonFormat.formatJson(value);
      default -> value.toString();
    };
  }

  public static Object parseValue(ModelColumn column, String text) {
    return switch (column.kind()) {
      case BOOLEAN -> Objects.requireNonNull(Map.of("true", true, "false", false).get(text), text);
      case INT -> Integer.valueOf(checkAscii(text));
      case BIGINT -> Long.valueOf(checkAscii(text));
      case FLOAT -> Float.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      case DECIMAL -> new BigDecimal(checkAscii(text));
      case STRING, JSON -> text;
      case BYTES -> ByteString.copyOf(Base64.getDecoder().decode(text));
      case DATE -> LocalDate.parse(text);
      case TIMESTAMP -> Instant.parse(text);
      case UUID -> UUID.fromString(text);
      case ARRAY, MAP, ROW -> JsonFormat.parseValue(column, JsonFormat.parseJson(text));
    };
  }

  public static String formatFilter(List<FilterTerm> terms) {
    return FilterTerm.formatAll(terms, "", TextFormat::formatOperand);
  }

  public static String formatOperand(FilterTerm term) {
    return term.operand() instanceof Number || term.operand() instanceof Boolean
        ? formatValue(term.operand())
        : quoteValue(term.operand());
  }

  /** Returns the text of {@code value} in single quotes. */
  public static String quoteValue(Object value) {
    return "'" + formatValue(value).replace("'", "''") + "'";
  }

  public static String formatOffsets(Map<Integer, Long> offsets) {
    return offsets.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + entry.getValue())
        .collect(joining(","));
  }

  /** Spells {@code time} in UTC, with another offset, or without a zone, which means UTC. */
  public static String formatTime(Random random, Instant time) {
    return pickOne(
        random,
        List.of(
            time.toString(),
            time.atOffset(ZoneOffset.ofHoursMinutes(5, 45)).toString(),
            LocalDateTime.ofInstant(time, ZoneOffset.UTC).toString()));
  }

  /** Java's number parsers also accept the digits of other scripts. */
  private static String checkAscii(String text) {
    checkState(
        text.chars().allMatch(character -> character < 128), "number '%s' is not ASCII", text);
    return text;
  }
}
