package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a conjunction such as {@code stock >= 2 AND state = 'open' AND note IS NOT NULL}. */
public final class ComparisonParser {
  private static final Pattern TERM =
      Pattern.compile(
          "\\s*(?<column>\\w+)\\s*(?:IS\\s+(?<not>NOT\\s+)?NULL|(?<operator><=|>=|<>|!=|==|=|<|>)\\s*(?:'(?<quoted>(?:[^']++|'')*+)'|(?<bare>[\\w.:+-]+)))(?:\\s*$|\\s+AND\\s+(?=\\S))",
          Pattern.CASE_INSENSITIVE);

  private ComparisonParser() {}

  /**
   * Returns the terms, all of which must hold. Throws {@link IllegalArgumentException} on invalid
   * text.
   */
  public static List<Comparison> parse(Schema schema, String text) {
    List<Comparison> terms = new ArrayList<>();
    Matcher matcher = TERM.matcher(text);
    int position = 0;
    do {
      checkArgument(
          matcher.region(position, text.length()).lookingAt(),
          "cannot parse \"%s\"; expected COLUMN OPERATOR VALUE (=, !=, <, <=, >, >=) or COLUMN IS [NOT] NULL, joined by AND",
          text.substring(position));
      terms.add(parseTerm(schema, matcher));
      position = matcher.end();
    } while (position < text.length());
    return terms;
  }

  private static Comparison parseTerm(Schema schema, Matcher term) {
    Column column = schema.getColumn(schema.getColumnIndex(term.group("column")));
    String symbol = term.group("operator");
    if (symbol == null) {
      return Comparison.of(
          schema,
          column.name(),
          term.group("not") == null ? Comparison.Operator.IS_NULL : Comparison.Operator.IS_NOT_NULL,
          null);
    }
    Comparison.Operator operator =
        switch (symbol) {
          case "=", "==" -> Comparison.Operator.EQUAL;
          case "<" -> Comparison.Operator.LESS;
          case "<=" -> Comparison.Operator.LESS_OR_EQUAL;
          case ">" -> Comparison.Operator.GREATER;
          case ">=" -> Comparison.Operator.GREATER_OR_EQUAL;
          default -> Comparison.Operator.NOT_EQUAL;
        };
    String quoted = term.group("quoted");
    // Without quotes, "a = b" and "a = null" would silently compare with the words themselves.
    checkArgument(
        quoted != null || column.type().getWidth() != DataType.VARIABLE_WIDTH,
        "column '%s' has type %s, so the value %s needs single quotes",
        column.name(),
        column.type(),
        term.group("bare"));
    return Comparison.of(
        schema,
        column.name(),
        operator,
        Values.parseLiteral(
            column, quoted == null ? term.group("bare") : quoted.replace("''", "'")));
  }
}
