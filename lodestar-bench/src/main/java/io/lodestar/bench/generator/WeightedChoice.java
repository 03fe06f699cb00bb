package io.lodestar.bench.generator;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws an index with a probability proportional to its weight. */
public final class WeightedChoice {
  private final double[] cumulativeWeights;

  public WeightedChoice(double[] weights) {
    cumulativeWeights = weights.clone();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  public int drawIndex(SplittableRandom random) {
    int last = cumulativeWeights.length - 1;
    double value = random.nextDouble() * cumulativeWeights[last];
    int index = 0;
    while (index < last && value >= cumulativeWeights[index]) {
      index++;
    }
    return index;
  }
}
