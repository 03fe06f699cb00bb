package io.lodestar.testkit.simulation.check;

import static io.lodestar.testkit.simulation.check.EventConversions.toChange;
import static io.lodestar.testkit.simulation.check.EventConversions.toKey;
import static io.lodestar.testkit.simulation.check.EventConversions.toLookup;
import static io.lodestar.testkit.simulation.check.EventConversions.toRows;

import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.verify.ChangelogChecker;
import io.lodestar.testkit.verify.Report;
import io.lodestar.testkit.verify.Violation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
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
    if (change.offset() != expectedOffset) {
      throw new PromiseViolation("P3: a reader at offset %d got %s", expectedOffset, change);
    }
    if (!change.equals(first.change())) {
      throw new PromiseViolation("P3: one reader got %s, and another %s", first.change(), change);
    }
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
    listDeliveries().forEach(record -> lastChanges.put(record.change().key(), record.change()));
    return lastChanges;
  }

  /** Checks P1 to P6. Streams must have delivered the whole changelog after the last write. */
  public void checkPromises() {
    var report = new Report();
    int maxBucket =
        Stream.concat(streamedChanges.keySet().stream(), scans.stream().map(ScanRecord::bucket))
            .reduce(0, Math::max);
    ChangelogChecker.checkWrites(
            maxBucket + 1,
            listDeliveries().stream().map(record -> toChange(record.change())).toList(),
            writes.values().stream().map(EventConversions::toAttempt).toList(),
            report)
        .ifPresent(this::checkResults);
    if (!report.getViolations().isEmpty()) {
      Violation first = report.getViolations().getFirst();
      throw new PromiseViolation("%s: %s", first.rule(), first.description());
    }
  }

  private void checkResults(ChangelogChecker checker) {
    lookups.forEach(lookup -> checker.addLookup(toLookup(lookup)));
    listDeliveries()
        .forEach(
            record ->
                checker.addDelivery(new Delivery(0, record.time(), toChange(record.change()))));
    checker.checkLinearizability();
    scans.forEach(scan -> checker.checkRows(scan.bucket(), scan.endOffset(), toRows(scan.rows())));
    for (WriteRecord write : writes.values()) {
      int bucket = checker.getBucket(toKey(write.getFirstOperation().key()));
      if (write.outcome() == WriteRecord.Outcome.APPLIED && write.bucket() != bucket) {
        throw new PromiseViolation("P1: bucket %d does not have %s", write.bucket(), write);
      }
    }
  }

  private List<StreamRecord> listDeliveries() {
    return streamedChanges.values().stream().flatMap(records -> records.values().stream()).toList();
  }
}
