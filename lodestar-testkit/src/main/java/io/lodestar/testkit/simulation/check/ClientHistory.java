package io.lodestar.testkit.simulation.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that clients sent and received. Times are positions in the order of these events,
 * which one thread makes exact.
 */
public final class ClientHistory {
  /** An answered lookup; {@code row} is null if the key was absent. */
  public record LookupRecord(
      ItemKey key, long startTime, long endTime, @Nullable VersionedItem row) {}

  /** The rows that cold history gave for one bucket before {@code endOffset}. */
  public record ScanRecord(int bucket, long endOffset, Map<ItemKey, VersionedItem> rows) {}

  /** A change, and when a stream first delivered it. */
  record StreamRecord(ItemChange change, long time) {}

  final Map<Long, WriteRecord> writes = new LinkedHashMap<>();
  final List<LookupRecord> lookups = new ArrayList<>();
  final List<ScanRecord> scans = new ArrayList<>();

  /** By bucket and offset. */
  final Map<Integer, TreeMap<Long, StreamRecord>> streamedChanges = new TreeMap<>();

  private long time;

  public long takeTime() {
    return ++time;
  }

  /** Records a write, or replaces the earlier record of it. */
  public void recordWrite(WriteRecord write) {
    writes.put(write.id(), write);
  }

  public void recordLookup(LookupRecord lookup) {
    lookups.add(lookup);
  }

  public void recordScan(ScanRecord scan) {
    scans.add(scan);
  }

  /** Records a change that a reader received when it expected {@code expectedOffset}. */
  public void recordChange(ItemChange change, long expectedOffset) {
    StreamRecord first =
        streamedChanges
            .computeIfAbsent(change.bucket(), _ -> new TreeMap<>())
            .computeIfAbsent(change.offset(), _ -> new StreamRecord(change, takeTime()));
    StreamContinuityChecker.checkDelivery(change, expectedOffset, first.change());
  }

  /**
   * Forgets what a forced recovery may have undone. Published history must still hold, so the scans
   * stay.
   */
  public void discardUnpublishedResults() {
    writes.replaceAll(
        (id, write) ->
            new WriteRecord(
                id,
                write.client(),
                write.operations(),
                write.startTime(),
                Long.MAX_VALUE,
                WriteRecord.Outcome.UNKNOWN,
                -1,
                -1));
    lookups.clear();
    streamedChanges.clear();
  }

  public long countWrites(WriteRecord.Outcome outcome) {
    return writes.values().stream().filter(write -> write.outcome() == outcome).count();
  }

  public int countLookups() {
    return lookups.size();
  }

  public int countScans() {
    return scans.size();
  }

  /**
   * Returns the changes of {@code bucket} that streams have delivered, from offset 0 to the first
   * gap.
   */
  public List<ItemChange> listLeadingChanges(int bucket) {
    List<ItemChange> changes = new ArrayList<>();
    for (StreamRecord record : streamedChanges.getOrDefault(bucket, new TreeMap<>()).values()) {
      if (record.change().offset() == changes.size()) {
        changes.add(record.change());
      }
    }
    return changes;
  }

  /** Returns the newest change that streams have delivered for each key. */
  public Map<ItemKey, ItemChange> findLastChanges() {
    Map<ItemKey, ItemChange> lastChanges = new TreeMap<>();
    new StreamedChangelog(this)
        .changesByKey.forEach((key, changes) -> lastChanges.put(key, changes.getLast()));
    return lastChanges;
  }

  /** Checks P1 to P6. Streams must have delivered the whole changelog after the last write. */
  public void checkPromises() {
    var changelog = new StreamedChangelog(this);
    StreamContinuityChecker.check(changelog);
    AcknowledgedWriteChecker.check(this, changelog);
    ExactlyOnceChecker.check(this, changelog);
    LookupFreshnessChecker.check(this, changelog);
    LinearizabilityChecker.check(this, changelog);
    HistoryReplayChecker.check(this, changelog);
  }
}
