package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.Event.WriteAttempt;
import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.VersionedItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The documented semantics of a write. */
final class WriteModel {
  /** The status, and for an applied write each operation's after-image, which a delete lacks. */
  record Evaluation(Outcome.Status status, List<Optional<Item>> afterImages) {}

  private WriteModel() {}

  /** Evaluates {@code write} on the rows after the changes below {@code endOffset}. */
  static Evaluation evaluateWrite(WriteAttempt write, BucketLog bucket, long endOffset) {
    Map<Key, @Nullable VersionedItem> writtenRows = new HashMap<>();
    List<Optional<Item>> afterImages = new ArrayList<>();
    for (Operation operation : write.operations()) {
      Key key = operation.key();
      VersionedItem row =
          writtenRows.containsKey(key) ? writtenRows.get(key) : bucket.findRow(key, endOffset);
      if (!testCondition(operation, row)) {
        return new Evaluation(Outcome.Status.CONDITION_FAILED, List.of());
      }
      if (operation.kind() == Operation.Kind.DELETE && row == null) {
        return new Evaluation(Outcome.Status.NOT_FOUND, List.of());
      }
      Long stock = row == null ? null : row.item().stock();
      Item after =
          switch (operation.kind()) {
            case UPSERT -> new Item(key, write.writeId(), operation.amount(), operation.note());
            case ADD_STOCK ->
                new Item(
                    key,
                    write.writeId(),
                    (stock == null ? 0 : stock) + operation.amount(),
                    row == null ? null : row.item().note());
            case SET_NOTE ->
                new Item(
                    key,
                    write.writeId(),
                    stock,
                    Objects.requireNonNullElseGet(
                        operation.note(), () -> Operation.createNote(write.writeId())));
            case DELETE -> null;
          };
      writtenRows.put(
          key, after == null ? null : new VersionedItem(after, endOffset + afterImages.size()));
      afterImages.add(Optional.ofNullable(after));
    }
    return new Evaluation(Outcome.Status.APPLIED, afterImages);
  }

  private static boolean testCondition(Operation operation, @Nullable VersionedItem row) {
    return switch (operation.condition()) {
      case NONE -> true;
      case EXISTS -> row != null;
      case ABSENT -> row == null;
      case VERSION_EQUALS -> row != null && row.version() == operation.operand();
      case STOCK_AT_LEAST ->
          row != null && row.item().stock() != null && row.item().stock() >= operation.operand();
    };
  }
}
