package io.lodestar.testkit.simulation.fault;

import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * Sends bursts of requests whose timeouts range from 1 ms to 4 s. They expire in every queue, and
 * between other writes of their session.
 */
final class Bursts {
  private static final int MAX_TIMEOUT_BITS = 12;
  private static final int MAX_PENDING_COUNT = 300;

  /** No other load uses the shops from here on. */
  private static final long FIRST_SHOP = 2000;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final RecordingClient client;
  private boolean stopped;

  Bursts(Simulation simulation, Workload workload) {
    this.simulation = simulation;
    random = simulation.getRandom().split();
    client = workload.addClient(Duration.ofMillis(1 << MAX_TIMEOUT_BITS));
    submitBurst();
  }

  void stop() {
    stopped = true;
  }

  private void submitBurst() {
    if (stopped) {
      return;
    }
    for (int remaining = random.nextInt(100);
        remaining > 0 && client.getPendingCount() < MAX_PENDING_COUNT;
        remaining--) {
      if (random.nextInt(4) == 0) {
        client.setRequestTimeout(Duration.ofMillis(1L << random.nextInt(MAX_TIMEOUT_BITS + 1)));
      }
      var key = new ItemKey(FIRST_SHOP + random.nextInt(100), random.nextInt(3));
      if (random.nextInt(4) == 0) {
        client.lookup(key);
      } else {
        client.write(new Operation(Operation.Kind.ADD_STOCK, key, 1, ""));
      }
    }
    simulation.schedule(Duration.ofMillis(random.nextInt(1000)), this::submitBurst);
  }
}
