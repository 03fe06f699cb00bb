package io.lodestar.flink.plan;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How the retractions that an operator emits can differ from the rows that they retract. Flink
 * evaluates a query again for a retraction, so a time, a random number, a looked-up value or a
 * change's offset is <em>volatile</em>. Such a value may be selected, but must not reach a filter
 * or an operator with state.
 *
 * @param followsLookup whether the number of rows depends on a repeated lookup
 */
public record RetractionFlow(TrackedColumns volatileColumns, boolean followsLookup) {
  public static final RetractionFlow EXACT =
      new RetractionFlow(new TrackedColumns(List.of(), Set.of()), false);

  public static final String INSERT_ONLY_ADVICE =
      "If a Lodestar table gets only inserts, read it with 'scan.insert-only' = 'true'";

  private static final Pattern VOLATILE_CALL =
      Pattern.compile(
          "\\b(NOW|CURRENT_(DATE|TIME|TIMESTAMP|ROW_TIMESTAMP|WATERMARK)|LOCALTIME|LOCALTIMESTAMP"
              + "|PROCTIME(_MATERIALIZE)?|UNIX_TIMESTAMP(?=\\(\\))|UUID|RAND|RAND_INTEGER)\\(");

  private static final Pattern STATEFUL_KIND =
      Pattern.compile(
          "\\w*(Join|Aggregate|Rank|Limit|Sort|Deduplicate)|WindowTableFunction|Match|ProcessTableFunction|SinkMaterializer");

  public static boolean hasVolatileCall(String expression) {
    return VOLATILE_CALL.matcher(expression).find();
  }

  /** Returns whether operators of this kind keep their input's rows, or results of them. */
  public static boolean isStateful(String kind) {
    return STATEFUL_KIND.matcher(kind).matches() && !kind.equals("LookupJoin");
  }

  /**
   * Returns the flow after an operator that gets this one as its input. Looked-up values are not
   * added.
   *
   * @param hasVolatileCall tests an expression of the operator
   * @throws UnsupportedPlanException if the operator could miss the row of a retraction
   */
  public RetractionFlow applyOperator(
      OperatorDescription operator, String operatorName, Predicate<String> hasVolatileCall) {
    Predicate<String> isVolatile = hasVolatileCall.or(volatileColumns::isReferencedBy);
    String kind = operator.kind();
    if (operator.attributes().isEmpty() && !kind.isEmpty()) {
      // An unusual literal or name hides which expression has the value.
      checkStable(
          !isVolatile.test(operator.text()) || !kind.matches("\\w*(Calc|Correlate|Join|Aggregate)"),
          operatorName);
    }
    if (kind.endsWith("Calc")) {
      checkStable(
          !isVolatile.test(operator.getAttribute("where")), "the filter of " + operatorName);
      List<String> expressions = operator.getExpressions();
      return new RetractionFlow(
          TrackedColumns.of(
              operator.getColumnNames(), index -> isVolatile.test(expressions.get(index))),
          followsLookup);
    }
    if (kind.equals("LookupJoin")) {
      checkStable(
          Stream.of("lookup", "where", "joinCondition")
              .map(operator::getAttribute)
              .noneMatch(isVolatile),
          "the condition of " + operatorName);
    } else if (kind.endsWith("Correlate")) {
      checkStable(
          !isVolatile.test(
              operator.getAttribute("correlate") + " " + operator.getAttribute("condition")),
          "the table function of " + operatorName);
    } else if (isStateful(kind)) {
      if (followsLookup) {
        throw new UnsupportedPlanException(
            ("Flink repeats a lookup for each retraction, so %s after the lookup join would not find the row to"
                    + " retract. Use a regular join. %s")
                .formatted(operatorName, INSERT_ONLY_ADVICE));
      }
      // An aggregate stores only the columns that it names.
      checkStable(
          !isVolatile.test(operator.joinAttributes())
              && (kind.endsWith("GroupAggregate") || volatileColumns.indexes().isEmpty()),
          "the state of " + operatorName);
      return EXACT;
    }
    return this;
  }

  /** Throws an exception that names {@code consumer}, unless it {@code isStable}. */
  public static void checkStable(boolean isStable, String consumer) {
    if (!isStable) {
      throw new UnsupportedPlanException(
          ("%s depends on a value that differs between a row and its retraction: the current time, a random number, a"
                  + " nondeterministic function, a looked-up column, or the metadata 'offset', 'timestamp' or 'expired'. Updated and deleted"
                  + " rows would stay in the result. Use a column of the table or a hash of its key, or filter when you read"
                  + " the result. %s")
              .formatted(consumer, INSERT_ONLY_ADVICE));
    }
  }
}
