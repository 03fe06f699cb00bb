package io.lodestar.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts violations and keeps the first few of each promise. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_PROMISE = 10;

  /** The violations of one or more processes. */
  public record Summary(Map<Promise, Long> counts, List<String> examples, long uncheckedCount) {
    public long countViolations() {
      return counts.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();
  private final LongAdder uncheckedCount = new LongAdder();

  public synchronized void addViolation(Promise promise, String description) {
    if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
      examples.add(promise + ": " + description);
    }
  }

  /**
   * Counts a result that could not be checked within the checker's memory, or of a lost process.
   */
  public void addUncheckedResult() {
    uncheckedCount.increment();
  }

  public synchronized void addSummary(Summary summary) {
    summary.counts().forEach((promise, count) -> counts.merge(promise, count, Long::sum));
    examples.addAll(summary.examples());
    uncheckedCount.add(summary.uncheckedCount());
  }

  public synchronized Summary getSummary() {
    return new Summary(new TreeMap<>(counts), List.copyOf(examples), uncheckedCount.sum());
  }
}
