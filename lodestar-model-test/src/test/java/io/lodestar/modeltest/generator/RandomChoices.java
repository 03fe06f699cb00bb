package io.lodestar.modeltest.generator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Random selection from lists. */
public final class RandomChoices {
  private RandomChoices() {}

  /** Returns a generator that depends only on {@code seed} and {@code purpose}. */
  public static Random createRandom(long seed, String purpose) {
    return new Random(new SplittableRandom((seed << 32) + purpose.hashCode()).nextLong());
  }

  public static boolean drawChance(Random random, double probability) {
    return random.nextDouble() < probability;
  }

  public static <T> T pickOne(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a subset in random order, often a small one. It is empty only if the list is. */
  public static <T> List<T> pickSome(Random random, List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    int maxCount = random.nextBoolean() ? Math.min(3, elements.size()) : elements.size();
    return elements.isEmpty() ? shuffled : shuffled.subList(0, 1 + random.nextInt(maxCount));
  }
}
