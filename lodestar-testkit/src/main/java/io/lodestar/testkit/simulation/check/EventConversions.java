package io.lodestar.testkit.simulation.check;

import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation.Condition;
import io.lodestar.testkit.event.Operation.Kind;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.simulation.check.ClientHistory.LookupRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the simulator's records to the events that the checkers take. */
final class EventConversions {
  private EventConversions() {}

  static Key toKey(ItemKey key) {
    return new Key(key.shop(), key.item());
  }

  static StreamedChange toChange(ItemChange change) {
    return new StreamedChange(
        change.bucket(),
        change.offset(),
        change.timestampMicros(),
        change.before() == null ? null : toItem(change.key(), change.before()),
        change.after() == null ? null : toItem(change.key(), change.after()));
  }

  static Event.Lookup toLookup(LookupRecord lookup) {
    return new Event.Lookup(
        "client",
        lookup.startTime(),
        lookup.endTime(),
        toKey(lookup.key()),
        toRow(lookup.key(), lookup.row()));
  }

  static Map<Key, io.lodestar.testkit.event.VersionedItem> toRows(
      Map<ItemKey, VersionedItem> rows) {
    Map<Key, io.lodestar.testkit.event.VersionedItem> converted = new HashMap<>();
    rows.forEach((key, row) -> converted.compute(toKey(key), (_, _) -> toRow(key, row)));
    return converted;
  }

  static Event.WriteAttempt toAttempt(WriteRecord write) {
    Outcome outcome =
        switch (write.outcome()) {
          case APPLIED -> new Outcome(Outcome.Status.APPLIED, write.offset());
          case NOT_APPLICABLE ->
              new Outcome(
                  write.getFirstOperation().kind() == Operation.Kind.DELETE
                      ? Outcome.Status.NOT_FOUND
                      : Outcome.Status.CONDITION_FAILED,
                  -1);
          case REFUSED -> Outcome.REJECTED;
          case UNKNOWN -> Outcome.UNKNOWN;
        };
    return new Event.WriteAttempt(
        write.client(),
        write.startTime(),
        write.endTime(),
        write.id(),
        write.operations().stream().map(EventConversions::toOperation).toList(),
        /* ordered= */ true,
        outcome);
  }

  private static io.lodestar.testkit.event.Operation toOperation(Operation operation) {
    Kind kind =
        switch (operation.kind()) {
          case UPSERT, INSERT -> Kind.UPSERT;
          case SET_NOTE, SET_NOTE_IF_VERSION -> Kind.SET_NOTE;
          case ADD_STOCK, RESERVE_STOCK -> Kind.ADD_STOCK;
          case DELETE -> Kind.DELETE;
        };
    Condition condition =
        switch (operation.kind()) {
          case UPSERT, SET_NOTE, ADD_STOCK, DELETE -> Condition.NONE;
          case INSERT -> Condition.ABSENT;
          case RESERVE_STOCK -> Condition.STOCK_AT_LEAST;
          case SET_NOTE_IF_VERSION -> Condition.VERSION_EQUALS;
        };
    long argument = operation.argument();
    long amount = operation.kind() == Operation.Kind.RESERVE_STOCK ? -argument : argument;
    return new io.lodestar.testkit.event.Operation(
        kind, toKey(operation.key()), amount, condition, argument, operation.note());
  }

  private static io.lodestar.testkit.event.@Nullable VersionedItem toRow(
      ItemKey key, @Nullable VersionedItem row) {
    return row == null
        ? null
        : new io.lodestar.testkit.event.VersionedItem(toItem(key, row.item()), row.version());
  }

  private static io.lodestar.testkit.event.Item toItem(ItemKey key, Item item) {
    return new io.lodestar.testkit.event.Item(
        toKey(key), item.writeId(), item.stock(), item.note());
  }
}
