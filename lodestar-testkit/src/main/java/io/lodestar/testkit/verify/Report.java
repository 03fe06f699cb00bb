package io.lodestar.testkit.verify;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The violations that the checks found, and statistics that show what they covered. */
public final class Report {
  private static final int MAX_PRINTED_PER_RULE = 5;
  private static final int MAX_DESCRIPTION_LENGTH = 1000;

  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> statistics = new TreeMap<>();

  public List<Violation> getViolations() {
    return violations;
  }

  public Map<String, Long> getStatistics() {
    return statistics;
  }

  public void print(PrintStream out) {
    statistics.forEach((name, value) -> out.printf("%9d  %s%n", value, name));
    Map<Violation.Rule, Integer> counts = new TreeMap<>();
    for (Violation violation : violations) {
      if (counts.merge(violation.rule(), 1, Integer::sum) <= MAX_PRINTED_PER_RULE) {
        out.println("VIOLATION " + violation.rule() + ": " + violation.description());
      }
    }
    out.println(violations.size() + " violations " + counts);
  }

  @FormatMethod
  void addViolation(Violation.Rule rule, String format, @Nullable Object... arguments) {
    violations.add(
        new Violation(
            rule, Ascii.truncate(String.format(format, arguments), MAX_DESCRIPTION_LENGTH, "...")));
  }

  void incrementCount(String name) {
    statistics.merge(name, 1L, Long::sum);
  }

  void updateMaximum(String name, long value) {
    statistics.merge(name, value, Math::max);
  }
}
