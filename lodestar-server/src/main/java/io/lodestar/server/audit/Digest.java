package io.lodestar.server.audit;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A summary of a set of rows that does not depend on their order.
 *
 * @param cellSums for each cell of the {@link KeySample}, the sum of its rows' hashes
 * @param rows empty unless the sample lists rows
 */
record Digest(long rowCount, long[] cellSums, List<ListedRow> rows) {
  /** {@code count} is 1, except in a stream that removes a row which it never added. */
  record ListedRow(byte[] key, long version, long rowHash, int count) {}

  IntStream findDifferentCells(Digest other) {
    return IntStream.range(0, cellSums.length)
        .filter(cell -> cellSums[cell] != other.cellSums[cell]);
  }

  /** Returns the listed keys whose rows differ from those of {@code stream}. */
  List<AuditRpcs.KeyDifference> findDifferentKeys(Digest stream) {
    Map<ByteBuffer, List<ListedRow>> actualRows = groupByKey();
    Map<ByteBuffer, List<ListedRow>> expectedRows = stream.groupByKey();
    Set<ByteBuffer> keys = new TreeSet<>(actualRows.keySet());
    keys.addAll(expectedRows.keySet());
    List<AuditRpcs.KeyDifference> differences = new ArrayList<>();
    for (ByteBuffer key : keys) {
      List<ListedRow> actual = actualRows.getOrDefault(key, List.of());
      List<ListedRow> expected = expectedRows.getOrDefault(key, List.of());
      AuditRpcs.Problem problem = findProblem(actual, expected);
      if (problem != null) {
        byte[] keyBytes = (actual.isEmpty() ? expected : actual).getFirst().key();
        differences.add(
            new AuditRpcs.KeyDifference(
                keyBytes, problem, findVersion(actual), findVersion(expected)));
      }
    }
    return differences;
  }

  private Map<ByteBuffer, List<ListedRow>> groupByKey() {
    return rows.stream().collect(Collectors.groupingBy(row -> ByteBuffer.wrap(row.key())));
  }

  private static AuditRpcs.@Nullable Problem findProblem(
      List<ListedRow> actual, List<ListedRow> expected) {
    if (expected.isEmpty()) {
      return AuditRpcs.Problem.UNEXPECTED_ROW;
    }
    if (expected.size() > 1 || expected.getFirst().count() != 1) {
      return AuditRpcs.Problem.BROKEN_STREAM;
    }
    if (actual.isEmpty()) {
      return AuditRpcs.Problem.MISSING_ROW;
    }
    return actual.size() == 1
            && actual.getFirst().count() == 1
            && actual.getFirst().rowHash() == expected.getFirst().rowHash()
        ? null
        : AuditRpcs.Problem.DIFFERENT_ROW;
  }

  private static @Nullable Long findVersion(List<ListedRow> rows) {
    return rows.stream()
        .filter(row -> row.count() > 0)
        .map(ListedRow::version)
        .max(Long::compare)
        .orElse(null);
  }
}
