package io.lodestar.testkit.verify;

import com.google.common.collect.Lists;
import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.event.VersionedItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The final changelog of one bucket, with the times at which clients learned of its prefixes. */
final class BucketLog {
  private final List<StreamedChange> changes = new ArrayList<>();
  private final Map<Key, NavigableMap<Long, StreamedChange>> changesByKey = new HashMap<>();

  /** By time: the exclusive end of the changes that were acknowledged by then. */
  private final NavigableMap<Long, Long> acknowledgedEnds = new TreeMap<>();

  /** By time: the lowest offset of the writes that were submitted then or later. */
  private final NavigableMap<Long, Long> submittedStarts = new TreeMap<>();

  /** Appends the change at the end offset. */
  void addChange(StreamedChange change) {
    changes.add(change);
    changesByKey
        .computeIfAbsent(change.findKey(), _ -> new TreeMap<>())
        .put(change.offset(), change);
  }

  long getEndOffset() {
    return changes.size();
  }

  Set<Key> getKeys() {
    return changesByKey.keySet();
  }

  @Nullable StreamedChange findChange(long offset) {
    return offset >= 0 && offset < changes.size() ? changes.get((int) offset) : null;
  }

  /** Returns the row of {@code key} after the changes below {@code endOffset}. */
  @Nullable VersionedItem findRow(Key key, long endOffset) {
    var entry =
        changesByKey.getOrDefault(key, Collections.emptyNavigableMap()).lowerEntry(endOffset);
    Item item = entry == null ? null : entry.getValue().after();
    return entry == null || item == null ? null : new VersionedItem(item, entry.getKey());
  }

  /** Returns the number of changes with a timestamp of at most {@code timeMicros}. */
  long findEndOffsetAsOf(long timeMicros) {
    return -1L
        - Collections.binarySearch(
            Lists.transform(changes, StreamedChange::timestampMicros),
            timeMicros,
            (timestamp, time) -> timestamp <= time ? -1 : 1);
  }

  /** Indexes the times of the writes that took effect in this bucket. */
  void indexWrites(List<ResolvedWrite> writes) {
    for (ResolvedWrite write : writes) {
      if (write.offset() >= 0) {
        submittedStarts.merge(write.attempt().startNanos(), write.offset(), Math::min);
        acknowledgedEnds.merge(write.attempt().endNanos(), write.getEndOffset(), Math::max);
      }
    }
    long end = 0;
    for (var entry : acknowledgedEnds.entrySet()) {
      end = Math.max(end, entry.getValue());
      entry.setValue(end);
    }
    long start = Long.MAX_VALUE;
    for (var entry : submittedStarts.descendingMap().entrySet()) {
      start = Math.min(start, entry.getValue());
      entry.setValue(start);
    }
  }

  /** Returns the least end offset that a read which starts at {@code nanos} may see. */
  long getMinEndOffset(long nanos) {
    var entry = acknowledgedEnds.lowerEntry(nanos);
    return entry == null ? 0 : entry.getValue();
  }

  /** Returns the greatest end offset that a read which ends at {@code nanos} can have seen. */
  long getMaxEndOffset(long nanos) {
    var entry = submittedStarts.higherEntry(nanos);
    return entry == null ? getEndOffset() : entry.getValue();
  }
}
