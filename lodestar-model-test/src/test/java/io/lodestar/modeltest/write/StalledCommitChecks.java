package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.Selection;
import io.lodestar.modeltest.model.TableModel;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads by a time at which writes have their timestamps, but cannot commit. */
public final class StalledCommitChecks {
  /** Only widens the races: the expected results hold with any timing. */
  private static final Duration STEP_DELAY = Duration.ofMillis(100);

  private StalledCommitChecks() {}

  /** Pauses nodes, so no other table may be in use. */
  public static void checkReadsByTime(RandomTable table, Random random) throws Exception {
    int runningNodeId = random.nextInt(1, 4);
    try (var follower = new ChangeFollower(table);
        var executor = Executors.newCachedThreadPool()) {
      var time = new CompletableFuture<Instant>();
      Future<Map<Integer, Long>> startOffsets =
          time.thenApplyAsync(instant -> findStartOffsets(table, instant), executor);
      Future<List<Map<String, Object>>> rows =
          time.thenApplyAsync(instant -> scanRows(table, instant), executor);
      Future<?> writes;
      try (var _ = table.cluster().pauseOtherNodes(runningNodeId)) {
        writes =
            executor.submit(
                () ->
                    RandomWriter.submitRandomWrites(
                        table, random, WriteInterface.JAVA_PIPELINED, 30));
        Thread.sleep(STEP_DELAY);
        Instant stalledTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
        Thread.sleep(STEP_DELAY);
        time.complete(stalledTime);
        Thread.sleep(STEP_DELAY);
      }
      writes.get();
      follower.verifyNewChanges("the stalled writes");

      TableModel model = table.model();
      assertThat(startOffsets.get())
          .as("the start offsets of a stream from %s", time.get())
          .isEqualTo(model.findOffsetsAt(time.get()));
      assertSameElements(
          "a scan as of " + time.get(),
          Relation.ofRows(model, model.findOffsetsAfter(time.get()))
              .selectRows(new Selection(table.getColumns(), List.of())),
          rows.get());
    }
  }

  private static Map<Integer, Long> findStartOffsets(RandomTable table, Instant time) {
    try (ChangeStream stream =
        table
            .getHandle(ClientRole.STREAM)
            .openStream(StreamOptions.DEFAULT.withStart(new StreamStart.AtTime(time)))) {
      return Map.copyOf(stream.getPositions());
    }
  }

  private static List<Map<String, Object>> scanRows(RandomTable table, Instant time) {
    Queue<Row> rows = new ConcurrentLinkedQueue<>();
    table.getHandle(ClientRole.SCAN).newScan().asOfTime(time).plan().forEachRow(rows::add);
    return rows.stream().map(ClientObjects::toModelRow).toList();
  }
}
