package io.lodestar.testkit.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.ProjectedScan;
import io.lodestar.testkit.event.Event.Scan;
import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.ProjectedRow;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.VersionedItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares scans with the replayed changelog. */
final class ScanChecker {
  /** The inclusive bounds of the end offset at which a scan may have read a bucket. */
  private record EndRange(long lowest, long highest) {}

  private final FinalChangelog changelog;
  private final Schema schema;
  private final TimeChecker times;
  private final List<LinearizabilityChecker> linearizability;
  private final Report report;

  ScanChecker(
      FinalChangelog changelog,
      Schema schema,
      TimeChecker times,
      List<LinearizabilityChecker> linearizability,
      Report report) {
    this.changelog = changelog;
    this.schema = schema;
    this.times = times;
    this.linearizability = linearizability;
    this.report = report;
  }

  void checkScan(Scan scan) {
    Long owner = scan.query().owner();
    if (owner != null) {
      addBucketKeyScan(scan, owner);
      return;
    }
    List<EndRange> ranges =
        findEndRanges(scan, scan.query(), scan.startNanos(), scan.endNanos(), scan.endOffsets());
    checkBuckets(
        scan,
        ranges,
        scan.rows(),
        row -> row.key().owner(),
        item -> Optional.of(item).filter(_ -> matchesFilter(scan.query(), item)));
  }

  void checkScan(ProjectedScan scan) {
    List<String> columns = requireNonNull(scan.query().columns());
    List<EndRange> ranges =
        findEndRanges(scan, scan.query(), scan.startNanos(), scan.endNanos(), scan.endOffsets());
    Function<Item, Optional<ProjectedRow>> selector =
        item ->
            matchesFilter(scan.query(), item)
                ? Optional.of(ProjectedRow.selectColumns(ItemRows.toRow(schema, item), columns))
                : Optional.empty();
    if (columns.contains("owner")) {
      // A row with an invalid owner matches in no bucket.
      checkBuckets(
          scan,
          ranges,
          scan.rows(),
          row ->
              Objects.requireNonNullElse(
                  Longs.tryParse(row.values().getOrDefault("owner", "")), -1L),
          selector);
      return;
    }
    // The rows do not identify their buckets, so the scan is as of exact offsets or a time.
    var difference = new RowDifference<>(scan.rows(), selector);
    for (int bucket = 0; bucket < ranges.size(); bucket++) {
      difference.addExpectedRows(changelog.getBucket(bucket), ranges.get(bucket).lowest());
    }
    if (!difference.isEmpty()
        || ranges.stream().anyMatch(range -> range.lowest() != range.highest())) {
      report.addViolation(
          Violation.Rule.SCAN,
          "%s with %s at %s has %s",
          scan.client(),
          scan.query(),
          ranges,
          difference);
    }
  }

  private void addBucketKeyScan(Scan scan, long owner) {
    int bucket = changelog.getBucketOf(owner);
    BucketLog log = changelog.getBucket(bucket);
    List<Key> keys = log.getKeys().stream().filter(key -> key.owner() == owner).toList();
    Multiset<Item> rows = HashMultiset.create(scan.rows());
    LongPredicate matchesAt =
        endOffset ->
            rows.equals(
                HashMultiset.create(
                    keys.stream()
                        .map(key -> log.findRow(key, endOffset))
                        .filter(Objects::nonNull)
                        .map(VersionedItem::item)
                        .toList()));
    linearizability
        .get(bucket)
        .addRead(
            new LinearizabilityChecker.Read(scan, scan.startNanos(), scan.endNanos(), matchesAt));
  }

  /** A range is empty if the scan reported an offset outside it. */
  private List<EndRange> findEndRanges(
      Event scan,
      ScanParameters query,
      long startNanos,
      long endNanos,
      @Nullable Map<Integer, Long> reportedOffsets) {
    List<EndRange> ranges = new ArrayList<>();
    for (int bucket = 0; bucket < changelog.getBucketCount(); bucket++) {
      BucketLog log = changelog.getBucket(bucket);
      long lowest = log.getMinEndOffset(startNanos);
      long highest = log.getMaxEndOffset(endNanos);
      if (query.endOffsets() != null) {
        lowest = query.endOffsets().getOrDefault(bucket, 0L);
        highest = lowest;
      } else if (query.timeMicros() != null) {
        // The final changelog decides, so a result that a later change would alter is caught too.
        lowest = times.resolveTime(log, query.timeMicros(), scan);
        highest = lowest;
      }
      if (reportedOffsets != null) {
        long reported = reportedOffsets.getOrDefault(bucket, 0L);
        lowest = Math.max(lowest, reported);
        highest = Math.min(highest, reported);
      }
      ranges.add(new EndRange(lowest, highest));
    }
    return ranges;
  }

  private <R> void checkBuckets(
      Event scan,
      List<EndRange> ranges,
      List<R> rows,
      ToLongFunction<R> getOwner,
      Function<Item, Optional<R>> selector) {
    Map<Integer, List<R>> rowsByBucket =
        rows.stream()
            .collect(
                Collectors.groupingBy(row -> changelog.getBucketOf(getOwner.applyAsLong(row))));
    for (int bucket = 0; bucket < ranges.size(); bucket++) {
      BucketLog log = changelog.getBucket(bucket);
      EndRange range = ranges.get(bucket);
      var difference = new RowDifference<>(rowsByBucket.getOrDefault(bucket, List.of()), selector);
      difference.addExpectedRows(log, range.lowest());
      for (long offset = range.lowest();
          offset < range.highest() && !difference.isEmpty();
          offset++) {
        difference.applyChange(requireNonNull(log.findChange(offset)));
      }
      if (!difference.isEmpty() || range.lowest() > range.highest()) {
        report.addViolation(
            Violation.Rule.SCAN,
            "bucket %s matches no end offset in %s, and at the last has %s: %s",
            bucket,
            range,
            difference,
            scan);
      }
    }
  }

  private boolean matchesFilter(ScanParameters query, Item item) {
    return query.filter().stream().allMatch(term -> term.matchesRow(ItemRows.toRow(schema, item)));
  }
}
