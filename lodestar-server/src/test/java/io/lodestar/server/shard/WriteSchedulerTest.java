package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteSchedulerTest {
  private static final int FRAME_COST = 64 << 10;
  private static final int WINDOW_FRAME_COUNT = (int) (WriteScheduler.WINDOW_BYTES / FRAME_COST);

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final WriteScheduler scheduler = new WriteScheduler(loop, () -> 0);
  private final List<WriteRun> evaluated = new ArrayList<>();

  @Test
  void evaluatesInALaterTaskAndInTheOrderOfTheConnection() {
    WriteScheduler.Source source = openSource();
    WriteRun large = addFrame(source, 1, FRAME_COST);
    WriteRun small = addFrame(source, 1, 300);
    assertThat(evaluated).isEmpty();

    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).containsExactly(large, small);
  }

  @Test
  void lightConnectionOvertakesTheQueueOfAFullWindow() {
    for (int groupId = 0; groupId < 600; groupId++) {
      addFrame(openSource(), groupId, FRAME_COST);
    }
    loop.runFor(Duration.ofMillis(1));
    WriteRun light = addFrame(openSource(), 1, 500);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(WINDOW_FRAME_COUNT);

    scheduler.finishRun(evaluated.getFirst());
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated.get(WINDOW_FRAME_COUNT)).isEqualTo(light);
  }

  @Test
  void oneStalledBucketDelaysNoOther() {
    WriteScheduler.Source source = openSource();
    for (int frame = 0; frame < 2 * WINDOW_FRAME_COUNT; frame++) {
      addFrame(source, 1, FRAME_COST);
    }
    WriteRun other = addFrame(source, 2, FRAME_COST);

    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).endsWith(other);
  }

  @Test
  void manyStalledBucketsLeaveTheWindow() {
    WriteScheduler.Source source = openSource();
    for (int groupId = 0; groupId < WINDOW_FRAME_COUNT; groupId++) {
      addFrame(source, groupId, FRAME_COST);
    }
    WriteRun other = addFrame(source, 1000, FRAME_COST);
    loop.runFor(Duration.ofMillis(100));
    assertThat(evaluated).doesNotContain(other);

    loop.runFor(Duration.ofMillis(400));
    assertThat(evaluated).endsWith(other);
  }

  private WriteScheduler.Source openSource() {
    return scheduler.openSource(evaluated::addAll);
  }

  private static WriteRun addFrame(WriteScheduler.Source source, long groupId, int cost) {
    int length = cost - CreditRequest.OVERHEAD_BYTES;
    var run = new WriteRun(0, groupId, 1, 1, 1, 0, 0, 0, 1, new byte[0], 0, length);
    source.addFrame(List.of(run), cost);
    return run;
  }
}
