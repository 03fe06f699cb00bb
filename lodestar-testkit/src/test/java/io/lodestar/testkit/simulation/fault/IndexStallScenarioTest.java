package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk calls of an index that do not return, while those of the WAL do. */
class IndexStallScenarioTest {
  /** These rows exceed the row cache and the write buffers. */
  private static final int ROW_COUNT = 300;

  private static final String NOTE = "x".repeat(8000);

  private final Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @EnumSource(names = {"CREATE", "WRITE", "SYNC"})
  void leaderHandsOverWhenBlockedFlushStallsWrites(MemoryDisk.Operation operation) {
    SimulatedNode node = scenario.awaitLeader();
    var fault =
        blockNextCall(
            node,
            operation,
            () -> {
              long startNanos = scenario.simulation.getNanoTime();
              writeRows();
              assertThat(Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos))
                  .isLessThan(Duration.ofSeconds(4));
              scenario.runMillis(4000);
              assertHandoverAndWarning(node);
            });

    flushIndex(node);

    scenario.await(fault);
    scenario.cluster.pollUntil("the warning ends", () -> !isStallReported());
    scenario.makeLeader(node);
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderHandsOverWhenLookupReadIsBlocked(boolean usesPrefix) {
    scenario.stopLoad();
    writeRows();
    scenario.runMillis(5000);
    SimulatedNode node = scenario.awaitLeader();
    var fault =
        blockNextCall(
            node,
            MemoryDisk.Operation.READ,
            () -> {
              scenario.runMillis(2000);
              assertThat(scenario.awaitLeader()).isNotEqualTo(node);
              scenario.runMillis(3000);
              assertHandoverAndWarning(node);
              assertThat(scenario.otherClient.getPendingCount()).isZero();
            });

    if (usesPrefix) {
      scenario.otherClient.scanShop(KEY.shop(), ROW_COUNT + 1);
    } else {
      scenario.otherClient.lookup(new ItemKey(KEY.shop(), 1));
    }

    scenario.await(fault);
    scenario.verify();
  }

  @Test
  void restartedNodeTakesNoLeadershipUntilItsFiltersAreLoaded() {
    writeRows();
    SimulatedNode node = scenario.awaitLeader();
    node.stopGracefully();
    scenario.cluster.pollUntil("the node has stopped", () -> !node.isRunning());
    var trigger = new CompletableFuture<Boolean>();
    node.setDiskFault(
        (_, _) -> {
          if (!trigger.isDone() && isLoadingMetadata()) {
            trigger.complete(true);
          }
        });
    var fault =
        trigger.thenRun(
            () -> {
              for (int i = 0; i < 50; i++) {
                SimulatedNode leader = scenario.awaitLeader();
                assertThat(leader).isNotEqualTo(node);
                scenario.getReplica(leader).transferLeadership(node.getId());
                scenario.runMillis(100);
              }
              assertThat(node.listBuckets()).isNotEmpty().allMatch(Bucket::isReady);
            });

    node.start();

    scenario.await(fault);
    scenario.makeLeader(node);
    scenario.verify();
  }

  /** A thread with a low priority may wait for a core this long. */
  @Test
  void backgroundCallThatDelaysNoWriteCountsOnlyAfterTenSeconds() {
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    var fault =
        blockNextCall(
            node,
            MemoryDisk.Operation.SYNC,
            () -> {
              scenario.runMillis(9000);
              assertThat(scenario.awaitLeader()).isEqualTo(node);
              assertThat(isStallReported()).isFalse();
              scenario.runMillis(3000);
              assertHandoverAndWarning(node);
            });

    flushIndex(node);

    scenario.await(fault);
    scenario.verify();
  }

  @Test
  @ExpectedFailure(bug = "idle-index-fsync-hands-over-late", symptom = "the leader after the stall")
  void leaderHandsOverWhenFsyncThatDelaysNoWriteHangs() {
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    var fault =
        blockNextCall(
            node,
            MemoryDisk.Operation.SYNC,
            () -> {
              scenario.runMillis(3000);
              assertThat(scenario.awaitLeader())
                  .as("the leader after the stall")
                  .isNotEqualTo(node);
            });

    flushIndex(node);

    scenario.await(fault);
  }

  @Test
  void pauseDuringCallIsNoStall() {
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    var fault =
        blockNextCall(
            node,
            MemoryDisk.Operation.SYNC,
            () -> {
              node.getProcess().pause();
              scenario.runMillis(30_000);
              node.getProcess().resume();
              scenario.runMillis(1000);
              assertThat(node.getNode().getShards().getFirst().getIndex().getStallNanos()).isZero();
            });

    flushIndex(node);

    scenario.await(fault);
    scenario.verify();
  }

  @Test
  void clusterWhoseIndexesAllStallKeepsItsLeadersAndCanElectOthers() {
    scenario.stopLoad();
    blockFlushes(
        scenario.cluster.getNodes(),
        () -> {
          scenario.runMillis(15_000);
          long termSum = scenario.sumTerms();
          scenario.runMillis(30_000);
          assertThat(isStallReported()).isTrue();
          assertThat(scenario.sumTerms()).isEqualTo(termSum);
          assertThat(scenario.measureWrite()).isLessThan(Duration.ofMillis(100));

          scenario.network.isolate(scenario.awaitLeader().getHostName());
          assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(5));
        });
    scenario.verify();
  }

  private void blockFlushes(List<SimulatedNode> nodes, Runnable action) {
    if (nodes.isEmpty()) {
      action.run();
      return;
    }
    var fault =
        blockNextCall(
            nodes.getFirst(),
            MemoryDisk.Operation.SYNC,
            () -> blockFlushes(nodes.subList(1, nodes.size()), action));
    flushIndex(nodes.getFirst());
    scenario.await(fault);
  }

  /**
   * Runs {@code action}, and so the simulation, inside the next {@code operation} on a run file.
   * Returns the outcome of {@code action}.
   */
  private static CompletableFuture<Void> blockNextCall(
      SimulatedNode node, MemoryDisk.Operation operation, Runnable action) {
    var trigger = new CompletableFuture<Boolean>();
    node.setDiskFault(
        (actualOperation, path) -> {
          if (actualOperation == operation && path.toString().endsWith(".run")) {
            trigger.complete(true);
          }
        });
    return trigger.thenRun(action);
  }

  private void assertHandoverAndWarning(SimulatedNode node) {
    assertThat(scenario.awaitLeader()).isNotEqualTo(node);
    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(1));
    assertThat(isStallReported()).isTrue();
  }

  private static boolean isLoadingMetadata() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("MetadataLoad")));
  }

  private boolean isStallReported() {
    return scenario.fetchStatus().problems().stream()
        .anyMatch(problem -> problem.kind() == HealthProblem.Kind.DISK_STALLED);
  }

  private static void flushIndex(SimulatedNode node) {
    var shard = node.getNode().getShards().getFirst();
    shard.getLoop().execute(() -> shard.getIndex().flush(() -> {}));
  }

  private void writeRows() {
    for (int item = 1; item <= ROW_COUNT; item++) {
      var key = new ItemKey(KEY.shop(), item);
      var write = scenario.client.write(new Operation(Operation.Kind.UPSERT, key, 0, NOTE));
      scenario.simulation.await("a write completes", Duration.ofSeconds(3), write);
    }
  }
}
