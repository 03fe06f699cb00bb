package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each step takes 20 µs of virtual time, so the shortest slice has four. */
class SliceSchedulerTest {
  private static final Duration STEP_DURATION = Duration.ofNanos(20_000);

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final SliceScheduler slices = new SliceScheduler(loop);
  private final StringBuilder trace = new StringBuilder();

  @Test
  void repeatedRequestRunsOnceAndOnlyAfterTheCall() {
    SliceScheduler.Task task = slices.newTask(createSteps('a', 1));

    task.request();
    task.request();

    assertThat(trace).isEmpty();
    assertThat(runAllSlices()).isEqualTo("a|");
    task.request();
    assertThat(runAllSlices()).isEqualTo("a|a|");
  }

  @Test
  void tasksAlternateBySliceAndShortOnesShareOne() {
    slices.newTask(createSteps('a', 9)).request();
    slices.newTask(createSteps('b', 6)).request();

    assertThat(runAllSlices()).isEqualTo("aaaa|bbbb|aaaa|bba|");
  }

  @Test
  void otherWorkOfTheLoopRunsBetweenSlices() {
    slices.newTask(createSteps('a', 6)).request();
    loop.execute(() -> trace.append("lookup"));

    assertThat(runAllSlices()).isEqualTo("aaaa|lookup|aa|");
  }

  @ParameterizedTest
  @CsvSource({"10, 4", "200, 10", "5000, 15"})
  void sliceIsAsLongAsItsDelayWithinLimits(long delayMicros, int expectedStepCount) {
    slices.newTask(createSteps('a', 100)).request();
    loop.advanceTime(Duration.ofNanos(1000 * delayMicros));

    loop.runNextTask();

    assertThat(trace).hasSize(expectedStepCount);
  }

  @Test
  void deferredTaskYieldsUntilItsDeadline() {
    slices.newTask(createSteps('d', 2), 200_000).request();
    slices.newTask(createSteps('a', 16)).request();

    assertThat(runAllSlices()).isEqualTo("aaaa|aaaa|aaaa|ddaa|aa|");
  }

  @Test
  void deferredTaskRunsAtOnceWithoutOtherTasks() {
    slices.newTask(createSteps('d', 2), 200_000).request();

    assertThat(runAllSlices()).isEqualTo("dd|");
  }

  @Test
  void runSliceRunsOneSliceInTheCallAndQueuesTheRest() {
    slices.newTask(createSteps('a', 6)).runSlice();

    assertThat(trace).hasToString("aaaa");
    assertThat(runAllSlices()).isEqualTo("aaaaaa|");
  }

  @Test
  void requestDuringTheLastStepIsNotLost() {
    BooleanSupplier steps = createSteps('a', 1);
    var task = new SliceScheduler.Task[1];
    task[0] =
        slices.newTask(
            () -> {
              if (trace.isEmpty()) {
                task[0].request();
              }
              return steps.getAsBoolean();
            });
    task[0].request();

    assertThat(runAllSlices()).isEqualTo("aa|");
  }

  private BooleanSupplier createSteps(char name, int stepCount) {
    return () -> {
      trace.append(name);
      loop.advanceTime(STEP_DURATION);
      return trace.chars().filter(each -> each == name).count() < stepCount;
    };
  }

  /** Returns the trace, with a bar after each task of the loop. */
  private String runAllSlices() {
    while (loop.hasDueTask()) {
      loop.runNextTask();
      trace.append('|');
    }
    return trace.toString();
  }
}
