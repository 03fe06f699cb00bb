package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.core.admin.ClockRpcs.MAX_SKEW_MICROS;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.shard.Shard;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.TimedTable.Leadership;
import io.lodestar.testkit.simulation.cluster.TimedTable.TimedWrite;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Writes to two tables of its own, and checks reads by time, retention and the history lag against
 * the simulation's true time.
 */
public final class TimeChecker {
  private static final long RETENTION_SECONDS = 6;

  /** The lag is sampled once a second, or else is the difference of two cluster times. */
  private static final long MAX_LAG_ERROR_MICROS = 2 * MAX_SKEW_MICROS;

  /** Long enough for all nodes to notice that a majority of clocks was corrected. */
  private static final Duration CORRECTION_DELAY = Duration.ofSeconds(4);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final boolean isMajorityRight;
  private final TimedTable permanent;
  private final TimedTable expiring;
  private final long startMicros;
  private boolean stopped;

  /** Starts the load. {@code isMajorityRight} says that most nodes' clocks are never shifted. */
  public TimeChecker(
      SimulatedCluster cluster, SimulatedClient client, int replicaCount, boolean isMajorityRight) {
    this.cluster = cluster;
    this.isMajorityRight = isMajorityRight;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    startMicros = simulation.getTrueTimeMicros();
    permanent = new TimedTable(cluster, client, "permanent", replicaCount, Map.of());
    expiring =
        new TimedTable(
            cluster,
            client,
            "expiring",
            replicaCount,
            Map.of("retention", RETENTION_SECONDS + "s"));
    runStep();
  }

  /** Checks reads across the whole run. All faults must have ended. */
  public void stopAndVerify() {
    cluster.awaitHealthy();
    simulation.runFor(CORRECTION_DELAY);
    stopped = true;
    long endMicros = simulation.getTrueTimeMicros() - MAX_SKEW_MICROS;
    for (long micros = endMicros; micros > startMicros; micros -= MAX_SKEW_MICROS / 2) {
      boolean resolved =
          simulation.await("a read ends", SimulatedCluster.TIMEOUT, checkRead(micros));
      if (!resolved && isMajorityRight && micros == endMicros) {
        throw new AssertionError("liveness: a time after all faults cannot be resolved");
      }
    }
    if (isMajorityRight) {
      cluster.pollUntil(
          "changes have expired",
          () ->
              simulation.await(
                          "history answers",
                          SimulatedCluster.TIMEOUT,
                          expiring.fetchHistoryOffsets())
                      .earliestOffsets()[0]
                  > 0);
    }
  }

  private void runStep() {
    if (stopped) {
      return;
    }
    permanent.submitWrite();
    expiring.submitWrite();
    switch (random.nextInt(isMajorityRight ? 3 : 2)) {
      case 0 -> checkRetention();
      case 1 ->
          cluster.getNodes().stream().filter(SimulatedNode::isRunning).forEach(this::checkLags);
      default -> checkRead(random.nextLong(startMicros, simulation.getTrueTimeMicros()));
    }
    simulation.schedule(Duration.ofMillis(random.nextInt(300)), this::runStep);
  }

  /** Completes with false if the time was refused. */
  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> checkRead(long timeMicros) {
    var finder = new OffsetFinder(getContext(permanent.getTable()));
    return (random.nextBoolean()
            ? finder.findOffsetsAsOf(TimedTable.BUCKETS, timeMicros)
            : finder.findOffsetsAt(TimedTable.BUCKETS, timeMicros))
        .handle(
            (offsets, failure) -> {
              if (failure != null) {
                RecordingClient.checkFailure(
                    simulation,
                    failure,
                    Set.of(
                        ErrorCode.UNAVAILABLE,
                        ErrorCode.FAILED_PRECONDITION,
                        ErrorCode.INVALID_ARGUMENT));
                return false;
              }
              for (TimedWrite write : permanent.getWrites()) {
                if (write.offset() < requireNonNull(offsets.getOffsets().get(write.bucket()))
                    ? write.startMicros() > timeMicros + MAX_SKEW_MICROS
                    : write.endMicros() < timeMicros - MAX_SKEW_MICROS) {
                  reportViolation("time " + timeMicros + " resolved to " + offsets, write);
                }
              }
              return true;
            });
  }

  private void checkRetention() {
    expiring
        .fetchHistoryOffsets()
        .thenAccept(
            history -> {
              long cutoffMicros = simulation.getTrueTimeMicros() - RETENTION_SECONDS * 1_000_000;
              for (TimedWrite write : expiring.getWrites()) {
                if (write.offset() < history.earliestOffsets()[write.bucket()]
                    && write.startMicros() > cutoffMicros) {
                  reportViolation("a change expired early", write);
                }
              }
            });
  }

  private void checkLags(SimulatedNode node) {
    int tableId = permanent.getTable().getInfo().id();
    for (Shard shard : node.getNode().getShards()) {
      shard
          .getLoop()
          .execute(
              () ->
                  shard.getBuckets().stream()
                      .filter(bucket -> bucket.isLeader() && bucket.getTable().id() == tableId)
                      .forEach(bucket -> checkLag(node, bucket)));
    }
  }

  private void checkLag(SimulatedNode node, Bucket bucket) {
    permanent.getWrites().stream()
        .filter(
            write ->
                write.bucket() == bucket.getBucket()
                    && write.offset() == bucket.getChangelog().getTieredOffset()
                    && write.offset() < bucket.getEndOffset())
        .findFirst()
        .ifPresent(oldest -> checkLag(node, bucket, oldest));
  }

  /** The age of an earlier leader's change is known only through a majority of right clocks. */
  private void checkLag(SimulatedNode node, Bucket bucket, TimedWrite oldest) {
    boolean isOwnChange = Leadership.of(bucket.getReplica()).equals(oldest.leadership());
    long minMicros = simulation.getTrueTimeMicros() - oldest.endMicros() - MAX_LAG_ERROR_MICROS;
    bucket
        .getLagMeter()
        .measureLagMillis()
        .thenAccept(
            lagMillis -> {
              long maxMicros =
                  simulation.getTrueTimeMicros() - oldest.startMicros() + MAX_LAG_ERROR_MICROS;
              boolean hasRightTimestamp =
                  isMajorityRight
                      && node.getNode().findContext().orElseThrow().clock().readTime().verified()
                      && bucket.getChangelog().getUnreliableTimes().equals(UnreliableTimes.NONE);
              if ((isOwnChange || hasRightTimestamp)
                  && !bucket.isClosed()
                  && bucket.getChangelog().getTieredOffset() == oldest.offset()
                  && (lagMillis * 1000 < minMicros || lagMillis * 1000 > maxMicros)) {
                reportViolation(node + " reports a history lag of " + lagMillis + " ms", oldest);
              }
            });
  }

  private void reportViolation(String description, TimedWrite write) {
    simulation.fail(
        "P4: %s at true time %d, despite %s"
            .formatted(description, simulation.getTrueTimeMicros(), write),
        null);
  }
}
