package io.lodestar.bench.generator;

import java.util.SplittableRandom;

/** Draws exact Zipf ranks in constant time and memory, by rejection-inversion. Thread-safe. */
public final class ZipfSampler {
  private final long rankCount;
  private final double exponent;
  private final double integralStart;
  private final double integralEnd;

  /** A candidate at most this far below its rank is accepted without evaluating the density. */
  private final double acceptedDistance;

  public ZipfSampler(long rankCount, double exponent) {
    this.rankCount = rankCount;
    // The integral has a removable singularity at 1.
    this.exponent = Math.abs(exponent - 1) < 1e-6 ? 1 + 1e-6 : exponent;
    integralStart = integrateDensity(1.5) - 1;
    integralEnd = integrateDensity(rankCount + 0.5);
    acceptedDistance = 2 - invertIntegral(integrateDensity(2.5) - Math.pow(2, -this.exponent));
  }

  /** Returns a rank from 0, the most frequent, to {@code rankCount - 1}. */
  public long drawRank(SplittableRandom random) {
    while (true) {
      double area = integralStart + random.nextDouble() * (integralEnd - integralStart);
      double candidate = invertIntegral(area);
      long rank = Math.clamp((long) (candidate + 0.5), 1, rankCount);
      if (rank - candidate <= acceptedDistance
          || area >= integrateDensity(rank + 0.5) - Math.pow((double) rank, -exponent)) {
        return rank - 1;
      }
    }
  }

  private double integrateDensity(double x) {
    return Math.pow(x, 1 - exponent) / (1 - exponent);
  }

  private double invertIntegral(double area) {
    return Math.pow(area * (1 - exponent), 1 / (1 - exponent));
  }
}
