package io.lodestar.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes.Range;
import io.lodestar.core.rpc.Json;
import org.junit.jupiter.api.Test;

class UnreliableTimesTest {
  @Test
  void rangeLimitJoinsTheClosestAndForgetsNone() {
    UnreliableTimes times = UnreliableTimes.NONE;
    for (long index = 2; index < 40; index++) {
      times = times.openRange(index * index).closeRange(index * index + 1);
    }

    assertThat(times.ranges()).hasSize(16);
    for (long index = 2; index < 40; index++) {
      assertThat(times.findRange(index * index + 1)).isPresent();
    }
    assertThat(times.findRange(38 * 38 + 2)).isEmpty();
  }

  @Test
  void regressionSurvivesBothEncodings() {
    UnreliableTimes times = UnreliableTimes.NONE.openRange(900).withRegression(new Range(10, 20));
    var output = new ByteWriter();
    times.write(output);

    assertThat(UnreliableTimes.read(new ByteReader(output.toByteArray()))).isEqualTo(times);
    assertThat(Json.decode(Json.encode(times), UnreliableTimes.class)).isEqualTo(times);
    assertThat(times.findRange(9)).isEmpty();
    assertThat(times.findRange(500)).contains(new Range(10, UnreliableTimes.OPEN_END));
  }
}
