package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.replication.LoopSteps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteSchedulerTest {
  private static final int FRAME_COST = 64 << 10;
  private static final int WINDOW_FRAME_COUNT = (int) (WriteWindow.MAX_BYTES / FRAME_COST);

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final WriteScheduler scheduler =
      new WriteScheduler(loop, new LoopSteps(loop), () -> 0, () -> 0);
  private final List<WriteRequestBatch> evaluated = new ArrayList<>();

  @Test
  void evaluatesInALaterTaskAndInTheOrderOfTheConnection() {
    WriteScheduler.Source source = openSource();
    WriteRequestBatch large = addFrame(source, 1, FRAME_COST);
    WriteRequestBatch small = addFrame(source, 1, 300);
    assertThat(evaluated).isEmpty();

    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).containsExactly(large, small);
  }

  @Test
  void lightConnectionBypassesTheFullWindowAndNarrowsIt() {
    List<WriteScheduler.Source> sources = fillWindow();
    WriteScheduler.Source source = openSource();
    WriteRequestBatch first = addFrame(source, 1000, 500);
    WriteRequestBatch second = addFrame(source, 1000, 500);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(WINDOW_FRAME_COUNT + 2).endsWith(first, second);

    for (int index = 0; index < WINDOW_FRAME_COUNT; index++) {
      sources.get(index).finishBatch(evaluated.get(index));
    }
    evaluated.clear();
    loop.runFor(Duration.ofMillis(1));
    // The first result came within the target latency, which has widened the window by a tenth.
    assertThat(evaluated).hasSize((int) (WriteWindow.NARROW_BYTES / FRAME_COST) + 2);
  }

  @Test
  void bypassingFramesHaveALimitUntilTheyAreAnswered() {
    List<WriteScheduler.Source> unused = fillWindow();
    evaluated.clear();
    int cost = 8 << 10;
    int maxFrameCount = (int) (WriteScheduler.MAX_BYPASS_BYTES / cost);
    WriteScheduler.Source first = openSource();
    WriteRequestBatch firstBatch = addFrame(first, 1000, cost);
    for (int index = 0; index < 2 * maxFrameCount; index++) {
      addFrame(openSource(), 1000, cost);
    }
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(maxFrameCount);

    first.finishBatch(firstBatch);
    WriteRequestBatch next = addFrame(first, 1000, cost);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(maxFrameCount + 1).endsWith(next);
  }

  @Test
  void connectionWithAHighRateIsNotLightBetweenItsFrames() {
    WriteScheduler.Source source = openSource();
    for (int index = 0; index < 10; index++) {
      WriteRequestBatch batch = addFrame(source, 1000, 8 << 10);
      loop.runFor(Duration.ofMillis(1));
      source.finishBatch(batch);
    }
    evaluated.clear();
    List<WriteScheduler.Source> unused = fillWindow();

    addFrame(source, 1000, 8 << 10);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(WINDOW_FRAME_COUNT);
  }

  @Test
  void connectionsTakeTurnsOfSeveralFrames() {
    for (int groupId = 1; groupId <= 2; groupId++) {
      WriteScheduler.Source source = openSource();
      for (int frame = 0; frame < 4; frame++) {
        addFrame(source, groupId, 40 << 10);
      }
    }

    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated)
        .map(WriteRequestBatch::groupId)
        .containsExactly(1L, 1L, 2L, 2L, 1L, 1L, 2L, 2L);
  }

  @Test
  void oneStalledBucketDelaysNoOther() {
    WriteScheduler.Source source = openSource();
    for (int frame = 0; frame < 2 * WINDOW_FRAME_COUNT; frame++) {
      addFrame(source, 1, FRAME_COST);
    }
    WriteRequestBatch other = addFrame(source, 2, FRAME_COST);

    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).endsWith(other);
  }

  @Test
  void manyStalledBucketsLeaveTheWindow() {
    WriteScheduler.Source source = openSource();
    for (int groupId = 0; groupId < WINDOW_FRAME_COUNT; groupId++) {
      addFrame(source, groupId, FRAME_COST);
    }
    WriteRequestBatch other = addFrame(source, 1000, FRAME_COST);
    loop.runFor(Duration.ofMillis(100));
    assertThat(evaluated).doesNotContain(other);

    loop.runFor(Duration.ofMillis(400));
    assertThat(evaluated).endsWith(other);
  }

  @Test
  void lowPriorityFillsOnlyWhatNormalWritesLeaveOfTheSharedWindow() {
    WriteScheduler.Source low = openLowPrioritySource();
    int sharedFrameCount = (int) (WriteScheduler.SHARED_WINDOW_BYTES / FRAME_COST);
    WriteScheduler.Source normal = openSource();
    addFrame(normal, 2, FRAME_COST);
    loop.runFor(Duration.ofMillis(1));
    for (int frame = 0; frame < 2 * sharedFrameCount; frame++) {
      addFrame(low, 1, FRAME_COST);
    }
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(sharedFrameCount);

    WriteRequestBatch next = addFrame(normal, 1, FRAME_COST);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(sharedFrameCount + 1).endsWith(next);
  }

  @Test
  void lowPriorityGetsOneFrameAtATimeWhileNormalWritesWait() {
    List<WriteScheduler.Source> unused = fillWindow();
    evaluated.clear();
    WriteScheduler.Source low = openLowPrioritySource();
    WriteRequestBatch first = addFrame(low, 1000, 500);
    WriteRequestBatch second = addFrame(low, 1000, 500);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).containsExactly(first);

    low.finishBatch(first);
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).containsExactly(first, second);
  }

  @Test
  void lowPriorityGetsTheWholeWindowOnlyWithoutRecentLookups() {
    scheduler.recordRequest(loop.getNanoTime());
    WriteScheduler.Source low = openLowPrioritySource();
    for (int frame = 0; frame < 2 * WINDOW_FRAME_COUNT; frame++) {
      addFrame(low, 1, FRAME_COST);
    }
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize((int) (WriteScheduler.SHARED_WINDOW_BYTES / FRAME_COST));

    for (int finishedCount = 0; finishedCount < 21; finishedCount++) {
      low.finishBatch(evaluated.removeFirst());
      loop.runFor(Duration.ofMillis(100));
    }
    assertThat(evaluated).hasSize(WINDOW_FRAME_COUNT);
  }

  private WriteScheduler.Source openLowPrioritySource() {
    return scheduler.createLowPriorityScheduler(new LoopSteps(loop)).openSource(evaluated::addAll);
  }

  /** Returns 600 connections with one frame each, of which most wait for the window. */
  private List<WriteScheduler.Source> fillWindow() {
    List<WriteScheduler.Source> sources = new ArrayList<>();
    for (int groupId = 0; groupId < 600; groupId++) {
      sources.add(openSource());
      addFrame(sources.getLast(), groupId, FRAME_COST);
    }
    loop.runFor(Duration.ofMillis(1));
    assertThat(evaluated).hasSize(WINDOW_FRAME_COUNT);
    return sources;
  }

  private WriteScheduler.Source openSource() {
    return scheduler.openSource(evaluated::addAll);
  }

  private static WriteRequestBatch addFrame(WriteScheduler.Source source, long groupId, int cost) {
    int length = cost - CreditRequest.OVERHEAD_BYTES;
    var batch =
        new WriteRequestBatch(
            0,
            groupId,
            1,
            1,
            1,
            0,
            0,
            0,
            1,
            new byte[0],
            0,
            length,
            /* arrivalNanos= */ 0,
            Long.MAX_VALUE,
            Caller.UNRESTRICTED);
    source.addFrame(List.of(batch), cost);
    return batch;
  }
}
