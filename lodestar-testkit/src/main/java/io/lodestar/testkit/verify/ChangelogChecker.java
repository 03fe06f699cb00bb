package io.lodestar.testkit.verify;

import com.google.common.collect.Maps;
import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.event.Event.Lookup;
import io.lodestar.testkit.event.Event.WriteAttempt;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.event.VersionedItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Checks a table's writes, lookups, deliveries and history against its final changelog, for the
 * simulator and for the promise check. It adds its findings to a {@link Report}.
 */
public final class ChangelogChecker {
  final FinalChangelog changelog;

  /** By bucket. */
  final List<LinearizabilityChecker> linearizability = new ArrayList<>();

  private final BucketLog emptyLog = new BucketLog();
  private final Report report;

  private ChangelogChecker(FinalChangelog changelog, Report report) {
    this.changelog = changelog;
    this.report = report;
  }

  /**
   * Checks {@code changes}, and matches them with {@code writes}. Returns no checker if they have a
   * gap or a duplicate, and so cannot serve as the reference.
   */
  public static Optional<ChangelogChecker> checkWrites(
      int bucketCount, List<StreamedChange> changes, List<WriteAttempt> writes, Report report) {
    long[] endOffsets = new long[bucketCount];
    for (StreamedChange change : changes) {
      if (change.offset() != endOffsets[change.bucket()]++) {
        report.addViolation(
            Violation.Rule.STREAM_ORDER,
            "the final changelog has a gap or a duplicate at %s",
            change);
        return Optional.empty();
      }
    }
    var checker = new ChangelogChecker(new FinalChangelog(bucketCount, changes, report), report);
    checker.addWrites(writes);
    return Optional.of(checker);
  }

  /**
   * Returns the bucket that has the changes of the key's owner. The bucket of an owner without
   * changes is unknown, so its requests are checked against an empty log, whose index is the bucket
   * count. In a real bucket, they would impose an order on unrelated requests.
   */
  public int getBucket(Key key) {
    return changelog.hasOwner(key.owner())
        ? changelog.getBucketOf(key.owner())
        : changelog.getBucketCount();
  }

  public void addLookup(Lookup lookup) {
    int bucket = getBucket(lookup.key());
    BucketLog log = getLog(bucket);
    linearizability
        .get(bucket)
        .addRead(
            new LinearizabilityChecker.Read(
                lookup,
                lookup.startNanos(),
                lookup.endNanos(),
                end -> Objects.equals(log.findRow(lookup.key(), end), lookup.result())));
  }

  public void addDelivery(Delivery delivery) {
    linearizability.get(delivery.change().bucket()).addDelivery(delivery);
  }

  /** Checks all rows of {@code bucket}, with their versions, as of an exclusive end offset. */
  public void checkRows(int bucket, long endOffset, Map<Key, VersionedItem> rows) {
    BucketLog log = changelog.getBucket(bucket);
    Map<Key, VersionedItem> expected = new HashMap<>();
    for (Key key : log.getKeys()) {
      expected.compute(key, (_, _) -> log.findRow(key, endOffset));
    }
    if (endOffset > log.getEndOffset() || !expected.equals(rows)) {
      report.addViolation(
          Violation.Rule.SCAN,
          "bucket %s before offset %s of %s differs between replay and history: %s",
          bucket,
          endOffset,
          log.getEndOffset(),
          Maps.difference(expected, rows));
    }
  }

  /** Call this once, after all lookups and deliveries have been added. */
  public void checkLinearizability() {
    linearizability.forEach(LinearizabilityChecker::checkRequests);
  }

  private BucketLog getLog(int bucket) {
    return bucket < changelog.getBucketCount() ? changelog.getBucket(bucket) : emptyLog;
  }

  private void addWrites(List<WriteAttempt> allAttempts) {
    Map<Integer, List<WriteAttempt>> attempts =
        allAttempts.stream()
            .collect(
                Collectors.groupingBy(write -> getBucket(write.operations().getFirst().key())));
    for (int bucket = 0; bucket <= changelog.getBucketCount(); bucket++) {
      BucketLog log = getLog(bucket);
      List<ResolvedWrite> writes =
          WriteChecker.resolveWrites(log, attempts.getOrDefault(bucket, List.of()), report);
      log.indexWrites(writes);
      linearizability.add(new LinearizabilityChecker(log, report));
      writes.forEach(linearizability.getLast()::addWrite);
    }
  }
}
