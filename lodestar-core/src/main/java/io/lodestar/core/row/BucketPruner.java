package io.lodestar.core.row;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the buckets that can hold the rows of a filter. */
public final class BucketPruner {
  /** Bounds the hashing for a composite bucket key, whose lists multiply. */
  private static final long MAX_KEY_COUNT = 1 << 20;

  private BucketPruner() {}

  /**
   * Returns ascending buckets: all, unless {@code filter} has an equality or an {@link InList} for
   * every column of the bucket key.
   */
  public static List<Integer> findBuckets(
      Schema schema, int bucketCount, List<? extends ColumnPredicate> filter) {
    List<List<byte[]>> columnCells = new ArrayList<>();
    long keyCount = 1;
    for (int slot = 0; slot < schema.getBucketKeyColumnCount(); slot++) {
      List<byte[]> cells = findKeyCells(schema, schema.getKeyColumn(slot), filter);
      keyCount =
          LongMath.saturatedMultiply(keyCount, cells == null ? Long.MAX_VALUE : cells.size());
      columnCells.add(cells == null ? List.of() : cells);
    }
    if (keyCount > MAX_KEY_COUNT) {
      return IntStream.range(0, bucketCount).boxed().toList();
    }
    BitSet buckets = new BitSet();
    ByteWriter key = new ByteWriter();
    for (List<byte[]> cells : Lists.cartesianProduct(columnCells)) {
      key.clear();
      cells.forEach(key::writeBytes);
      buckets.set(
          Schema.getBucket(schema.hashBucketKey(key.getArray(), 0, key.getLength()), bucketCount));
    }
    return buckets.stream().boxed().toList();
  }

  /**
   * Returns whether {@code filter} has an equality or a list for every column of the bucket key.
   */
  public static boolean selectsKeys(Schema schema, List<? extends ColumnPredicate> filter) {
    return IntStream.range(0, schema.getBucketKeyColumnCount())
        .allMatch(slot -> findKeyCells(schema, schema.getKeyColumn(slot), filter) != null);
  }

  /** Returns the shortest list of constants that {@code filter} has for {@code column}, or null. */
  private static @Nullable List<byte[]> findKeyCells(
      Schema schema, int column, List<? extends ColumnPredicate> filter) {
    List<byte[]> shortest = null;
    for (ColumnPredicate predicate : filter) {
      List<byte[]> cells = predicate.column() == column ? getConstants(predicate) : null;
      if (cells != null && (shortest == null || cells.size() < shortest.size())) {
        shortest = cells;
      }
    }
    return shortest == null
        ? null
        : shortest.stream().map(cell -> toKeyCell(schema.getType(column), cell)).toList();
  }

  private static @Nullable List<byte[]> getConstants(ColumnPredicate predicate) {
    if (predicate instanceof Comparison comparison) {
      return comparison.operator() == Comparison.Operator.EQUAL ? List.of(comparison.cell()) : null;
    }
    return ((InList) predicate).cells();
  }

  /** A key holds -0.0 as 0.0, whose bytes are all zero. */
  private static byte[] toKeyCell(DataType type, byte[] cell) {
    boolean isZero =
        switch (type.kind()) {
          case FLOAT -> Cells.getFloat(cell, 0) == 0;
          case DOUBLE -> Cells.getDouble(cell, 0) == 0;
          default -> false;
        };
    return isZero ? new byte[cell.length] : cell;
  }
}
