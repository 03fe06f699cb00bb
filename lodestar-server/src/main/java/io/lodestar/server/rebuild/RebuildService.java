package io.lodestar.server.rebuild;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.IndexRecovery;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.config.Settings;
import io.lodestar.server.network.BandwidthScheduler;
import io.lodestar.server.node.NodeContext;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.index.ShardIndex;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rebuilds of one shard, a few at a time and at a limited rate, and serves its peers'. */
public final class RebuildService implements IndexRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildService.class);
  private static final int MAX_HOT_REPLAY_COUNT = 8;
  private static final int MAX_BULK_LOAD_COUNT = 3;
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_RETRY_DOUBLING_COUNT = 5;

  private final RebuildContext context;
  private final long bytesPerSecond;
  private final Long2ObjectOpenHashMap<Rebuild> rebuilds = new Long2ObjectOpenHashMap<>();

  /** Short replays do not wait behind loads that take minutes. */
  private final AttemptQueue hotReplays = new AttemptQueue(MAX_HOT_REPLAY_COUNT);

  private final AttemptQueue bulkLoads = new AttemptQueue(MAX_BULK_LOAD_COUNT);

  /** Runs on the loop of {@code history}, which is the shard's. */
  public RebuildService(NodeContext node, ShardIndex index, ColdHistory history) {
    EventLoop loop = history.loop();
    bytesPerSecond = node.config().get(Settings.REBUILD_RATE) / node.self().shardCount();
    context = new RebuildContext(node, loop, index, history, new Throttle(loop, bytesPerSecond));
  }

  public void attachShard(Shard shard, BandwidthScheduler bandwidthScheduler) {
    shard.addFrameHandler(
        new CheckpointServer(
            shard, new Throttle(context.loop(), bytesPerSecond), bandwidthScheduler),
        FrameType.CHECKPOINT_REQUEST,
        FrameType.CHECKPOINT_CREDIT);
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
      AttemptQueue queue = rebuild.isBehindHotLog() ? bulkLoads : hotReplays;
      queue.waiting.add(rebuild);
      queue.startAttempts();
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

  private final class AttemptQueue {
    private final ArrayDeque<Rebuild> waiting = new ArrayDeque<>();
    private int freeSlotCount;

    AttemptQueue(int slotCount) {
      freeSlotCount = slotCount;
    }

    void startAttempts() {
      while (freeSlotCount > 0 && !waiting.isEmpty()) {
        Rebuild rebuild = waiting.removeFirst();
        if (!rebuild.getTarget().isActive()) {
          enqueueAttempt(rebuild);
          continue;
        }
        freeSlotCount--;
        rebuild
            .runAttempt()
            .whenCompleteAsync(
                (_, failure) -> {
                  freeSlotCount++;
                  onAttemptEnded(rebuild, failure);
                  startAttempts();
                },
                context.loop());
      }
    }
  }
}
