package io.lodestar.server.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables that always have changes, on a node that polls them every second. */
class RoundScheduleTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int INTERVAL_SECONDS = 30;
  private static final int SECONDS = 900;

  private int second;

  @ParameterizedTest
  @CsvSource({"10, 30", "600, 30", "601, 45", "1800, 90", "1801, 180", "10000, 180"})
  void periodGrowsWithTableCount(int tableCount, int expectedSeconds) {
    for (List<Integer> starts : listStartSeconds(tableCount, 1)) {
      assertThat(starts.getLast() - starts.get(starts.size() - 2))
          .isBetween(expectedSeconds - 2, expectedSeconds + 2);
    }
  }

  @Test
  void nodesWithDifferentLoadsTierTableTogether() {
    List<List<Integer>> lightNode = listStartSeconds(1000, 1);
    List<List<Integer>> heavyNode = listStartSeconds(5000, 1);

    for (int tableId = 0; tableId < lightNode.size(); tableId++) {
      int expected = heavyNode.get(tableId).getLast();
      assertThat(lightNode.get(tableId)).anyMatch(start -> Math.abs(start - expected) <= 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "-1", "1000"})
  void wrongWallClockKeepsRoundsWithinFourMinutes(int wallClockRate) {
    for (List<Integer> starts : listStartSeconds(5000, wallClockRate)) {
      starts.add(SECONDS);
      assertThat(
              IntStream.range(1, starts.size())
                  .map(index -> starts.get(index) - starts.get(index - 1)))
          .allMatch(gapSeconds -> gapSeconds <= 240);
    }
  }

  /** By table id; each list starts with 0. */
  private List<List<Integer>> listStartSeconds(int tableCount, int wallClockRate) {
    second = 0;
    EventLoop loop =
        Reflection.newProxy(
            EventLoop.class,
            (_, method, _) ->
                method.getName().equals("getNanoTime")
                    ? second * SECOND_NANOS
                    : second * 1_000_000L * wallClockRate);
    var schedule = new RoundSchedule(loop, INTERVAL_SECONDS * SECOND_NANOS, SECOND_NANOS);
    List<List<Integer>> starts =
        IntStream.range(0, tableCount)
            .<List<Integer>>mapToObj(_ -> new ArrayList<>(List.of(0)))
            .toList();
    for (; second < SECONDS; second++) {
      schedule.startTick(tableCount);
      List<Integer> dueIds =
          IntStream.range(0, tableCount)
              .filter(
                  id -> {
                    int waitedSeconds = second - starts.get(id).getLast();
                    return waitedSeconds >= INTERVAL_SECONDS
                        && schedule.hasPhasePassed(id, waitedSeconds * SECOND_NANOS);
                  })
              .boxed()
              .sorted(Comparator.comparing(id -> starts.get(id).getLast()))
              .toList();
      for (int id : dueIds) {
        if (schedule.mayStartRound()) {
          assertThat(schedule.reserveRound()).isLessThanOrEqualTo(2 * SECOND_NANOS);
          starts.get(id).add(second);
        }
      }
    }
    return starts;
  }
}
