package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkTimeoutTest {
  private final LinkTimeout timeout = new LinkTimeout(20, 3);

  @Test
  void repeatedShortSilencesRaiseTheTimeoutUntilTheyEnd() {
    for (int expectedTicks : List.of(20, 20, 40, 80, 160, 160)) {
      addSilence(10);
      assertThat(timeout.getTicks()).isEqualTo(expectedTicks);
    }
    for (int expectedTicks : List.of(80, 40, 20, 20)) {
      runTicks(2400);
      assertThat(timeout.getTicks()).isEqualTo(expectedTicks);
    }
  }

  @Test
  void outagesDoNotRaiseTheTimeout() {
    for (int count = 0; count < 5; count++) {
      addSilence(200);
    }
    assertThat(timeout.getTicks()).isEqualTo(20);
  }

  private void addSilence(int tickCount) {
    timeout.recordTimeout(1);
    runTicks(tickCount);
    timeout.recordContact(1);
  }

  private void runTicks(int tickCount) {
    IntStream.range(0, tickCount).forEach(_ -> timeout.tick());
  }
}
