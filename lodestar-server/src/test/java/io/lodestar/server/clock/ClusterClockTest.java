package io.lodestar.server.clock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.clock.ClusterClock.Reading;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long MINUTE_MICROS = 60_000_000;

  private long wallMicros = START_MICROS;
  private long monotonicMicros;
  private final ClusterClock clock =
      new ClusterClock(
          Reflection.newProxy(
              EventLoop.class,
              (_, method, _) ->
                  method.getName().equals("getNanoTime") ? 1000 * monotonicMicros : wallMicros));

  @Test
  void agreementHoldsForLimitedTime() {
    assertThat(clock.readTime()).isEqualTo(new Reading(0, false));
    clock.setAgreedOffset(START_MICROS);

    monotonicMicros = 19 * MINUTE_MICROS;
    clock.offerMinOffset(0);
    assertThat(clock.readTime()).isEqualTo(new Reading(START_MICROS + monotonicMicros, true));
    monotonicMicros = 21 * MINUTE_MICROS;
    assertThat(clock.readTime()).isEqualTo(new Reading(START_MICROS + monotonicMicros, false));
  }

  @Test
  void suspendLeavesOnlyLowerBound() {
    clock.setAgreedOffset(START_MICROS);
    wallMicros += MINUTE_MICROS;

    assertThat(clock.readTime()).isEqualTo(new Reading(START_MICROS, false));
    assertThat(clock.findWallClockErrorMicros()).hasValue(MINUTE_MICROS);
  }

  @Test
  void largeClusterUsesSevenReferencesAcrossRacks() {
    List<NodeInfo> members =
        IntStream.range(0, 60)
            .mapToObj(
                index ->
                    new NodeInfo(
                        index + 1, new Address("node" + index, 7400), "rack" + index / 20, 1))
            .toList();

    assertThat(ClockQuorum.selectNodes(members).nodes())
        .extracting(NodeInfo::id)
        .containsExactly(1, 21, 41, 2, 22, 42, 3);
  }
}
