package io.lodestar.testkit.simulation.check;

import io.lodestar.testkit.simulation.check.WriteRecord.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P5: every change comes from a write, a write takes effect once at most and not at all if its
 * client was told so, and one client's acknowledged writes to a bucket keep their order.
 */
final class ExactlyOnceChecker {
  private ExactlyOnceChecker() {}

  static void check(ClientHistory history, StreamedChangelog changelog) {
    Set<Long> seenWriteIds = new HashSet<>();
    for (List<ItemChange> changes : changelog.changesByBucket.values()) {
      for (int offset = 0; offset < changes.size(); offset++) {
        Item after = changes.get(offset).after();
        if (after != null) {
          WriteRecord write = history.writes.get(after.writeId());
          if (write == null
              || (write.outcome() != Outcome.APPLIED && write.outcome() != Outcome.UNKNOWN)
              || !seenWriteIds.add(write.id())) {
            throw new PromiseViolation(
                "P5: %s repeats or contradicts %s", changes.get(offset), write);
          }
          checkWholeBatch(write, changes, offset);
          offset += write.operations().size() - 1;
        }
      }
    }
    checkDeleteCounts(history, changelog);
    checkClientOrder(history);
  }

  private static void checkWholeBatch(WriteRecord write, List<ItemChange> changes, int offset) {
    for (int i = 0; i < write.operations().size(); i++) {
      Item after = offset + i < changes.size() ? changes.get(offset + i).after() : null;
      if (after == null
          || after.writeId() != write.id()
          || !changes.get(offset + i).key().equals(write.operations().get(i).key())) {
        throw new PromiseViolation("P5: offset %d does not continue %s", offset + i, write);
      }
    }
  }

  /** A delete leaves no write id, so only the number of them can be checked. */
  private static void checkDeleteCounts(ClientHistory history, StreamedChangelog changelog) {
    Map<ItemKey, Integer> possibleCounts = new HashMap<>();
    for (WriteRecord write : history.writes.values()) {
      if (write.getFirstOperation().kind() == Operation.Kind.DELETE
          && (write.outcome() == Outcome.APPLIED || write.outcome() == Outcome.UNKNOWN)) {
        possibleCounts.merge(write.getFirstOperation().key(), 1, Integer::sum);
      }
    }
    changelog.changesByKey.forEach(
        (key, changes) -> {
          long count = changes.stream().filter(change -> change.after() == null).count();
          if (count > possibleCounts.getOrDefault(key, 0)) {
            throw new PromiseViolation(
                "P5: %s was deleted %d times by %s writes", key, count, possibleCounts.get(key));
          }
        });
  }

  private static void checkClientOrder(ClientHistory history) {
    Map<String, WriteRecord> lastWrites = new HashMap<>();
    for (WriteRecord write : history.writes.values()) {
      if (write.outcome() == Outcome.APPLIED) {
        WriteRecord previous = lastWrites.put(write.client() + "/" + write.bucket(), write);
        if (previous != null && previous.offset() > write.offset()) {
          throw new PromiseViolation("P5: %s overtook %s", write, previous);
        }
      }
    }
  }
}
