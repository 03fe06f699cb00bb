package io.lodestar.cli.sql;

import java.io.File;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One statement and its tokens. DuckDB's driver exposes neither its lexer nor its splitter. */
record SqlText(String text, List<Token> tokens) {
  /**
   * A word, a literal or a symbol.
   *
   * @param start its position in the statement
   * @param parentIndex the index of the enclosing parenthesis or bracket, or -1
   */
  record Token(String text, int start, int parentIndex) {
    boolean isAnyOf(String... words) {
      return Arrays.stream(words).anyMatch(text::equalsIgnoreCase);
    }

    boolean isString() {
      return text.endsWith("'")
          || (text.length() >= 4 && text.startsWith("$") && text.endsWith("$"));
    }

    /** Returns the text without the quotes of a string or an identifier. */
    String getContent() {
      Matcher quoted = QUOTED_TEXT.matcher(text);
      return quoted.matches()
          ? quoted.group(2).replace(quoted.group(1).repeat(2), quoted.group(1))
          : text;
    }
  }

  private static final Token NO_TOKEN = new Token("", 0, -1);
  private static final Pattern QUOTED_TEXT =
      Pattern.compile("[eE]?(['\"]|\\$\\w*\\$)(.*)\\1", Pattern.DOTALL);
  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "--[^\\r\\n]*+",
              "/\\*",
              "[eE]'(?:[^'\\\\]++|\\\\.|'')*+'",
              "(?:'[^']*+')++",
              "(?:\"[^\"]*+\")++",
              "(\\$(?!\\d)[\\w\\P{ASCII}]*+\\$).*?\\1",
              "[\\w\\P{ASCII}][\\w$\\P{ASCII}]*+",
              "\\S"),
          Pattern.DOTALL);

  /** Returns the non-empty statements of {@code script}. */
  static List<SqlText> splitScript(String script) {
    List<SqlText> statements = new ArrayList<>();
    List<Token> tokens = new ArrayList<>();
    var parents = new ArrayDeque<>(List.of(-1));
    Matcher matcher = TOKEN.matcher(script);
    int start = 0;
    int position = 0;
    while (matcher.find(position)) {
      position = matcher.end();
      var token = new Token(matcher.group(), matcher.start() - start, parents.getLast());
      if (token.isAnyOf("/*")) {
        position = findCommentEnd(script, position);
      } else if (token.isAnyOf(";")) {
        statements.add(new SqlText(script.substring(start, matcher.start()), List.copyOf(tokens)));
        tokens.clear();
        start = position;
      } else if (!token.text().startsWith("--")) {
        if (token.isAnyOf("(", "[")) {
          parents.add(tokens.size());
        } else if (token.isAnyOf(")", "]") && parents.size() > 1) {
          parents.removeLast();
        }
        tokens.add(token);
      }
    }
    statements.add(new SqlText(script.substring(start), tokens));
    statements.removeIf(statement -> statement.tokens.isEmpty());
    return statements;
  }

  /** Returns an empty token if {@code index} is out of range. */
  Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : NO_TOKEN;
  }

  /** Returns the index of the first of {@code words} outside all parentheses, or -1. */
  int findOuterToken(String... words) {
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).parentIndex() < 0 && tokens.get(index).isAnyOf(words)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the text from the token {@code firstIndex} on, with replacements by token index. */
  String replaceTokens(int firstIndex, Map<Integer, String> replacements) {
    var result = new StringBuilder();
    int position = firstIndex == 0 ? 0 : getToken(firstIndex).start();
    for (int index = firstIndex; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      result.append(text, position, token.start());
      result.append(replacements.getOrDefault(index, token.text()));
      position = token.start() + token.text().length();
    }
    return result.toString();
  }

  /** Like {@link #replaceTokens}, but returns a statement. */
  SqlText withTokens(int firstIndex, Map<Integer, String> replacements) {
    return firstIndex == 0 && replacements.isEmpty()
        ? this
        : splitScript(replaceTokens(firstIndex, replacements)).getFirst();
  }

  /** Returns the text of the tokens from {@code startIndex} to before {@code endIndex}. */
  String getText(int startIndex, int endIndex) {
    Token last = getToken(endIndex - 1);
    return startIndex < endIndex
        ? text.substring(getToken(startIndex).start(), last.start() + last.text().length())
        : "";
  }

  /** Returns the index of the token that closes {@code openingIndex}, or the token count. */
  int findClosingToken(int openingIndex) {
    return findSibling(openingIndex + 1, ")", "]");
  }

  /** Returns the index of the token after the list element that contains {@code index}. */
  int findElementEnd(int index) {
    return findSibling(index, ",", ")");
  }

  private int findSibling(int startIndex, String... words) {
    int parentIndex = getToken(startIndex).parentIndex();
    return IntStream.range(startIndex, tokens.size())
        .filter(
            index -> getToken(index).parentIndex() == parentIndex && getToken(index).isAnyOf(words))
        .findFirst()
        .orElse(tokens.size());
  }

  /** Returns the index of the word TO if this is a COPY into a file, or else -1. */
  int findExportTarget() {
    return getToken(0).isAnyOf("COPY") && findOuterToken("FROM") < 0 ? findOuterToken("TO") : -1;
  }

  /** Returns the query for the rows of a COPY into a file. */
  String getExportedQuery() {
    int targetIndex = findExportTarget();
    int listIndex = findOuterToken("(");
    if (listIndex == 1) {
      return getText(1, targetIndex);
    }
    return listIndex < 0 || listIndex > targetIndex
        ? "FROM " + getText(1, targetIndex)
        : "FROM %s SELECT %s"
            .formatted(getText(1, listIndex), getText(listIndex + 1, targetIndex - 1));
  }

  /** Returns each token that can name a file, also the unquoted {@code events.parquet}. */
  Stream<String> streamPaths() {
    return Stream.concat(
        tokens.stream()
            .filter(token -> token.isString() || token.text().startsWith("\""))
            .map(Token::getContent),
        Pattern.compile("\\b\\w++\\.\\w++").matcher(text).results().map(match -> match.group()));
  }

  /** Binding such a statement consumes its input, so it must not be analyzed before it runs. */
  boolean mayReadPipe() {
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isString() && !getToken(index - 1).isAnyOf("TO") && isPipe(token.getContent())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether later statements may read a pipe through this variable or macro. */
  boolean definesPipe() {
    return findOuterToken("VARIABLE", "MACRO", "FUNCTION") >= 0
        && streamPaths()
            .anyMatch(path -> isPipe(path) && !path.matches("/dev/(stdout|stderr|null)"));
  }

  /** Returns whether the token names a pipe as the first argument of a function that reads it. */
  boolean isPipeInput(int index) {
    return getToken(index).isString()
        && getToken(index - 1).isAnyOf("(")
        && getToken(index - 2).text().matches("(?i)read_\\w+")
        && isPipe(getToken(index).getContent());
  }

  /** Comments nest. {@code start} is the position after the first opening delimiter. */
  private static int findCommentEnd(String script, int start) {
    Matcher delimiters = COMMENT_DELIMITER.matcher(script).region(start, script.length());
    for (int depth = 1; delimiters.find(); ) {
      depth += delimiters.group().equals("/*") ? 1 : -1;
      if (depth == 0) {
        return delimiters.end();
      }
    }
    return script.length();
  }

  static String quoteString(String content) {
    return "'" + content.replace("'", "''") + "'";
  }

  static boolean isPipe(String path) {
    var file = new File(path);
    return file.exists() && !file.isFile() && !file.isDirectory();
  }
}
