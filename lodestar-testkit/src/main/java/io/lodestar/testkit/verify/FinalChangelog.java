package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.event.VersionedItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The final changelog of all buckets. Its construction checks images and timestamps. */
final class FinalChangelog {
  private final List<BucketLog> buckets;
  private final Map<Long, Integer> bucketsByOwner = new HashMap<>();

  /** The offsets of each bucket in {@code changes} must be dense from 0. */
  FinalChangelog(int bucketCount, List<StreamedChange> changes, Report report) {
    buckets = Stream.generate(BucketLog::new).limit(bucketCount).toList();
    for (StreamedChange change : changes) {
      BucketLog bucket = buckets.get(change.bucket());
      VersionedItem row = bucket.findRow(change.findKey(), change.offset());
      if (!Objects.equals(change.before(), row == null ? null : row.item())
          || bucketsByOwner.computeIfAbsent(change.findKey().owner(), _ -> change.bucket())
              != change.bucket()) {
        report.addViolation(Violation.Rule.BEFORE_IMAGE, "%s follows %s", change, row);
      }
      StreamedChange previous = bucket.findChange(change.offset() - 1);
      if (previous != null && previous.timestampMicros() > change.timestampMicros()) {
        report.addViolation(Violation.Rule.TIMESTAMP_ORDER, "%s follows %s", change, previous);
      }
      bucket.addChange(change);
    }
  }

  boolean hasOwner(long owner) {
    return bucketsByOwner.containsKey(owner);
  }

  int getBucketCount() {
    return buckets.size();
  }

  BucketLog getBucket(int bucket) {
    return buckets.get(bucket);
  }

  /**
   * A recording starts with a write of each owner, so only one whose writes are lost is unknown.
   */
  int getBucketOf(long owner) {
    return bucketsByOwner.getOrDefault(owner, 0);
  }
}
