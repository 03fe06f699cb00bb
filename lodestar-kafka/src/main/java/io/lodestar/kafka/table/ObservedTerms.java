package io.lodestar.kafka.table;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The terms that gateways have seen in each bucket. A Kafka offset has no term, so only these can
 * show that a new epoch has kept the changes that consumers read. Thread-safe.
 */
public final class ObservedTerms {
  private static final int MAX_BUCKET_COUNT = 32 << 10;

  /** The limit applies to each epoch, since a replay sees all earlier terms again in a new one. */
  private static final int MAX_RANGE_COUNT = 8;

  private static final int MAX_EPOCH_COUNT = 4;
  private static final Comparator<Range> AGE_ORDER =
      Comparator.comparingInt(Range::epoch)
          .thenComparingLong(Range::lastOffset)
          .thenComparingInt(Range::term);

  /** In {@code epoch}, {@code term} wrote the change before each offset of an inclusive range. */
  record Range(int epoch, int term, long firstOffset, long lastOffset) {}

  private record Key(UUID tableUuid, int bucket) {}

  /** {@code ranges} are in {@link #AGE_ORDER}. */
  private record Entry(List<Range> ranges, long version) {}

  /** In the order of their versions. */
  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();

  private long version;

  /** Records that {@code term}, if it is known, wrote the change before {@code offset}. */
  void recordTerm(UUID tableUuid, int bucket, int epoch, long offset, int term) {
    if (TermLog.isKnown(term) && epoch != EpochOffset.UNKNOWN_EPOCH) {
      mergeRange(new Key(tableUuid, bucket), new Range(epoch, term, offset, offset));
    }
  }

  /** Returns the ranges of {@code epoch}, by their first offset. */
  synchronized List<Range> listRanges(UUID tableUuid, int bucket, int epoch) {
    return getRanges(new Key(tableUuid, bucket)).stream()
        .filter(range -> range.epoch() == epoch)
        .sorted(Comparator.comparingLong(Range::firstOffset))
        .toList();
  }

  /**
   * Writes the buckets that changed after {@code knownVersion}, and returns the current version.
   */
  public synchronized long writeChanges(long knownVersion, ByteWriter output) {
    for (Map.Entry<Key, Entry> entry : entries.reversed().entrySet()) {
      if (entry.getValue().version() <= knownVersion) {
        break;
      }
      Key key = entry.getKey();
      output.writeLong(key.tableUuid().getMostSignificantBits());
      output.writeLong(key.tableUuid().getLeastSignificantBits());
      output.writeVarInt(key.bucket());
      output.writeVarInt(entry.getValue().ranges().size());
      for (Range range : entry.getValue().ranges()) {
        output.writeVarInt(range.epoch());
        output.writeInt(range.term());
        output.writeVarLong(range.firstOffset());
        output.writeVarLong(range.lastOffset());
      }
    }
    return version;
  }

  /** Adds what a peer's {@link #writeChanges} wrote. */
  public void mergeChanges(ByteReader input) {
    while (input.hasRemaining()) {
      var key = new Key(new UUID(input.readLong(), input.readLong()), input.readVarInt());
      for (int rangeCount = input.readCount(); rangeCount > 0; rangeCount--) {
        mergeRange(
            key,
            new Range(
                input.readVarInt(), input.readInt(), input.readVarLong(), input.readVarLong()));
      }
    }
  }

  private synchronized void mergeRange(Key key, Range added) {
    List<Range> oldRanges = getRanges(key);
    List<Range> ranges = new ArrayList<>(oldRanges.size() + 1);
    long firstOffset = added.firstOffset();
    long lastOffset = added.lastOffset();
    for (Range range : oldRanges) {
      if (range.epoch() == added.epoch() && range.term() == added.term()) {
        firstOffset = Math.min(firstOffset, range.firstOffset());
        lastOffset = Math.max(lastOffset, range.lastOffset());
      } else {
        ranges.add(range);
      }
    }
    ranges.add(new Range(added.epoch(), added.term(), firstOffset, lastOffset));
    ranges.sort(AGE_ORDER);
    if (ranges.size() > oldRanges.size()) {
      evictRanges(ranges, added.epoch());
    }
    // An unchanged entry keeps its version, or peers would send it back and forth forever.
    if (!ranges.equals(oldRanges)) {
      entries.putLast(key, new Entry(ranges, ++version));
      if (entries.size() > MAX_BUCKET_COUNT) {
        entries.pollFirstEntry();
      }
    }
  }

  private static void evictRanges(List<Range> ranges, int grownEpoch) {
    List<Range> epochRanges = ranges.stream().filter(range -> range.epoch() == grownEpoch).toList();
    if (epochRanges.size() > MAX_RANGE_COUNT) {
      ranges.remove(epochRanges.getFirst());
    }
    if (ranges.stream().mapToInt(Range::epoch).distinct().count() > MAX_EPOCH_COUNT) {
      int oldestEpoch = ranges.getFirst().epoch();
      ranges.removeIf(range -> range.epoch() == oldestEpoch);
    }
  }

  private List<Range> getRanges(Key key) {
    Entry entry = entries.get(key);
    return entry == null ? List.of() : entry.ranges();
  }
}
