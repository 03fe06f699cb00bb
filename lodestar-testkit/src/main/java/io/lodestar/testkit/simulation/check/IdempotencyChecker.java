package io.lodestar.testkit.simulation.check;

import io.lodestar.client.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * P5 for idempotency keys: a key makes at most one change, and a repetition gets the original
 * result. Only after a loss may it get an unknown outcome instead.
 */
public final class IdempotencyChecker {
  private record Attempt(WriteResult result, long startNanos, long endNanos) {}

  /**
   * A loss of all but one replica.
   *
   * @param partitionNanos when the survivor was cut off
   * @param stepDownNanos when it had stopped leading at the latest
   * @param lossNanos when the other replicas were destroyed
   */
  public record DataLoss(long partitionNanos, long stepDownNanos, long lossNanos) {}

  private record KeyHistory(long startNanos, List<Attempt> attempts) {}

  private static final DataLoss NO_LOSS = new DataLoss(-1, -1, -1);

  /** Under load and without faults, every replica has logged a key's commit after this time. */
  private static final long MAX_COMMIT_RECORD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final List<KeyHistory> keys = new ArrayList<>();
  private final List<Integer> refusedKeys = new ArrayList<>();
  private DataLoss loss = NO_LOSS;
  private boolean allowsUnknownKeys;

  /** Returns the number of a new key. */
  public int addKey(long nowNanos) {
    keys.add(new KeyHistory(nowNanos, new ArrayList<>()));
    return keys.size() - 1;
  }

  public void recordResult(int key, WriteResult result, long startNanos, long endNanos) {
    keys.get(key).attempts().add(new Attempt(result, startNanos, endNanos));
  }

  public void recordLostKeyRefusal(int key) {
    refusedKeys.add(key);
  }

  /** Lets keys that never get a result have an unknown outcome, as after any declared loss. */
  public void allowUnknownKeys() {
    allowsUnknownKeys = true;
  }

  public void recordDataLoss(DataLoss dataLoss) {
    loss = dataLoss;
  }

  /** Checks all keys against the changes that they made in the final changelog. */
  public void checkChanges(Map<Integer, List<WriteResult>> changesByKey) {
    if (changesByKey.isEmpty() && loss.equals(NO_LOSS)) {
      throw new AssertionError("liveness: none of " + keys.size() + " keyed writes was applied");
    }
    for (int key = 0; key < keys.size(); key++) {
      checkKey(key, changesByKey.getOrDefault(key, List.of()));
    }
    for (int key : refusedKeys) {
      if (!mayBeUnknown(keys.get(key))) {
        throw new PromiseViolation(
            "P5: key %d became unknown although its entry survived: %s", key, keys.get(key));
      }
    }
  }

  private boolean mayBeUnknown(KeyHistory history) {
    if (history.attempts().isEmpty()) {
      return allowsUnknownKeys || !loss.equals(NO_LOSS);
    }
    return !loss.equals(NO_LOSS)
        && history.attempts().getFirst().endNanos()
            > loss.partitionNanos() - MAX_COMMIT_RECORD_DELAY_NANOS;
  }

  private void checkKey(int key, List<WriteResult> changes) {
    if (changes.size() > 1) {
      throw new PromiseViolation("P5: key %d was applied more than once: %s", key, changes);
    }
    KeyHistory history = keys.get(key);
    for (Attempt attempt : history.attempts()) {
      Attempt original = history.attempts().getFirst();
      // The survivor may have logged an attempt of its own, which the loss then makes the real one.
      boolean mayBeInBothLogs =
          history.startNanos() <= loss.stepDownNanos()
              && original.endNanos() >= loss.partitionNanos()
              && original.startNanos() <= loss.lossNanos()
              && attempt.endNanos() > loss.lossNanos();
      boolean differs = !attempt.result().equals(original.result());
      if (differs && !mayBeInBothLogs) {
        throw new PromiseViolation("P5: key %d got %s after %s", key, attempt, original);
      }
      List<WriteResult> expected =
          attempt.result().isApplied() ? List.of(attempt.result()) : List.of();
      if ((differs || attempt.startNanos() > loss.lossNanos()) && !changes.equals(expected)) {
        throw new PromiseViolation(
            "P5: key %d got %s, but made the changes %s", key, attempt, changes);
      }
    }
  }
}
