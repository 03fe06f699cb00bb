package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a conjunction such as {@code stock >= 2 AND state = 'open' AND note IS NOT NULL}. */
public final class ComparisonParser {
  private static final String VALUE = "(?:'(?<quoted>(?:[^']++|'')*+)'|(?<bare>[\\w.:+-]+))";
  private static final String TERM_END = "(?:\\s*$|\\s+AND\\s+(?=\\S))";
  private static final Pattern TERM =
      Pattern.compile(
          "\\s*(?<column>\\w+)\\s*(?:IS\\s+(?<not>NOT\\s+)?NULL|(?<operator><=|>=|<>|!=|==|=|<|>)\\s*"
              + VALUE
              + ")"
              + TERM_END,
          Pattern.CASE_INSENSITIVE);
  private static final Pattern LIST_START =
      Pattern.compile("\\s*(?<column>\\w+)\\s+IN\\s*\\(", Pattern.CASE_INSENSITIVE);
  private static final Pattern LIST_ELEMENT =
      Pattern.compile(
          "\\s*" + VALUE + "\\s*(?:,|(?<end>\\))" + TERM_END + ")", Pattern.CASE_INSENSITIVE);

  private final Schema schema;
  private final String text;
  private final boolean allowsLists;
  private int position;

  private ComparisonParser(Schema schema, String text, boolean allowsLists) {
    this.schema = schema;
    this.text = text;
    this.allowsLists = allowsLists;
  }

  /**
   * Returns the terms, all of which must hold. Throws {@link IllegalArgumentException} on invalid
   * text.
   */
  public static List<Comparison> parse(Schema schema, String text) {
    var parser = new ComparisonParser(schema, text, /* allowsLists= */ false);
    return parser.parseTerms(parser::parseComparison);
  }

  /**
   * Like {@link #parse}, for a scan's filter, which may also have {@code COLUMN IN (VALUE, ...)}.
   */
  public static List<ColumnPredicate> parseFilter(Schema schema, String text) {
    var parser = new ComparisonParser(schema, text, /* allowsLists= */ true);
    return parser.parseTerms(parser::parsePredicate);
  }

  private <T> List<T> parseTerms(Supplier<T> termParser) {
    List<T> terms = new ArrayList<>();
    do {
      terms.add(termParser.get());
    } while (position < text.length());
    return terms;
  }

  private ColumnPredicate parsePredicate() {
    if (!LIST_START.matcher(text).region(position, text.length()).lookingAt()) {
      return parseComparison();
    }
    Column column = getColumn(consumeMatch(LIST_START));
    List<Object> values = new ArrayList<>();
    Matcher element;
    do {
      element = consumeMatch(LIST_ELEMENT);
      values.add(parseValue(column, element));
    } while (element.group("end") == null);
    return InList.of(schema, column.name(), values);
  }

  private Comparison parseComparison() {
    Matcher term = consumeMatch(TERM);
    Column column = getColumn(term);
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
    return Comparison.of(schema, column.name(), operator, parseValue(column, term));
  }

  private Matcher consumeMatch(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(position, text.length());
    if (!matcher.lookingAt()) {
      throw new IllegalArgumentException(
          "cannot parse \"%s\"; expected COLUMN OPERATOR VALUE (=, !=, <, <=, >, >=)%s or COLUMN IS [NOT] NULL, joined by AND"
              .formatted(text.substring(position), allowsLists ? ", COLUMN IN (VALUE, ...)" : ""));
    }
    position = matcher.end();
    return matcher;
  }

  private Column getColumn(Matcher match) {
    return schema.getColumn(schema.getColumnIndex(match.group("column")));
  }

  private static Object parseValue(Column column, Matcher match) {
    Cells.checkComparable(column);
    String quoted = match.group("quoted");
    checkArgument(
        !"null".equalsIgnoreCase(match.group("bare")),
        "no comparison with NULL is ever true; write %s IS NULL or %s IS NOT NULL",
        column.name(),
        column.name());
    // Without quotes, "a = b" would silently compare with the word itself.
    checkArgument(
        quoted != null || column.type().getWidth() != DataType.VARIABLE_WIDTH,
        "column '%s' has type %s, so the value %s needs single quotes",
        column.name(),
        column.type(),
        match.group("bare"));
    return Values.parseLiteral(
        column, quoted == null ? match.group("bare") : quoted.replace("''", "'"));
  }
}
