package io.lodestar.check.load;

import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Draws requests. Half of them go to 32 hot keys, so that clients conflict. Thread-safe. */
final class RequestGenerator {
  static final int OWNER_COUNT = 1000;
  static final int ITEMS_PER_OWNER = 4;

  private static final int HOT_OWNER_COUNT = 8;

  private final Map<Key, Long> knownVersions = new ConcurrentHashMap<>();

  static <T> T pickElement(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  /** Notes a version, on which later writes can be conditional. */
  void setKnownVersion(Key key, long version) {
    knownVersions.put(key, version);
  }

  Key drawKey() {
    Random random = ThreadLocalRandom.current();
    return new Key(
        random.nextInt(random.nextBoolean() ? HOT_OWNER_COUNT : OWNER_COUNT),
        random.nextInt(ITEMS_PER_OWNER));
  }

  /**
   * Returns one operation or a batch. A batch starts with no delete, so its changes show its id.
   */
  List<Operation> drawWrite() {
    Random random = ThreadLocalRandom.current();
    Key key = drawKey();
    List<Operation> operations = new ArrayList<>(List.of(drawOperation(key)));
    if (operations.getFirst().kind() != Operation.Kind.DELETE && random.nextInt(5) == 0) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        operations.add(drawOperation(new Key(key.owner(), random.nextInt(ITEMS_PER_OWNER))));
      }
    }
    return operations;
  }

  private Operation drawOperation(Key key) {
    Random random = ThreadLocalRandom.current();
    long amount = random.nextInt(1, 6);
    long version = knownVersions.getOrDefault(key, 0L);
    return switch (random.nextInt(16)) {
      case 0 -> new Operation(Operation.Kind.UPSERT, key, 2 * amount, Operation.Condition.NONE, 0);
      case 1 ->
          new Operation(Operation.Kind.UPSERT, key, 2 * amount, Operation.Condition.ABSENT, 0);
      case 2 ->
          new Operation(
              Operation.Kind.UPSERT, key, amount, Operation.Condition.VERSION_EQUALS, version);
      case 3 -> new Operation(Operation.Kind.DELETE, key, 0, Operation.Condition.NONE, 0);
      case 4 ->
          new Operation(Operation.Kind.DELETE, key, 0, Operation.Condition.VERSION_EQUALS, version);
      case 5 -> new Operation(Operation.Kind.SET_NOTE, key, 0, Operation.Condition.EXISTS, 0);
      case 6, 7, 8 -> new Operation(Operation.Kind.SET_NOTE, key, 0, Operation.Condition.NONE, 0);
      case 9, 10, 11 ->
          new Operation(Operation.Kind.ADD_STOCK, key, amount, Operation.Condition.NONE, 0);
      default ->
          new Operation(
              Operation.Kind.ADD_STOCK, key, -amount, Operation.Condition.STOCK_AT_LEAST, amount);
    };
  }
}
