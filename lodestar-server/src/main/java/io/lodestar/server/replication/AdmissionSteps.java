package io.lodestar.server.replication;

import java.util.function.BooleanSupplier;

/** Runs the work that passes a shard's received writes to their leaders. */
public interface AdmissionSteps {
  /**
   * Adds {@code step}, which does one short piece of work and returns whether more is left.
   *
   * @return a request to repeat the step, in later tasks, until it returns false
   */
  Runnable addStep(BooleanSupplier step);
}
