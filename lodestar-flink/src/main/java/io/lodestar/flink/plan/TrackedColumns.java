package io.lodestar.flink.plan;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The output columns of an operator, and the indexes of those that an analysis tracks. */
public record TrackedColumns(List<String> names, Set<Integer> indexes) {
  public static TrackedColumns of(List<String> names, IntPredicate isTracked) {
    return new TrackedColumns(
        names, IntStream.range(0, names.size()).filter(isTracked).boxed().collect(toSet()));
  }

  public boolean isReferencedBy(String expression) {
    return Pattern.compile(toRegex()).matcher(expression).find();
  }

  /** Returns a regular expression that matches a reference to a tracked column. */
  private String toRegex() {
    return indexes.isEmpty()
        ? "(?!)"
        : indexes.stream()
            .map(index -> Pattern.quote(names.get(index)))
            .collect(joining("|", "(?<![\\w$])(?:", ")(?![\\w$(])"));
  }

  /** Returns the tracked columns among {@code outputNames}, which start or end with these. */
  public TrackedColumns mapToJoinOutput(List<String> outputNames, boolean isRightInput) {
    int startIndex = isRightInput ? outputNames.size() - names.size() : 0;
    return of(outputNames, index -> indexes.contains(index - startIndex));
  }
}
