package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each step takes 20 µs of virtual time, so the shortest slice has four. */
class ShardCycleTest {
  private static final Duration STEP_DURATION = Duration.ofNanos(20_000);

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final StringBuilder trace = new StringBuilder();
  private final ShardCycle cycle =
      new ShardCycle(loop, ReplicationOptions.DEFAULT, new TracingShard());

  @Test
  void repeatedRequestRunsOnceAndOnlyAfterTheCall() {
    Runnable request = cycle.addStep(createSteps('a', 1));
    request.run();
    request.run();
    assertThat(trace).isEmpty();
    assertThat(runAllCycles()).isEqualTo("a|");

    request.run();
    assertThat(runAllCycles()).isEqualTo("a|a|");
  }

  @Test
  void admissionStepsAlternateWithinASlice() {
    cycle.addStep(createSteps('a', 6)).run();
    cycle.addStep(createSteps('b', 3)).run();

    assertThat(runAllCycles()).isEqualTo("abab|abaa|a|");
  }

  @Test
  void otherWorkOfTheLoopRunsBetweenSlices() {
    cycle.addStep(createSteps('a', 6)).run();
    loop.execute(() -> trace.append("lookup"));

    assertThat(runAllCycles()).isEqualTo("aaaa|lookup|aa|");
  }

  @ParameterizedTest
  @CsvSource({"10, 4", "200, 10", "5000, 15"})
  void sliceIsAsLongAsItsDelayWithinLimits(long delayMicros, int expectedStepCount) {
    cycle.addStep(createSteps('a', 100)).run();
    loop.advanceTime(Duration.ofNanos(1000 * delayMicros));
    loop.runNextTask();

    assertThat(trace).hasSize(expectedStepCount);
  }

  @Test
  void requestDuringTheLastStepIsNotLost() {
    BooleanSupplier steps = createSteps('a', 1);
    var request = new Runnable[1];
    request[0] =
        cycle.addStep(
            () -> {
              if (trace.isEmpty()) {
                request[0].run();
              }
              return steps.getAsBoolean();
            });
    request[0].run();

    assertThat(runAllCycles()).isEqualTo("aa|");
  }

  @Test
  void responsesAndFramesDoNotWaitForTheAdmissionBacklog() {
    cycle.addStep(createSteps('a', 6)).run();
    cycle.requestFrames();
    cycle.runAfterApplying(() -> trace.append('R'));

    assertThat(runAllCycles()).isEqualTo("RaaaaF|aa|");
  }

  @Test
  void framesAfterABurstWaitForTheTimer() {
    for (int count = 0; count < 10; count++) {
      cycle.requestFrames();
      runAllCycles();
    }
    assertThat(trace.toString().replace("|", "")).isEqualTo("FFFF");

    loop.runFor(Duration.ofMillis(2));
    assertThat(trace.toString().replace("|", "")).isEqualTo("FFFFF");
  }

  @Test
  void closedCycleFinishesAdmissionButSendsNothing() {
    cycle.addStep(createSteps('a', 6)).run();
    cycle.requestFrames();
    cycle.close();

    assertThat(runAllCycles()).isEqualTo("aaaa|aa|");
  }

  private BooleanSupplier createSteps(char name, int stepCount) {
    return () -> {
      trace.append(name);
      loop.advanceTime(STEP_DURATION);
      return trace.chars().filter(each -> each == name).count() < stepCount;
    };
  }

  /** Returns the trace, with a bar after each task of the loop. */
  @CanIgnoreReturnValue
  private String runAllCycles() {
    while (loop.hasDueTask()) {
      loop.runNextTask();
      trace.append('|');
    }
    return trace.toString();
  }

  private final class TracingShard implements ShardCycle.Shard {
    @Override
    public void sendFrames() {
      trace.append('F');
    }

    @Override
    public void startSync(Runnable onDurable) {
      throw new AssertionError("no replica has appended");
    }

    @Override
    public long getRoundTripNanos() {
      return 0;
    }

    @Override
    public long getWriteReadCount() {
      return 0;
    }
  }
}
