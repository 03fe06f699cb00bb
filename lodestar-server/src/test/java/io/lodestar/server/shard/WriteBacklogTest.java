package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteBacklogTest {
  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final WriteBacklog backlog = new WriteBacklog(loop, 1000);
  private final List<String> events = new ArrayList<>();

  @Test
  void letsOtherTasksRunBetweenSlices() {
    addFrames(10, "a", "b", "c", "d");
    loop.execute(() -> events.add("lookup"));

    while (loop.hasDueTask()) {
      loop.runNextTask();
    }

    assertThat(events).containsExactly("a", "b", "lookup", "c", "d");
  }

  @Test
  void evaluatesTheOldestFramesAtOnceAboveItsLimit() {
    addFrames(400, "a", "b", "c", "d");

    assertThat(events).containsExactly("a", "b");
  }

  private void addFrames(int frameLength, String... names) {
    for (String name : names) {
      backlog.addFrame(
          frameLength,
          () -> {
            events.add(name);
            loop.advanceTime(Duration.ofNanos(50_000));
          });
    }
  }
}
