package io.lodestar.testkit.transaction;

import io.lodestar.testkit.transaction.StockOperation.Condition;
import io.lodestar.testkit.transaction.StockOperation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws transactions on {@code keyCount} rows of each table. Low ids are far more popular, and the
 * stock stays near the bounds of the conditions, so that pending transactions decide them.
 */
public record TransactionGenerator(int tableCount, int keyCount) {
  private static final int MAX_STOCK = 20;
  private static final List<Condition> CONDITIONS = List.of(Condition.values());

  public List<StockOperation> drawTransaction(RandomGenerator random) {
    int minCount = random.nextInt(50) == 0 ? random.nextInt(10, 99) : random.nextInt(1, 7);
    // Long transactions would never apply with a condition on each operation.
    double conditionProbability = Math.min(1, 3.0 / minCount);
    boolean addsOnly = random.nextInt(4) > 0;
    List<StockOperation> operations = new ArrayList<>();
    while (operations.size() < minCount) {
      StockOperation operation = drawOperation(random, addsOnly, conditionProbability);
      operations.add(operation);
      if (!addsOnly && random.nextInt(10) == 0) {
        operations.add(new StockOperation(operation.key(), Kind.DELETE, 0, Condition.NONE, 0));
      }
    }
    return List.copyOf(operations);
  }

  /** Draws an operation for a plain write. */
  public StockOperation drawWrite(RandomGenerator random) {
    return drawOperation(random, random.nextBoolean(), 0.5);
  }

  public StockKey drawKey(RandomGenerator random) {
    return new StockKey(
        random.nextInt(tableCount), (long) (keyCount * Math.pow(random.nextDouble(), 3)));
  }

  private StockOperation drawOperation(
      RandomGenerator random, boolean addsOnly, double conditionProbability) {
    StockKey key = drawKey(random);
    boolean hasCondition = random.nextDouble() < conditionProbability;
    if (!addsOnly && random.nextBoolean()) {
      return new StockOperation(
          key,
          random.nextBoolean() ? Kind.SET : Kind.UPSERT,
          // Near the limit, pending increments decide whether another overflows.
          random.nextInt(50) == 0 ? Long.MAX_VALUE - 3 : random.nextInt(MAX_STOCK),
          hasCondition && random.nextInt(3) == 0
              ? CONDITIONS.get(random.nextInt(CONDITIONS.size()))
              : Condition.NONE,
          MAX_STOCK / 2);
    }
    long amount = random.nextInt(1, 4);
    if (random.nextBoolean()) {
      return new StockOperation(
          key, Kind.ADD, -amount, hasCondition ? Condition.AT_LEAST : Condition.NONE, amount);
    }
    return new StockOperation(
        key,
        Kind.ADD,
        amount,
        hasCondition && random.nextInt(3) == 0 ? Condition.AT_MOST : Condition.NONE,
        MAX_STOCK - amount);
  }
}
