package io.lodestar.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import io.lodestar.testkit.simulation.check.ClientHistory.LookupRecord;
import io.lodestar.testkit.simulation.check.ClientHistory.StreamRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * P6: the writes, failed conditions, lookups and stream deliveries of each key are linearizable.
 *
 * <p>The changelog fixes the order of a key's states, so no search is needed. A write must produce
 * a state after every state that a completed operation has seen. Any other operation takes the
 * earliest such state that explains its result, which leaves the most states for later ones.
 */
final class LinearizabilityChecker {
  /**
   * An operation on one key.
   *
   * @param isWrite true if it produced the state at its position, instead of observing it
   * @param matches tells which positions in the key's states explain its result
   */
  private record Access(
      Object source, long startTime, long endTime, boolean isWrite, IntPredicate matches) {}

  private record Completion(long time, int position, Object source) {}

  private final StreamedChangelog changelog;
  private final Map<ItemKey, List<Access>> accessesByKey = new TreeMap<>();
  private final Map<ItemKey, List<@Nullable VersionedItem>> statesByKey = new HashMap<>();

  private LinearizabilityChecker(StreamedChangelog changelog) {
    this.changelog = changelog;
  }

  static void check(ClientHistory history, StreamedChangelog changelog) {
    var checker = new LinearizabilityChecker(changelog);
    history.writes.values().forEach(checker::addWriteResult);
    history.lookups.forEach(checker::addLookup);
    for (TreeMap<Long, StreamRecord> records : history.streamedChanges.values()) {
      records.values().forEach(record -> checker.addChange(history, record));
    }
    checker.accessesByKey.forEach(checker::checkKey);
  }

  private void addWriteResult(WriteRecord write) {
    Operation operation = write.getFirstOperation();
    if (write.outcome() == WriteRecord.Outcome.NOT_APPLICABLE) {
      var states = getStates(operation.key());
      IntPredicate matches = position -> !operation.appliesTo(states.get(position));
      add(operation.key(), new Access(write, write.startTime(), write.endTime(), false, matches));
    } else if (write.outcome() == WriteRecord.Outcome.APPLIED
        && operation.kind() == Operation.Kind.DELETE) {
      addEffect(write, requireNonNull(changelog.findChange(write.bucket(), write.offset())));
    }
  }

  private void addLookup(LookupRecord lookup) {
    var states = getStates(lookup.key());
    IntPredicate matches = position -> Objects.equals(states.get(position), lookup.row());
    add(lookup.key(), new Access(lookup, lookup.startTime(), lookup.endTime(), false, matches));
  }

  private void addChange(ClientHistory history, StreamRecord record) {
    ItemChange change = record.change();
    int changePosition = changelog.getPosition(change);
    add(
        change.key(),
        new Access(record, 0, record.time(), false, position -> position == changePosition));
    if (change.after() != null) {
      addEffect(requireNonNull(history.writes.get(change.after().writeId())), change);
    }
  }

  private void addEffect(WriteRecord write, ItemChange change) {
    Operation operation =
        write.operations().stream()
            .filter(candidate -> candidate.key().equals(change.key()))
            .findFirst()
            .orElseThrow();
    int changePosition = changelog.getPosition(change);
    if (!operation.appliesTo(getStates(change.key()).get(changePosition - 1))
        || !Objects.equals(operation.computeResult(write.id(), change.before()), change.after())) {
      throw new PromiseViolation("P6: %s is not the effect of %s", change, write);
    }
    add(
        change.key(),
        new Access(
            write,
            write.startTime(),
            write.endTime(),
            true,
            position -> position == changePosition));
  }

  private void checkKey(ItemKey key, List<Access> accesses) {
    accesses.sort(Comparator.comparingLong(Access::startTime));
    var states = getStates(key);
    var running = new PriorityQueue<>(Comparator.comparingLong(Completion::time));
    var latest = new Completion(0, 0, "the start");
    for (Access access : accesses) {
      while (!running.isEmpty() && running.element().time < access.startTime) {
        Completion completion = running.remove();
        latest = completion.position > latest.position ? completion : latest;
      }
      int position = latest.position + (access.isWrite ? 1 : 0);
      while (position < states.size() && !access.matches.test(position)) {
        position++;
      }
      if (position == states.size()) {
        throw new PromiseViolation(
            "P6: %s cannot follow %s, which saw %s",
            access.source, latest.source, states.get(latest.position));
      }
      running.add(new Completion(access.endTime, position, access.source));
    }
  }

  private List<@Nullable VersionedItem> getStates(ItemKey key) {
    return statesByKey.computeIfAbsent(key, changelog::listStates);
  }

  private void add(ItemKey key, Access access) {
    accessesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(access);
  }
}
