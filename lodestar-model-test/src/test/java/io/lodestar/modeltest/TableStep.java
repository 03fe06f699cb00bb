package io.lodestar.modeltest;

import io.lodestar.modeltest.harness.RandomTable;
import java.util.Random;

/**
 * A named check of one table.
 *
 * @param frequency how often it runs for each seed and phase; below 1, the probability that it does
 */
record TableStep(String name, double frequency, Check check) {
  /** Throws if the product and the model disagree. */
  interface Check {
    void run(RandomTable table, Random random) throws Exception;
  }

  void runChecks(RandomTable table, Random random) throws Exception {
    for (int remaining = (int) (frequency + random.nextDouble()); remaining > 0; remaining--) {
      check.run(table, random);
    }
  }
}
