package io.lodestar.flink.sink;

import com.google.common.primitives.Ints;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the planner's description of a projection, because a sink cannot access the plan. */
final class CalcDescriptions {
  private static final Pattern PREFIX = Pattern.compile("(\\[\\d+]:)?Calc\\(select=\\[");

  private CalcDescriptions() {}

  /**
   * Returns the expressions of {@code keyFields} and the filter, or all of {@code description} if
   * it does not have the form {@code Calc(select=[...], where=[...])}.
   */
  static String removeValueColumns(String description, int[] keyFields) {
    Matcher prefix = PREFIX.matcher(description);
    if (!prefix.lookingAt()) {
      return description;
    }
    String text = description.substring(prefix.end()).replaceAll("'[^']*'", "");
    var result = new StringBuilder();
    int field = 0;
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '(' || character == '[') {
        depth++;
      } else if (character == ')' || character == ']') {
        depth--;
      } else if (character == ',' && depth == 0) {
        field++;
      }
      if (depth < 0) {
        return result + text.substring(index);
      }
      if (Ints.contains(keyFields, field)) {
        result.append(character);
      }
    }
    return description;
  }
}
