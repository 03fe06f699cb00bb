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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads by a time at which writes have their timestamps, but cannot commit. */
public final class StalledCommitChecks {
  /** Only widens the races: the expected results hold with any timing. */
  private static final Duration STALL_DURATION = Duration.ofMillis(150);

  private static final int WRITE_COUNT = 200;
  private static final int MAX_READ_COUNT = 20;

  private record PendingReads(
      Instant time,
      Future<Map<Integer, Long>> startOffsets,
      Future<List<Map<String, Object>>> rows) {
    void verifyResults(TableModel model) throws Exception {
      assertThat(startOffsets.get())
          .as("the start offsets of a stream from %s", time)
          .isEqualTo(model.findOffsetsAt(time));
      assertSameElements(
          "a scan as of " + time,
          Relation.ofRows(model, model.findOffsetsAfter(time))
              .selectRows(new Selection(model.getSchema().columns(), List.of())),
          rows.get());
    }
  }

  private StalledCommitChecks() {}

  /** Pauses nodes, so no other table may be in use. */
  public static void checkReadsByTime(RandomTable table, Random random) throws Exception {
    int runningNodeId = random.nextInt(1, 4);
    try (var follower = new ChangeFollower(table);
        var executor = Executors.newCachedThreadPool()) {
      List<PendingReads> reads = new ArrayList<>();
      Future<?> writes;
      try (var _ = table.cluster().pauseOtherNodes(runningNodeId)) {
        writes =
            executor.submit(
                () ->
                    RandomWriter.submitRandomWrites(
                        table, random, WriteInterface.JAVA_PIPELINED, WRITE_COUNT));
        Thread.sleep(STALL_DURATION);
        reads.add(startReads(table, executor));
        Thread.sleep(STALL_DURATION);
      }
      // A leader can prove its leadership before its backlog has committed.
      while (!writes.isDone() && reads.size() < MAX_READ_COUNT) {
        reads.add(startReads(table, executor));
        Thread.sleep(1);
      }
      writes.get();
      follower.verifyNewChanges("the stalled writes");

      for (PendingReads pending : reads) {
        pending.verifyResults(table.model());
      }
    }
  }

  private static PendingReads startReads(RandomTable table, ExecutorService executor) {
    Instant time = Instant.now().truncatedTo(ChronoUnit.MICROS);
    return new PendingReads(
        time,
        executor.submit(() -> findStartOffsets(table, time)),
        executor.submit(() -> scanRows(table, time)));
  }

  private static Map<Integer, Long> findStartOffsets(RandomTable table, Instant time) {
    try (ChangeStream stream =
        table
            .getHandle(ClientRole.STREAM)
            .openStream(StreamOptions.DEFAULT.withStart(new StreamStart.AtTime(time)))) {
      return stream.getPositions().getOffsets();
    }
  }

  private static List<Map<String, Object>> scanRows(RandomTable table, Instant time) {
    Queue<Row> rows = new ConcurrentLinkedQueue<>();
    table.getHandle(ClientRole.SCAN).newScan().asOfTime(time).plan().forEachRow(rows::add);
    return rows.stream().map(ClientObjects::toModelRow).toList();
  }
}
