package io.lodestar.testkit.simulation.check;

import java.util.Comparator;

/** A primary key of the simulated table. Items of one shop share a bucket. */
public record ItemKey(long shop, long item) implements Comparable<ItemKey> {
  private static final Comparator<ItemKey> ORDER =
      Comparator.comparingLong(ItemKey::shop).thenComparingLong(ItemKey::item);

  @Override
  public int compareTo(ItemKey other) {
    return ORDER.compare(this, other);
  }
}
