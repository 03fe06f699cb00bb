package io.lodestar.server.rebuild;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.IndexRecovery;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.SlotQueue;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.index.ShardIndex;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rebuilds of one shard, a few at a time, and serves its peers'. */
public final class RebuildService implements IndexRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildService.class);
  private static final int MAX_HOT_REPLAY_COUNT = 8;
  private static final int MAX_HISTORY_LOAD_COUNT = 3;
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_RETRY_DOUBLING_COUNT = 5;

  private final RebuildContext context;
  private final Long2ObjectOpenHashMap<Rebuild> rebuilds = new Long2ObjectOpenHashMap<>();

  /** Runs on the loop of {@code history}, which is the shard's. */
  public RebuildService(
      NodeContext node, ShardIndex index, ColdHistory history, TransferService transfers) {
    EventLoop loop = history.loop();
    context =
        new RebuildContext(
            node,
            loop,
            index,
            history,
            new RpcClient(node.environment().getNetwork(), loop),
            transfers,
            new SlotQueue(1),
            new SlotQueue(MAX_HISTORY_LOAD_COUNT),
            new SlotQueue(MAX_HOT_REPLAY_COUNT));
  }

  public void attachShard(Shard shard) {
    var server = new TransferServer(shard, context.transfers());
    shard
        .getRpcServer()
        .register(TransferFrames.DESCRIBE_INDEX, (log, _) -> server.describeIndex(log));
    shard.addFrameHandler(server, FrameType.TRANSFER_REQUEST, FrameType.TRANSFER_CREDIT);
    shard.addChangelogListener(
        new ChangelogListener() {
          @Override
          public void onChanges(Changelog changelog, ChangeBatch batch) {
            Rebuild rebuild = rebuilds.isEmpty() ? null : rebuilds.get(changelog.getGroupId());
            if (rebuild != null) {
              rebuild.onChanges(batch);
            }
          }
        });
  }

  @Override
  public void startRecovery(IndexTarget target) {
    Rebuild rebuild = new Rebuild(context, target);
    rebuilds.put(target.getChangelog().getGroupId(), rebuild);
    enqueueAttempt(rebuild);
  }

  private void enqueueAttempt(Rebuild rebuild) {
    if (rebuild.getTarget().isActive()) {
      rebuild
          .runAttempt()
          .whenCompleteAsync((_, failure) -> onAttemptEnded(rebuild, failure), context.loop());
    } else {
      rebuilds.remove(rebuild.getTarget().getChangelog().getGroupId(), rebuild);
    }
  }

  private void onAttemptEnded(Rebuild rebuild, @Nullable Throwable failure) {
    if (failure == null || !rebuild.getTarget().isActive()) {
      enqueueAttempt(rebuild);
      return;
    }
    long delayNanos =
        MIN_RETRY_DELAY_NANOS << Math.min(rebuild.getFailureCount() - 1, MAX_RETRY_DOUBLING_COUNT);
    LOG.warn(
        "The rebuild of bucket {} failed, and is retried in {} ms: {}",
        rebuild.getTarget().getChangelog(),
        TimeUnit.NANOSECONDS.toMillis(delayNanos),
        RpcException.from(failure).getMessage());
    context.loop().schedule(delayNanos, () -> enqueueAttempt(rebuild));
  }
}
