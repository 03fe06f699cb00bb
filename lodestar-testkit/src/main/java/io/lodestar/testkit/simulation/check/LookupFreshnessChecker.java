package io.lodestar.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import io.lodestar.testkit.simulation.check.ClientHistory.LookupRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** P2: a lookup returns a committed row that reflects every write acknowledged before it began. */
final class LookupFreshnessChecker {
  private LookupFreshnessChecker() {}

  static void check(ClientHistory history, StreamedChangelog changelog) {
    // By key and time of acknowledgment, the position of the state that a write produced.
    Map<ItemKey, TreeMap<Long, Integer>> acknowledgedPositions = new HashMap<>();
    for (WriteRecord write : history.writes.values()) {
      if (write.outcome() == WriteRecord.Outcome.APPLIED) {
        for (int i = 0; i < write.operations().size(); i++) {
          ItemChange change =
              requireNonNull(changelog.findChange(write.bucket(), write.offset() + i));
          acknowledgedPositions
              .computeIfAbsent(change.key(), _ -> new TreeMap<>())
              .put(write.endTime(), changelog.getPosition(change));
        }
      }
    }
    for (TreeMap<Long, Integer> positions : acknowledgedPositions.values()) {
      int highest = 0;
      for (Map.Entry<Long, Integer> entry : positions.entrySet()) {
        highest = Math.max(highest, entry.getValue());
        entry.setValue(highest);
      }
    }
    Map<ItemKey, List<@Nullable VersionedItem>> statesByKey = new HashMap<>();
    for (LookupRecord lookup : history.lookups) {
      var states = statesByKey.computeIfAbsent(lookup.key(), changelog::listStates);
      Map.Entry<Long, Integer> acknowledged =
          acknowledgedPositions
              .getOrDefault(lookup.key(), new TreeMap<>())
              .floorEntry(lookup.startTime());
      int minimum = acknowledged == null ? 0 : acknowledged.getValue();
      if (!states.subList(minimum, states.size()).contains(lookup.row())) {
        throw new PromiseViolation(
            "P2: %s is neither the acknowledged %s nor a later row", lookup, states.get(minimum));
      }
    }
  }
}
