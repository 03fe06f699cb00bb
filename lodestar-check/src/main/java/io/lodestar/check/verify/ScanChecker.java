package io.lodestar.check.verify;

import io.lodestar.check.event.Event.Scan;
import io.lodestar.check.event.Item;
import io.lodestar.check.event.Key;
import io.lodestar.check.event.ScanQuery;
import io.lodestar.check.event.VersionedItem;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Compares scans with the replayed changelog. */
final class ScanChecker {
  private final Changelog changelog;
  private final List<LinearizabilityChecker> linearizability;
  private final Report report;

  ScanChecker(Changelog changelog, List<LinearizabilityChecker> linearizability, Report report) {
    this.changelog = changelog;
    this.linearizability = linearizability;
    this.report = report;
  }

  void checkScan(Scan scan) {
    ScanQuery query = scan.query();
    if (query.owner() != null) {
      int bucket = changelog.getBucketOf(query.owner());
      linearizability
          .get(bucket)
          .addRead(
              new LinearizabilityChecker.Read(
                  scan,
                  scan.startNanos(),
                  scan.endNanos(),
                  createMatcher(query, changelog.getBucket(bucket), scan.rows())));
      return;
    }
    Map<Integer, List<Item>> rowsByBucket =
        scan.rows().stream()
            .collect(Collectors.groupingBy(row -> changelog.getBucketOf(row.key().owner())));
    for (int bucket = 0; bucket < changelog.getBucketCount(); bucket++) {
      BucketLog log = changelog.getBucket(bucket);
      List<Item> rows = rowsByBucket.getOrDefault(bucket, List.of());
      long lowest = log.getMinEndOffset(scan.startNanos());
      long highest = log.getMaxEndOffset(scan.endNanos());
      if (query.endOffsets() != null) {
        lowest = query.endOffsets().getOrDefault(bucket, 0L);
        highest = lowest;
      } else if (query.timeMicros() != null) {
        // The final changelog decides, so a result that a later change would alter is caught too.
        lowest = log.findEndOffsetAsOf(query.timeMicros());
        highest = lowest;
      }
      Long reported = scan.endOffsets() == null ? null : scan.endOffsets().getOrDefault(bucket, 0L);
      if (LongStream.rangeClosed(lowest, highest)
          .filter(end -> reported == null || end == reported)
          .noneMatch(createMatcher(query, log, rows))) {
        report.addViolation(
            Violation.Rule.SCAN,
            "the %s rows of bucket %s match no end offset in %s..%s: %s",
            rows.size(),
            bucket,
            lowest,
            highest,
            scan);
      }
    }
  }

  private static LongPredicate createMatcher(ScanQuery query, BucketLog log, List<Item> rows) {
    Set<Item> distinctRows = new HashSet<>(rows);
    // The newest rows come first, because they reject a wrong offset soonest.
    List<Item> sortedRows =
        rows.stream().sorted(Comparator.comparingLong(Item::writeId).reversed()).toList();
    return endOffset ->
        distinctRows.size() == rows.size()
            && sortedRows.stream()
                .allMatch(row -> row.equals(findSelectedRow(query, log, row.key(), endOffset)))
            && log.getKeys().stream()
                    .filter(key -> findSelectedRow(query, log, key, endOffset) != null)
                    .count()
                == rows.size();
  }

  private static @Nullable Item findSelectedRow(
      ScanQuery query, BucketLog log, Key key, long endOffset) {
    VersionedItem row =
        query.owner() == null || query.owner() == key.owner() ? log.findRow(key, endOffset) : null;
    if (row == null) {
      return null;
    }
    Long stock = row.item().stock();
    return query.minStock() == null || (stock != null && stock >= query.minStock())
        ? row.item()
        : null;
  }
}
