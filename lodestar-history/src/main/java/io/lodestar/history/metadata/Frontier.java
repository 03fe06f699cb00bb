package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.UnreliableTimes;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A position in every bucket of a table. The arrays are indexed by bucket and never modified.
 *
 * @param offsets exclusive end offsets
 * @param timestamps the timestamp of the change before each offset, or 0
 * @param logs by bucket; only the end of history has them, and not in format version 1
 * @param linkedTableIds likewise, the tables of the transactions below the offsets
 */
public record Frontier(
    long[] offsets,
    long[] timestamps,
    SortedMap<Integer, LogSummary> logs,
    SortedSet<Integer> linkedTableIds) {
  public Frontier {
    linkedTableIds = Objects.requireNonNullElse(linkedTableIds, Collections.emptySortedSet());
    logs = Objects.requireNonNullElse(logs, Collections.emptySortedMap());
  }

  public Frontier(long[] offsets, long[] timestamps) {
    this(offsets, timestamps, Collections.emptySortedMap(), Collections.emptySortedSet());
  }

  public static Frontier createEmpty(int bucketCount) {
    return new Frontier(new long[bucketCount], new long[bucketCount]);
  }

  public LogSummary getLog(int bucket) {
    return logs.getOrDefault(bucket, LogSummary.EMPTY);
  }

  /** Returns the times that the timestamps of any bucket cannot resolve. */
  public UnreliableTimes uniteUnreliableTimes() {
    return UnreliableTimes.uniteAll(logs.values().stream().map(LogSummary::unreliableTimes));
  }

  /** Returns whether no bucket of {@code endOffsets} is beyond this position. */
  public boolean contains(long[] endOffsets) {
    return IntStream.range(0, offsets.length)
        .allMatch(bucket -> endOffsets[bucket] <= offsets[bucket]);
  }

  /** Returns whether any change may be part of a transaction between buckets. */
  public boolean hasTransactions() {
    return logs.values().stream().anyMatch(log -> log.firstPrepareOffset() != null);
  }

  /** Returns the offsets below which no change is part of such a transaction. */
  public long[] listOffsetsBeforeTransactions() {
    return IntStream.range(0, offsets.length)
        .mapToLong(bucket -> Math.min(offsets[bucket], getLog(bucket).getFirstPrepareOffsetOrMax()))
        .toArray();
  }

  /** Returns the position after {@code files}, whose ranges must continue this one in order. */
  public Frontier advance(List<ChangelogFile> files) {
    long[] newOffsets = offsets.clone();
    long[] newTimestamps = timestamps.clone();
    SortedMap<Integer, LogSummary> newLogs = new TreeMap<>(logs);
    SortedSet<Integer> newLinks = new TreeSet<>(linkedTableIds);
    for (ChangelogFile file : files) {
      file.logs()
          .forEach(
              (bucket, log) -> {
                newLinks.addAll(log.linkedTableIds());
                newLogs.put(bucket, newLogs.getOrDefault(bucket, LogSummary.EMPTY).mergeLater(log));
              });
      for (FileRange range : file.ranges()) {
        checkArgument(
            range.startOffset() == newOffsets[range.bucket()],
            "%s of %s does not start at the bucket's end offset %s",
            range,
            file.name(),
            newOffsets[range.bucket()]);
        newOffsets[range.bucket()] = range.endOffset();
        newTimestamps[range.bucket()] = range.maxTimestamp();
      }
    }
    return new Frontier(newOffsets, newTimestamps, newLogs, newLinks);
  }
}
