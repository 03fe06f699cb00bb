package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndpointSelectorTest {
  private static final Duration SLOW_LATENCY = Duration.ofSeconds(2);

  private final BitSet failedEndpoints = new BitSet();
  private final ArrayDeque<Runnable> probes = new ArrayDeque<>();
  private long nowNanos;
  private final EndpointSelector selector =
      new EndpointSelector(
          3, 1, SLOW_LATENCY, index -> !failedEndpoints.get(index), probes::add, () -> nowNanos);

  @Test
  void requestsRotateWithoutProbes() {
    assertThat(selectEndpoints(4, selector::selectForRequest)).containsExactly(1, 2, 0, 1);
    assertThat(probes).isEmpty();
  }

  @Test
  void failedEndpointIsSkippedUntilProbeSucceeds() {
    failedEndpoints.set(2);
    selector.recordFailure(2);
    assertThat(selectEndpoints(6, selector::selectForRequest)).containsOnly(0, 1);
    assertThat(probes).isEmpty();

    for (boolean hasFailed : List.of(true, false)) {
      failedEndpoints.set(2, hasFailed);
      nowNanos += EndpointSelector.PROBE_INTERVAL_NANOS;
      assertThat(selectEndpoints(6, selector::selectForRequest)).containsOnly(0, 1);
      assertThat(probes).hasSize(1);
      probes.remove().run();
    }
    assertThat(selectEndpoints(3, selector::selectForRequest)).containsOnly(0, 1, 2);
  }

  @Test
  void clientsAvoidEndpointWhoseProbeIsSlow() {
    assertThat(selectEndpoints(3, selector::selectForClient)).containsExactly(1, 2, 0);
    Runnable slowProbe = probes.remove();
    probes.forEach(Runnable::run);
    nowNanos += SLOW_LATENCY.toNanos() + 1;

    assertThat(selectEndpoints(6, selector::selectForClient)).containsOnly(0, 2);
    slowProbe.run();
    assertThat(selectEndpoints(6, selector::selectForClient)).containsOnly(0, 2);
  }

  @Test
  void allEndpointsAreUsedIfAllHaveFailed() {
    IntStream.range(0, 3).forEach(selector::recordFailure);
    assertThat(selectEndpoints(3, selector::selectForRequest)).containsOnly(0, 1, 2);
  }

  private static List<Integer> selectEndpoints(int count, IntSupplier selection) {
    return IntStream.generate(selection).limit(count).boxed().toList();
  }
}
