package io.lodestar.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table and its traffic.
 *
 * @param weight the table's share of the requests, relative to the other tables
 * @param burstWeight the weight during a burst, or null for {@code weight}
 * @param perTransaction if positive, the number of this table's writes in each transaction, which
 *     replaces the weights
 * @param sharedKeys how many of those writes have the same key in every transaction
 * @param keys the number of rows to preload, which are the keys that the distribution draws from
 * @param sortedPreload whether the preload follows the order that the store loads fastest
 * @param projections named column lists; each also includes the key and the write id
 */
public record WorkloadTable(
    String name,
    double weight,
    @Nullable Double burstWeight,
    int perTransaction,
    int sharedKeys,
    long keys,
    boolean sortedPreload,
    int buckets,
    int replicas,
    Map<String, String> options,
    List<ColumnSpec> columns,
    Distribution distribution,
    List<Operation> operations,
    Map<String, List<String>> projections,
    List<HistoryQuery> historyQueries) {

  public static final long MAX_KEY_COUNT = 4_000_000_000L;
  public static final int MAX_OPERATION_COUNT = 15;

  public WorkloadTable {
    checkArgument(weight > 0, "weight=%s must be positive", weight);
    checkArgument(
        burstWeight == null || burstWeight > 0, "burst_weight=%s must be positive", burstWeight);
    checkArgument(
        keys >= 1 && keys <= MAX_KEY_COUNT,
        "keys=%s must be between 1 and %s",
        keys,
        MAX_KEY_COUNT);
    checkArgument(
        sharedKeys >= 0 && sharedKeys <= perTransaction && perTransaction <= keys,
        "shared_keys=%s, per_transaction=%s and keys=%s must ascend from 0",
        sharedKeys,
        perTransaction,
        keys);
    checkArgument(
        operations.stream().filter(each -> each.type() == Operation.Type.INCREMENT).count() <= 1,
        "a table can have one operation of type increment");
    checkArgument(buckets >= 1, "buckets=%s must be at least 1", buckets);
    checkArgument(
        !operations.isEmpty() && operations.size() <= MAX_OPERATION_COUNT,
        "a table needs 1 to %s operations",
        MAX_OPERATION_COUNT);
  }

  /** How keys are chosen. A zero {@code hotSetInterval} keeps the same hot keys. */
  public record Distribution(Shape type, double exponent, Duration hotSetInterval) {
    /** The shape of the distribution. */
    public enum Shape {
      ZIPF,
      UNIFORM,
      SEQUENTIAL
    }

    public Distribution {
      checkArgument(exponent > 0, "exponent=%s must be positive", exponent);
    }
  }

  /** The predicate {@code column >= atLeast}. */
  public record Condition(String column, long atLeast) {}

  /**
   * One kind of write. Only updates and increments use {@code set}, {@code add} and {@code
   * require}.
   */
  public record Operation(
      Type type,
      double weight,
      List<String> set,
      Map<String, Long> add,
      @Nullable Condition require) {
    /**
     * An insert is an upsert of a key that no write has used before. An increment is an update that
     * only adds, and so sets no write id: concurrent transactions can share its row.
     */
    public enum Type {
      INSERT,
      UPSERT,
      UPDATE,
      INCREMENT,
      DELETE
    }

    public Operation {
      checkArgument(weight > 0, "weight=%s must be positive", weight);
      checkArgument(
          type != Type.INCREMENT || (set.isEmpty() && !add.isEmpty() && require != null),
          "type increment needs add and require, and takes no set");
      checkArgument(
          type == Type.UPDATE
              || type == Type.INCREMENT
              || (set.isEmpty() && add.isEmpty() && require == null),
          "set, add and require apply only to the types update and increment");
    }
  }

  /** Counts the rows that satisfy {@code where}, and sums a column, as of an offset vector. */
  public record HistoryQuery(Duration every, Condition where, String sum) {
    public HistoryQuery {
      checkArgument(every.isPositive(), "every must be positive");
    }
  }

  public double getWeight(boolean isBurst) {
    if (perTransaction > 0) {
      return perTransaction;
    }
    return isBurst && burstWeight != null ? burstWeight : weight;
  }

  public double getAverageRowByteCount() {
    return columns.stream().mapToDouble(ColumnSpec::getAverageByteCount).sum();
  }

  /** Returns the fraction of the table's writes that insert a new key. */
  public double getInsertShare() {
    return operations.stream()
            .filter(operation -> operation.type() == Operation.Type.INSERT)
            .mapToDouble(Operation::weight)
            .sum()
        / operations.stream().mapToDouble(Operation::weight).sum();
  }
}
