package io.lodestar.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestGateTest {
  private static final int BODY_BYTES = 5000;
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RequestGate gate = new RequestGate(0);

  /** Five requests arrive per millisecond, and one is served. */
  @Test
  void overloadKeepsTheServerBusyAndTheWaitBelowHalfOfTheTimeout() {
    var startTimes = new ArrayDeque<Long>();
    for (long nowNanos = 0; nowNanos < 5 * TIMEOUT_NANOS; nowNanos += MILLISECOND) {
      for (int arrival = 0; arrival < 5; arrival++) {
        if (gate.tryStartRequest(BODY_BYTES, TIMEOUT_NANOS, nowNanos)) {
          startTimes.add(nowNanos);
        }
      }
      assertThat(startTimes).isNotEmpty();
      assertThat(nowNanos - startTimes.getFirst()).isLessThan(TIMEOUT_NANOS / 2);
      gate.finishRequest(BODY_BYTES, true, startTimes.removeFirst(), nowNanos);
    }
  }

  @Test
  void stallOfAllRequestsAdmitsLittleMore() {
    int admittedCount = 0;
    for (long nowNanos = 0; nowNanos < TIMEOUT_NANOS; nowNanos += MILLISECOND) {
      admittedCount += gate.tryStartRequest(BODY_BYTES, TIMEOUT_NANOS, nowNanos) ? 1 : 0;
    }
    assertThat(admittedCount).as("requests of the first 125 ms").isEqualTo(126);
  }

  @Test
  void requestsOfAStalledBucketCauseNoRefusal() {
    for (long nowNanos = 0; nowNanos < TIMEOUT_NANOS; nowNanos += MILLISECOND) {
      for (int arrival = 0; arrival < 5; arrival++) {
        assertThat(gate.tryStartRequest(BODY_BYTES, TIMEOUT_NANOS, nowNanos)).isTrue();
      }
      gate.finishRequest(BODY_BYTES, true, nowNanos - MILLISECOND, nowNanos);
    }
  }
}
