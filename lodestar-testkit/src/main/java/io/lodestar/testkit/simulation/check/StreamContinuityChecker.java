package io.lodestar.testkit.simulation.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * P3: each reader gets a bucket's changes in order, with no gap or duplicate, all readers get the
 * same changes, and each before-image is the key's prior after-image.
 */
final class StreamContinuityChecker {
  private StreamContinuityChecker() {}

  static void checkDelivery(ItemChange change, long expectedOffset, ItemChange firstDelivered) {
    if (change.offset() != expectedOffset) {
      throw new PromiseViolation("P3: a reader at offset %d got %s", expectedOffset, change);
    }
    if (!change.equals(firstDelivered)) {
      throw new PromiseViolation("P3: one reader got %s, and another %s", firstDelivered, change);
    }
  }

  static void check(StreamedChangelog changelog) {
    for (List<ItemChange> changes : changelog.changesByBucket.values()) {
      Map<ItemKey, @Nullable Item> rows = new HashMap<>();
      long timestampMicros = Long.MIN_VALUE;
      long offset = 0;
      for (ItemChange change : changes) {
        if (change.offset() != offset++) {
          throw new PromiseViolation("P3: no stream delivered the change before %s", change);
        }
        Item previous = rows.put(change.key(), change.after());
        if (!Objects.equals(previous, change.before())) {
          throw new PromiseViolation("P3: %s follows the after-image %s", change, previous);
        }
        if (change.timestampMicros() < timestampMicros) {
          throw new PromiseViolation("P3: %s follows the timestamp %d", change, timestampMicros);
        }
        timestampMicros = change.timestampMicros();
      }
    }
  }
}
