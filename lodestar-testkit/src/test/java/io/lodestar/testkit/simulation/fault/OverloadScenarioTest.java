package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.security.Caller;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.check.WriteRecord.Outcome;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Small writes to large rows on slow links, so that no limit in bytes bounds a queue's time. */
class OverloadScenarioTest {
  private static final int ROW_BYTES = 20_000;
  private static final int ROW_COUNT = 100;
  private static final int STEPS_PER_SECOND = 50;

  private final Scenario scenario =
      new Scenario(12, 3, Map.of("wal.segment-size", "16MiB", "index.memory", "256MiB"));

  @Test
  void burstKeepsItsThroughputFailsDefinitelyAndEndsWithinTheTimeout() {
    List<RecordingClient> clients = prepareOverload();
    long startNanos = scenario.simulation.getNanoTime();
    var control = submitWrites(List.of(scenario.client), 500, 1);
    control.forEach(scenario::await);
    double capacity = control.size() * 1e9 / (scenario.simulation.getNanoTime() - startNanos);

    int burstSeconds = 4;
    var burst =
        submitWrites(
            clients, (int) (5 * capacity / STEPS_PER_SECOND), burstSeconds * STEPS_PER_SECOND);
    var recovery = submitWrites(clients, 1, 2 * STEPS_PER_SECOND);
    var normal = submitWrites(clients, 1, STEPS_PER_SECOND);
    scenario.runMillis(300);

    assertThat(countOutcomes(burst, Outcome.APPLIED))
        .isGreaterThan((long) (0.85 * capacity * burstSeconds));
    assertThat(countOutcomes(burst, Outcome.REFUSED)).isGreaterThan(burst.size() / 2);
    assertThat(countOutcomes(burst, Outcome.UNKNOWN) + countOutcomes(recovery, Outcome.UNKNOWN))
        .isLessThan(countOutcomes(burst, Outcome.REFUSED) / 100);
    assertThat(countOutcomes(normal, Outcome.APPLIED)).isEqualTo(normal.size());
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLinkRate(Long.MAX_VALUE));
    scenario.verify();
  }

  @Test
  void shortTimeoutBehindLongOnesFailsDefinitelyAndInTime() {
    List<RecordingClient> clients = prepareOverload();
    var backlog = submitWrites(List.of(scenario.client), 1500, 1);
    scenario.runMillis(1500);
    var writes = submitWrites(clients, 1, 20);
    scenario.runMillis(2000);

    assertThat(countOutcomes(writes, Outcome.REFUSED)).isEqualTo(writes.size());
    backlog.forEach(scenario::await);
    assertThat(countOutcomes(backlog, Outcome.APPLIED)).isEqualTo(backlog.size());
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLinkRate(Long.MAX_VALUE));
    scenario.verify();
  }

  /** The writes for the stalled bucket are twice the client's buffer. */
  @Test
  void stalledBucketLeavesTheClientsOtherRequestsAlone() {
    scenario.stopLoad();
    int stalledBucket = GroupIds.getBucket(scenario.groupId);
    ItemKey otherKey =
        LongStream.iterate(1001, shop -> shop + 1)
            .mapToObj(shop -> new ItemKey(shop, 0))
            .filter(
                key ->
                    scenario.await(scenario.client.write(Scenario.setStock(key, 1))).bucket()
                        != stalledBucket)
            .findFirst()
            .orElseThrow();
    scenario.network.setFrameFilter((_, _, frame) -> dropWrites(frame, scenario.groupId));
    var stalledWrite = new Operation(Kind.UPSERT, Scenario.KEY, 0, "x".repeat(500_000));
    var stalled = Stream.generate(() -> scenario.client.write(stalledWrite)).limit(260).toList();
    scenario.runMillis(500);
    assertThat(countOutcomes(stalled, Outcome.REFUSED)).as("writes without space").isPositive();

    var write = scenario.client.write(new Operation(Kind.UPSERT, otherKey, 2, "x".repeat(500_000)));
    var lookup = scenario.client.lookup(Scenario.KEY);
    scenario.runMillis(500);
    assertThat(countOutcomes(List.of(write), Outcome.APPLIED)).isOne();
    assertThat(lookup.getNow(Optional.empty())).isPresent();
    assertThat(countOutcomes(stalled, Outcome.APPLIED)).isZero();
  }

  /** Writes the rows, slows the links, and returns clients with a timeout of 2 s. */
  private List<RecordingClient> prepareOverload() {
    scenario.stopLoad();
    for (int item = 1; item <= ROW_COUNT; item++) {
      scenario.await(
          scenario.client.write(
              new Operation(Kind.UPSERT, createKey(item), 0, "x".repeat(ROW_BYTES))));
    }
    List<RecordingClient> clients =
        Stream.generate(() -> scenario.workload.addClient(Duration.ofSeconds(2))).limit(4).toList();
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLinkRate(8 << 20));
    return clients;
  }

  /** Empties a write frame that starts with a request batch for {@code groupId}. */
  private static byte[] dropWrites(byte[] frame, long groupId) {
    return frame[0] == FrameType.WRITE
            && WriteRequestBatch.read(
                        new ByteReader(frame, 1, frame.length - 1), Caller.UNRESTRICTED, 0)
                    .groupId()
                == groupId
        ? new byte[] {FrameType.WRITE}
        : frame;
  }

  private List<CompletableFuture<WriteRecord>> submitWrites(
      List<RecordingClient> clients, int countPerStep, int stepCount) {
    List<CompletableFuture<WriteRecord>> writes = new ArrayList<>();
    for (int step = 0; step < stepCount; step++) {
      for (int index = 0; index < countPerStep; index++) {
        var operation =
            new Operation(Kind.ADD_STOCK, createKey(1 + writes.size() % ROW_COUNT), 1, "");
        writes.add(clients.get(writes.size() % clients.size()).write(operation));
      }
      scenario.runMillis(1000 / STEPS_PER_SECOND);
    }
    return writes;
  }

  private static long countOutcomes(List<CompletableFuture<WriteRecord>> writes, Outcome outcome) {
    return writes.stream()
        .filter(write -> write.isDone() && write.join().outcome() == outcome)
        .count();
  }

  private static ItemKey createKey(int item) {
    return new ItemKey(Scenario.KEY.shop(), item);
  }
}
