package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Field;
import io.lodestar.client.Guard;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.idempotency.KeyHorizons;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.IdempotencyChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats writes under their idempotency keys, from several clients, in a table of its own. Two
 * keys race for each row, and the odd one needs the row to exist, so some original results are
 * failed guards that a second evaluation would pass.
 */
public final class KeyedLoad {
  /** The time for nodes to compare their corrected clocks. */
  public static final Duration CLOCK_RECOVERY_TIMEOUT = Duration.ofSeconds(3);

  private static final String TABLE_NAME = "keyed";
  private static final List<Integer> BUCKETS = List.of(0, 1);
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> KEY = Field.ofLong("write_key");

  private final SimulatedCluster cluster;
  private final Duration sessionTimeout;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final TimedKeys keys;
  private final IdempotencyChecker checker = new IdempotencyChecker();
  private final List<Table> tables = new ArrayList<>();

  private final List<Long> creationNanos = new ArrayList<>();

  /** A key may be refused as too far ahead if its attempt started before this time. */
  private long clocksBehindEndNanos = Long.MIN_VALUE;

  private int expiredAttemptCount;
  private int pendingCount;
  private boolean stopped;

  /** Creates the table and starts the load. {@code sessionTimeout} is the cluster's. */
  public KeyedLoad(SimulatedCluster cluster, Duration sessionTimeout) {
    this.sessionTimeout = sessionTimeout;
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    keys = new TimedKeys(simulation::getTrueTimeMicros);
    random = simulation.getRandom().split();
    var spec = TableSpec.of(TABLE_NAME, ID, KEY).withPrimaryKey(ID).withBucketCount(BUCKETS.size());
    await(cluster.startClient(SimulatedCluster.TIMEOUT).client().createTableAsync(spec));
    cluster.awaitHealthy();
    tables.add(openTable(Duration.ofMillis(700)));
    tables.add(openTable(Duration.ofSeconds(8)));
    submitAttempts();
  }

  public IdempotencyChecker getChecker() {
    return checker;
  }

  /** Returns how many attempts got an unknown outcome after their key's retention. */
  public int getExpiredAttemptCount() {
    return expiredAttemptCount;
  }

  /** Ends the load, repeats every key once more, and compares the results with the changelog. */
  public void verify() {
    stopped = true;
    clocksBehindEndNanos = Long.MIN_VALUE;
    Table table = openTable(Duration.ofSeconds(15));
    for (int key = 0; key < creationNanos.size(); key++) {
      submitAttempt(table, key);
    }
    cluster.pollUntil("all keyed writes have completed", () -> pendingCount == 0);
    checker.checkChanges(readChanges(table));
  }

  /** Fails unless new keys are evaluated. */
  public void verifyNewKeys() {
    Table table = openTable(SimulatedCluster.TIMEOUT);
    for (int remaining = 16; remaining > 0; remaining--) {
      int key = addKey();
      await(table.writeAsync(createWrite(key), keys.getKey(Integer.toString(key))));
    }
  }

  /**
   * Lets the pending attempts, and those that start within {@code duration}, be refused as ahead.
   */
  public void allowKeysAhead(Duration duration) {
    clocksBehindEndNanos =
        Math.max(clocksBehindEndNanos, simulation.getNanoTime() + duration.toNanos());
  }

  /** Does what an operator does if new keys are refused after the clocks were ahead. */
  public void resetHorizons() {
    Table table = openTable(SimulatedCluster.TIMEOUT);
    await(KeyHorizons.callLeaders(getContext(table), /* isReset= */ true)).forEach(this::await);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private boolean mayHaveExpired(int key) {
    return simulation.getNanoTime() - creationNanos.get(key) >= sessionTimeout.toNanos();
  }

  private int addKey() {
    var unused = keys.getKey(Integer.toString(creationNanos.size()));
    creationNanos.add(simulation.getNanoTime());
    return checker.addKey(simulation.getNanoTime());
  }

  private void submitAttempts() {
    if (stopped) {
      return;
    }
    sampleClocks();
    int newKey = addKey();
    int recentKey = Math.max(0, newKey - random.nextInt(8));
    for (int key : List.of(newKey, recentKey, random.nextInt(newKey + 1))) {
      submitAttempt(tables.get(random.nextInt(tables.size())), key);
    }
    simulation.schedule(Duration.ofMillis(random.nextInt(160)), this::submitAttempts);
  }

  private void submitAttempt(Table table, int key) {
    long startNanos = simulation.getNanoTime();
    pendingCount++;
    table
        .writeAsync(createWrite(key), keys.getKey(Integer.toString(key)))
        .whenComplete(
            (result, failure) -> {
              pendingCount--;
              if (failure == null) {
                checker.recordResult(key, result, startNanos, simulation.getNanoTime());
              } else if (isLostKeyRefusal(failure, startNanos)) {
                if (mayHaveExpired(key)) {
                  expiredAttemptCount++;
                } else {
                  checker.recordLostKeyRefusal(key);
                }
              }
            });
  }

  /** Tells the bucket's explicit unknown outcome from a timeout. Other errors fail the run. */
  private boolean isLostKeyRefusal(Throwable failure, long startNanos) {
    sampleClocks();
    if (startNanos < clocksBehindEndNanos && failure.toString().contains("over a minute ahead")) {
      return false;
    }
    RecordingClient.checkFailure(
        simulation, failure, Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN));
    return unwrapFailure(failure).toString().contains("outcome of this idempotency key is unknown");
  }

  /** Overlapping faults of single clocks can put a majority behind, which then sets the time. */
  private void sampleClocks() {
    List<SimulatedNode> members =
        cluster.getNodes().stream().filter(node -> !node.isRemoved()).toList();
    Duration maxLead = Duration.ofMillis(KeyIdentity.MAX_LEAD_MILLIS);
    long behindCount =
        members.stream().filter(node -> node.getHost().isClockBehindByOver(maxLead)).count();
    if (2 * behindCount > members.size()) {
      allowKeysAhead(CLOCK_RECOVERY_TIMEOUT);
    }
  }

  private static Write createWrite(int key) {
    Write write = Write.update(Row.of(ID, (key + 1L) / 2), KEY.setValue((long) key));
    return key % 2 == 0 ? write : write.withGuard(Guard.rowExists());
  }

  private Map<Integer, List<WriteResult>> readChanges(Table table) {
    long[] remainingCount = {0};
    await(new OffsetFinder(getContext(table)).findEndOffsets(BUCKETS))
        .getOffsets()
        .forEach((_, endOffset) -> remainingCount[0] += endOffset);
    Map<Integer, List<WriteResult>> changesByKey = new HashMap<>();
    try (ChangeStream stream =
        await(table.openStreamAsync(StreamOptions.DEFAULT.withStart(StreamStart.EARLIEST)))) {
      cluster.pollUntil(
          "the changes of the keyed writes are read",
          () -> {
            for (Change change = stream.nextChange(Duration.ZERO);
                change != null;
                change = stream.nextChange(Duration.ZERO)) {
              int key = requireNonNull(requireNonNull(change.after()).getValue(KEY)).intValue();
              changesByKey
                  .computeIfAbsent(key, _ -> new ArrayList<>())
                  .add(new WriteResult.Applied(change.bucket(), change.offset()));
              remainingCount[0]--;
            }
            return remainingCount[0] <= 0;
          });
    }
    return changesByKey;
  }

  private Table openTable(Duration requestTimeout) {
    return await(cluster.startClient(requestTimeout).client().openTableAsync(TABLE_NAME));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(
        "a call for the keyed table completes", SimulatedCluster.TIMEOUT, future);
  }
}
