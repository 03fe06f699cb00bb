package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.function.Consumer;

/**
 * Holds followers back for about 40 ms before they apply. No request waits for them, and several
 * entries in a row find the bucket and its sessions in the CPU cache. See journal/loop-slices.md.
 */
final class ApplyDelay {
  private static final long PERIOD_NANOS = 4_000_000;

  /** Each period releases this share of the followers, which spreads their work evenly. */
  private static final int RELEASE_DIVISOR = 10;

  private final EventLoop loop;
  private final Consumer<HostedReplica> release;
  private final ReplicaQueue followers = new ReplicaQueue(ReplicaQueue.Kind.APPLY_DELAY);

  ApplyDelay(EventLoop loop, Consumer<HostedReplica> release) {
    this.loop = loop;
    this.release = release;
  }

  void add(HostedReplica follower) {
    if (followers.isEmpty()) {
      loop.schedule(PERIOD_NANOS, this::releaseFollowers);
    }
    followers.add(follower);
  }

  private void releaseFollowers() {
    for (int remaining = Math.ceilDiv(followers.size(), RELEASE_DIVISOR);
        remaining > 0;
        remaining--) {
      followers.visitFirst(release);
    }
    if (!followers.isEmpty()) {
      loop.schedule(PERIOD_NANOS, this::releaseFollowers);
    }
  }
}
