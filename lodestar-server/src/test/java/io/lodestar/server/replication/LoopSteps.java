package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/** Runs each requested step to its end, in one task of {@code loop}. */
public record LoopSteps(EventLoop loop) implements AdmissionSteps {
  @Override
  public Runnable addStep(BooleanSupplier step) {
    return () -> loop.execute(() -> repeatStep(step));
  }

  private static void repeatStep(BooleanSupplier step) {
    boolean hasMore;
    do {
      hasMore = step.getAsBoolean();
    } while (hasMore);
  }
}
