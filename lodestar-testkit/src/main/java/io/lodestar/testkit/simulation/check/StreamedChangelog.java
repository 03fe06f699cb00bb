package io.lodestar.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import io.lodestar.testkit.simulation.check.ClientHistory.StreamRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes that streams delivered, indexed for the checkers. */
final class StreamedChangelog {
  final Map<Integer, List<ItemChange>> changesByBucket = new TreeMap<>();
  final Map<ItemKey, List<ItemChange>> changesByKey = new TreeMap<>();

  StreamedChangelog(ClientHistory history) {
    history.streamedChanges.forEach(
        (bucket, records) -> {
          List<ItemChange> changes = records.values().stream().map(StreamRecord::change).toList();
          changesByBucket.put(bucket, changes);
          for (ItemChange change : changes) {
            changesByKey.computeIfAbsent(change.key(), _ -> new ArrayList<>()).add(change);
          }
        });
  }

  @Nullable ItemChange findChange(int bucket, long offset) {
    List<ItemChange> changes = changesByBucket.getOrDefault(bucket, List.of());
    return offset < changes.size() ? changes.get((int) offset) : null;
  }

  /** Returns a key's successive rows: null for its initial absence, then one for each change. */
  List<@Nullable VersionedItem> listStates(ItemKey key) {
    List<@Nullable VersionedItem> states = new ArrayList<>();
    states.add(null);
    for (ItemChange change : changesByKey.getOrDefault(key, List.of())) {
      states.add(
          change.after() == null ? null : new VersionedItem(change.after(), change.offset()));
    }
    return states;
  }

  /** Returns the position in {@link #listStates} of the state that a change produced. */
  int getPosition(ItemChange change) {
    return 1
        + Collections.binarySearch(
            requireNonNull(changesByKey.get(change.key())),
            change,
            Comparator.comparingLong(ItemChange::offset));
  }
}
