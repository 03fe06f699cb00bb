package io.lodestar.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One {@code long} for each window of consecutive offsets of each bucket, initially zero.
 * Thread-safe.
 */
final class Windows {
  private final LongArrayList[] buckets;

  Windows(int bucketCount) {
    buckets = new LongArrayList[bucketCount];
    Arrays.setAll(buckets, _ -> new LongArrayList());
  }

  void addValue(int bucket, int window, long value) {
    LongArrayList values = buckets[bucket];
    synchronized (values) {
      ensureWindow(values, window);
      values.elements()[window] += value;
    }
  }

  void addAll(Windows other) {
    long[][] values = other.copyValues();
    for (int bucket = 0; bucket < values.length; bucket++) {
      for (int window = 0; window < values[bucket].length; window++) {
        addValue(bucket, window, values[bucket][window]);
      }
    }
  }

  /** Stores {@code value} if the window has none, and returns whether the window now holds it. */
  boolean storeOrCompareValue(int bucket, int window, long value) {
    LongArrayList values = buckets[bucket];
    synchronized (values) {
      ensureWindow(values, window);
      if (values.getLong(window) == 0) {
        values.set(window, value);
      }
      return values.getLong(window) == value;
    }
  }

  private static void ensureWindow(LongArrayList values, int window) {
    while (values.size() <= window) {
      values.add(0);
    }
  }

  long[][] copyValues() {
    long[][] copy = new long[buckets.length][];
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      LongArrayList values = buckets[bucket];
      synchronized (values) {
        copy[bucket] = values.toLongArray();
      }
    }
    return copy;
  }
}
