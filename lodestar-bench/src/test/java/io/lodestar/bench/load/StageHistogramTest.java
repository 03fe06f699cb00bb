package io.lodestar.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import org.junit.jupiter.api.Test;

class StageHistogramTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void separatesTheSlowestRequestsFromTypicalOnes() {
    StageHistogram histogram = createHistogram(995, RequestStage.ROUND, 2, 3);
    histogram.addHistogram(createHistogram(5, RequestStage.FSYNC, 100, 100));

    var typical = histogram.computeMeanMillis(0.4, 0.6);
    assertThat(typical).containsOnlyKeys(RequestStage.CLIENT, RequestStage.ROUND);
    assertThat(typical.get(RequestStage.ROUND)).isCloseTo(2, within(1e-9));
    assertThat(typical.get(RequestStage.CLIENT)).isCloseTo(1, within(1e-9));
    // Half of the slowest 1% are typical requests.
    var slowest = histogram.computeMeanMillis(0.99, 1);
    assertThat(slowest.get(RequestStage.FSYNC)).isCloseTo(50, within(1e-9));
    assertThat(slowest.get(RequestStage.ROUND)).isCloseTo(1, within(1e-9));
  }

  private static StageHistogram createHistogram(
      int count, RequestStage stage, long stageMillis, long latencyMillis) {
    var trace = new RequestTrace(0);
    trace.endStage(stage, stageMillis * MILLISECOND);
    var histogram = StageHistogram.createEmpty();
    for (int i = 0; i < count; i++) {
      histogram.addTrace(trace, latencyMillis * MILLISECOND);
    }
    return histogram;
  }
}
