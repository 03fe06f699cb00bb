package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** One writer at a fixed rate, and readers with a client each, on simulated nodes. */
final class StreamLoad {
  private static final Duration STEP = Duration.ofMillis(10);

  private static final Map<String, String> SETTINGS =
      Map.of(
          "memory.budget", "800MiB",
          "wal.retained-size", "256MiB",
          "tiering.interval", "5min",
          "balance.leader-delay", "2s");

  /** The longest latencies of a period, in milliseconds. Unanswered writes count too. */
  record Latencies(long writeMillis, long deliveryMillis) {}

  private record PendingWrite(long startNanos, CompletableFuture<?> result) {}

  final Simulation simulation;
  final SimulatedCluster cluster;
  final List<SimulatedProcess> readerProcesses = new ArrayList<>();

  /** The readers whose deliveries count for {@link Latencies}, by index. */
  IntPredicate measuredReaders = _ -> true;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Table table;
  private final int writesPerStep;
  private final int dataLength;
  private final List<ChangeStream> streams = new ArrayList<>();
  private final List<PendingWrite> pendingWrites = new ArrayList<>();

  /** When each write was submitted, by id, and the ids that each reader has got. */
  private final List<Long> startNanos = new ArrayList<>();

  private final List<BitSet> deliveredIds = new ArrayList<>();

  StreamLoad(long seed, int bucketCount, int readerCount, int writesPerStep, int dataLength) {
    this(seed, 3, Map.of(), bucketCount, readerCount, writesPerStep, dataLength);
  }

  StreamLoad(
      long seed,
      int nodeCount,
      Map<String, String> overrides,
      int bucketCount,
      int readerCount,
      int writesPerStep,
      int dataLength) {
    this.writesPerStep = writesPerStep;
    this.dataLength = dataLength;
    simulation = new Simulation(seed);
    var settings = new HashMap<>(SETTINGS);
    settings.putAll(overrides);
    cluster = new SimulatedCluster(simulation, nodeCount, settings);
    cluster.setClientRacks(Splitter.on(',').splitToList(settings.getOrDefault("rack", "")));
    var spec =
        TableSpec.of("t", Schema.parse("id BIGINT, data BYTES", "id")).withBucketCount(bucketCount);
    table = await(startClient().client().createTableAsync(spec));
    cluster.awaitHealthy();
    for (int index = 0; index < readerCount; index++) {
      SimulatedClient reader = startClient();
      readerProcesses.add(reader.process());
      Table readerTable = await(reader.client().openTableAsync("t"));
      streams.add(await(readerTable.openStreamAsync(StreamOptions.DEFAULT)));
      deliveredIds.add(new BitSet());
    }
    runSeconds(1);
  }

  SimulatedNode findLeader() {
    return cluster.findLeader(getGroupId()).orElseThrow();
  }

  /** Returns that of the first bucket. */
  long getGroupId() {
    return table.getInfo().getGroupId(0);
  }

  @CanIgnoreReturnValue
  Latencies runSeconds(double seconds) {
    long writeNanos = 0;
    long deliveryNanos = 0;
    for (int step = 0; step < seconds * 1000 / STEP.toMillis(); step++) {
      submitWrites();
      simulation.runFor(STEP);
      if (!pendingWrites.isEmpty()) {
        writeNanos =
            Math.max(writeNanos, simulation.getNanoTime() - pendingWrites.getFirst().startNanos());
      }
      pendingWrites.forEach(
          write -> assertThat(write.result().isCompletedExceptionally()).isFalse());
      pendingWrites.removeIf(write -> write.result().isDone());
      for (int index = 0; index < streams.size(); index++) {
        long ageNanos = drainStream(index);
        deliveryNanos = Math.max(deliveryNanos, measuredReaders.test(index) ? ageNanos : 0);
      }
    }
    return new Latencies(writeNanos / 1_000_000, deliveryNanos / 1_000_000);
  }

  private void submitWrites() {
    for (int count = 0; count < writesPerStep; count++) {
      byte[] data = new byte[dataLength];
      random.nextBytes(data);
      Row row = Row.copyOf(Map.of("id", (long) startNanos.size(), "data", data));
      startNanos.add(simulation.getNanoTime());
      pendingWrites.add(
          new PendingWrite(simulation.getNanoTime(), table.writeAsync(Write.upsert(row))));
    }
  }

  /** Returns the age of the oldest write that the reader lacked before this call. */
  private long drainStream(int index) {
    int missingId = deliveredIds.get(index).nextClearBit(0);
    for (boolean hasChanges = true; hasChanges; ) {
      hasChanges = false;
      for (ChangeCursor cursor = streams.get(index).poll(Duration.ZERO); cursor.next(); ) {
        deliveredIds.get(index).set((int) cursor.getAfter().getLong(0));
        hasChanges = true;
      }
    }
    return simulation.getNanoTime() - startNanos.get(missingId);
  }

  SimulatedClient startClient() {
    return cluster.startClient(Duration.ofSeconds(30));
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await("a client call", SimulatedCluster.TIMEOUT, future);
  }
}
