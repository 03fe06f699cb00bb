package io.lodestar.server.node;

import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.shard.Shard;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the whole node hand over once the peers of one shard find it slow, since that shard's
 * relief would hide the cause from the others' peers. The controller's own round trips do not
 * count: they show its leader's work, which a handover only moves. Runs on the control loop.
 */
final class SlownessCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(SlownessCoordinator.class);

  private final NodeContext node;
  private final ReplicaHost controllerHost;
  private final List<Shard> shards;
  private final BitSet slowShardIndexes = new BitSet();

  SlownessCoordinator(NodeContext node, ReplicaHost controllerHost, List<Shard> shards) {
    this.node = node;
    this.controllerHost = controllerHost;
    this.shards = shards;
  }

  void start() {
    for (int index = 0; index < shards.size(); index++) {
      startShard(index);
    }
  }

  private void startShard(int shardIndex) {
    long minDelayNanos = node.config().get(Settings.SLOW_NODE_DELAY).toNanos();
    Shard shard = shards.get(shardIndex);
    Consumer<Boolean> verdictConsumer =
        isSlow -> node.controlLoop().execute(() -> recordVerdict(shardIndex, isSlow));
    shard
        .getLoop()
        .execute(() -> shard.getReplicaHost().detectSlowPeers(minDelayNanos, verdictConsumer));
  }

  private void recordVerdict(int shardIndex, boolean isShardSlow) {
    slowShardIndexes.set(shardIndex, isShardSlow);
    boolean isSlow = !slowShardIndexes.isEmpty();
    if (isSlow == controllerHost.isSlow()) {
      return;
    }
    if (isSlow) {
      LOG.warn(
          "The peers find node {} slow; handing over leadership. Check its CPU, memory and network",
          node.self().id());
    } else {
      LOG.info("The peers no longer find node {} slow", node.self().id());
    }
    controllerHost.setSlow(isSlow);
    shards.forEach(shard -> shard.getLoop().execute(() -> shard.getReplicaHost().setSlow(isSlow)));
  }
}
