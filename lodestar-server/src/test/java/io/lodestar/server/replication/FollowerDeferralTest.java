package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.raft.Placement;
import io.lodestar.server.network.SendWindows;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.wal.SharedWal;
import io.lodestar.storage.wal.Wal;
import io.lodestar.storage.wal.WalConfig;
import io.lodestar.storage.wal.Witness;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks when {@link ShardCycle} lets a follower apply its entries. All times are virtual. */
class FollowerDeferralTest {
  private static final long STEP_NANOS = 20_000;
  private static final long SLICE_NANOS = 4 * STEP_NANOS;

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final ShardCycle cycle =
      new ShardCycle(loop, ReplicationOptions.DEFAULT, createStub(ShardCycle.Shard.class));
  private HostedReplica follower;

  /** The follower's own host never runs, so only {@link #cycle} visits it. */
  @BeforeEach
  void createFollower() throws IOException {
    var hostLoop = new ManualEventLoop(new SplittableRandom(1));
    Environment environment = createStub(Environment.class);
    Wal wal =
        SharedWal.open(
            new WalConfig(Path.of("/wal"), 1 << 20, 1 << 30, 1 << 20),
            new DiskScheduler(environment, new MemoryDisk()),
            new Witness(new MemoryDisk(), Path.of("/witness")),
            environment,
            hostLoop,
            1);
    var node = new NodeInfo(1, new Address("node1", 7400), "", 1);
    var host =
        new RaftReplicaHost(
            environment,
            hostLoop,
            wal,
            new ShardIdentity(new UUID(1, 2), node, 0),
            _ -> null,
            ReplicationOptions.DEFAULT,
            ReplicationMemory.withFixedLimit(1 << 20),
            new SendWindows());
    follower =
        new HostedReplica(
            host,
            wal.createGroup(1),
            new Placement(1, List.of(2, 3, 1), true),
            ReplicationOptions.DEFAULT);
    follower.start(createStub(StateMachine.class));
  }

  @Test
  void followerAppliesInTheFirstCycleOfAnIdleShard() {
    cycle.scheduleApplying(follower);
    assertThat(isFollowerQueued()).isTrue();

    loop.runNextTask();

    assertThat(isFollowerQueued()).isFalse();
  }

  @Test
  void followerYieldsToAdmissionUntilItsDeadline() {
    long deadlineNanos = ReplicationOptions.DEFAULT.sealIntervalNanos();
    startAdmission(2 * deadlineNanos);

    assertThat(measureFollowerWaitNanos()).isBetween(deadlineNanos, deadlineNanos + SLICE_NANOS);
  }

  @Test
  void followerAppliesOnceAdmissionEnds() {
    startAdmission(3 * SLICE_NANOS);

    assertThat(measureFollowerWaitNanos()).isEqualTo(3 * SLICE_NANOS);
  }

  private void startAdmission(long durationNanos) {
    long endNanos = loop.getNanoTime() + durationNanos;
    cycle
        .addStep(
            () -> {
              loop.advanceTime(Duration.ofNanos(STEP_NANOS));
              return loop.getNanoTime() < endNanos;
            })
        .run();
  }

  private long measureFollowerWaitNanos() {
    long startNanos = loop.getNanoTime();
    cycle.scheduleApplying(follower);
    while (isFollowerQueued()) {
      loop.runNextTask();
    }
    return loop.getNanoTime() - startNanos;
  }

  private boolean isFollowerQueued() {
    return new ReplicaQueue(ReplicaQueue.Kind.FOLLOWER_APPLY).contains(follower);
  }

  /** Returns an instance whose methods do nothing, and return further stubs or default values. */
  private static <T> T createStub(Class<T> type) {
    return Reflection.newProxy(
        type,
        (_, method, _) -> {
          Class<?> returnType = method.getReturnType();
          if (returnType.isInterface()) {
            return createStub(returnType);
          }
          return Defaults.defaultValue(returnType);
        });
  }
}
