package io.lodestar.modeltest.harness;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.lodestar.modeltest.model.ModelChange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Assertions whose messages show the first difference, because whole results are too large. */
public final class ResultAssertions {
  private static final int MAX_ELEMENT_LENGTH = 1500;

  private ResultAssertions() {}

  /** Compares two multisets. */
  public static <T> void assertSameElements(Object query, List<T> expected, List<T> actual) {
    Multiset<T> expectedSet = HashMultiset.create(expected);
    Multiset<T> actualSet = HashMultiset.create(actual);
    if (!expectedSet.equals(actualSet)) {
      String missing =
          String.valueOf(Iterables.getFirst(Multisets.difference(expectedSet, actualSet), null));
      String mostSimilar =
          Multisets.difference(actualSet, expectedSet).stream()
              .map(String::valueOf)
              .max(
                  Comparator.comparingInt(
                      text ->
                          Strings.commonPrefix(missing, text).length()
                              + Strings.commonSuffix(missing, text).length()))
              .orElse("null");
      throw createFailure(query, expected.size(), actual.size(), missing, mostSimilar);
    }
  }

  public static <T> void assertSameSequence(Object query, List<T> expected, List<T> actual) {
    int index = Arrays.mismatch(expected.toArray(), actual.toArray());
    if (index >= 0) {
      throw createFailure(
          query + " at index " + index,
          expected.size(),
          actual.size(),
          String.valueOf(Iterables.get(expected, index, null)),
          String.valueOf(Iterables.get(actual, index, null)));
    }
  }

  /** Compares the sequence of each bucket. Buckets may be interleaved in any way. */
  public static void assertSameChanges(
      Object query, List<ModelChange> expected, List<ModelChange> actual) {
    assertSameSequence(query, sortByBucket(expected), sortByBucket(actual));
  }

  private static List<ModelChange> sortByBucket(List<ModelChange> changes) {
    return changes.stream().sorted(Comparator.comparingInt(ModelChange::bucket)).toList();
  }

  private static AssertionError createFailure(
      Object query, int expectedCount, int actualCount, String expected, String actual) {
    int start =
        Math.max(0, Strings.commonPrefix(expected, actual).length() - MAX_ELEMENT_LENGTH / 10);
    return new AssertionError(
        "wrong results ("
            + actualCount
            + ", expected "
            + expectedCount
            + ") of "
            + abbreviateText(query.toString(), 0)
            + "\n  expected: "
            + abbreviateText(expected, start)
            + "\n  actual:   "
            + abbreviateText(actual, start));
  }

  private static String abbreviateText(String text, int start) {
    return (start > 0 ? "..." : "")
        + Ascii.truncate(text.substring(start), MAX_ELEMENT_LENGTH, "...");
  }
}
