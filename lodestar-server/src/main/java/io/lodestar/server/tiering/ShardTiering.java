package io.lodestar.server.tiering;

import static java.util.Objects.requireNonNullElseGet;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.HistoryFence;
import io.lodestar.server.bucket.HistoryGuard;
import io.lodestar.server.context.ControllerClient;
import io.lodestar.server.history.commit.TieringRpcs;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.tiering.TieringDelegator.Delegation;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tiering's access to the replicas of one shard. The package-private methods may be called from any
 * thread, and do their work on the shard's loop.
 */
public final class ShardTiering implements ChangelogListener, HistoryFence {
  private static final Logger LOG = LoggerFactory.getLogger(ShardTiering.class);
  private static final long FENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TIERED_END_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long FENCE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * The tiering work of one shard.
   *
   * @param backlogs the led buckets with changes to write
   * @param untieredTableIds the tables whose replicas await a marker
   * @param reopenedTableIds those of them that await their first read of history
   * @param groupIds all replicas, leaders and followers
   * @param tieredOffsets in the order of {@code groupIds}
   */
  record BacklogReport(
      List<Backlog> backlogs,
      Set<Integer> untieredTableIds,
      Set<Integer> reopenedTableIds,
      long[] groupIds,
      long[] tieredOffsets) {}

  /** The offsets of a commit marker, in the order of {@code buckets}. */
  record TableOffsets(TableInfo table, int[] buckets, TieringRpcs.TieredOffsets offsets) {}

  private final EventLoop loop;
  private final ControllerClient controller;
  private final TieringBuffer buffer;
  private final long maxDeferralNanos;
  private final Long2ObjectLinkedOpenHashMap<Changelog> changelogs =
      new Long2ObjectLinkedOpenHashMap<>();

  /** What the controller last reported. It only decides when to write a file, never from where. */
  private final Long2LongOpenHashMap acceptedOffsets = new Long2LongOpenHashMap();

  /** The end offset at the last change of leadership. */
  private final Long2LongOpenHashMap inheritedEndOffsets = new Long2LongOpenHashMap();

  private final Long2ObjectOpenHashMap<Delegation> delegations = new Long2ObjectOpenHashMap<>();

  /**
   * Creates the tiering of one shard.
   *
   * @param maxDeferralNanos the age up to which a page that is being filled is left for the next
   *     file
   */
  ShardTiering(
      ColdHistory history,
      ControllerClient controller,
      TieringBuffer buffer,
      long maxDeferralNanos) {
    this.buffer = buffer;
    this.maxDeferralNanos = maxDeferralNanos;
    loop = history.loop();
    this.controller = controller;
  }

  @Override
  public void onOpen(Changelog changelog) {
    changelogs.put(changelog.getGroupId(), changelog);
    changelog.getHistoryGuard().start();
  }

  @Override
  public void onChanges(Changelog changelog, ChangeBatch batch) {
    if (changelog.isLeader()) {
      buffer.addBatch(
          changelog.getGroupId(),
          changelog.getEpoch().number(),
          changelog.getTable().schema(),
          batch);
    }
  }

  @Override
  public void onLearnerCommitted(Changelog changelog) {
    if (changelog.getHistoryGuard().isWithinReportTimeout()) {
      requestTieredEnd(changelog);
    }
  }

  @Override
  public void onLeadershipChange(Changelog changelog) {
    buffer.removeBucket(changelog.getGroupId());
    acceptedOffsets.remove(changelog.getGroupId());
    inheritedEndOffsets.put(changelog.getGroupId(), changelog.getEndOffset());
    HistoryGuard guard = changelog.getHistoryGuard();
    if (guard.awaitsComparison() || (changelog.isLeader() && guard.awaitsFirstReadForCopiedLog())) {
      requestTieredEnd(changelog);
    }
  }

  @Override
  public void onClose(Changelog changelog) {
    changelogs.remove(changelog.getGroupId());
    delegations.remove(changelog.getGroupId());
    inheritedEndOffsets.remove(changelog.getGroupId());
    buffer.removeBucket(changelog.getGroupId());
    acceptedOffsets.remove(changelog.getGroupId());
  }

  @Override
  public void fenceHistory(
      Changelog changelog, int epoch, long completeEndOffset, Consumer<HistoryEnd> callback) {

    var request =
        new TieringRpcs.FenceBucket(
            changelog.getTable().id(),
            changelog.getBucket(),
            epoch,
            completeEndOffset,
            changelog.isDropped());
    controller
        .callLeader(TieringRpcs.FENCE_BUCKET, request, FENCE_TIMEOUT_NANOS)
        .whenComplete(
            (end, failure) ->
                loop.execute(
                    () -> {
                      if (failure == null) {
                        callback.accept(end);
                      } else if (changelog.equals(changelogs.get(changelog.getGroupId()))) {
                        LOG.debug("{} is retried: {}", request, failure.getMessage());
                        loop.schedule(
                            FENCE_RETRY_NANOS,
                            () -> fenceHistory(changelog, epoch, completeEndOffset, callback));
                      }
                    }));
  }

  /** Writes or a move wait for this answer, which the next poll would give up to a second later. */
  private void requestTieredEnd(Changelog changelog) {
    TableInfo table = changelog.getTable();
    int[] buckets = {changelog.getBucket()};
    controller
        .callLeader(
            TieringRpcs.GET_TIERED_OFFSETS,
            new TieringRpcs.GetTieredOffsets(table.id(), table.uuid(), buckets),
            TIERED_END_TIMEOUT_NANOS)
        .thenAccept(
            offsets -> advanceTieredOffsets(List.of(new TableOffsets(table, buckets, offsets))));
  }

  /** Calls {@code callback} on the shard's loop. */
  void reportBacklogs(Consumer<BacklogReport> callback) {
    loop.execute(() -> callback.accept(createReport()));
  }

  /** Returns the capacity of the shard's buffer. */
  long getBufferLimitBytes() {
    return buffer.getLimitBytes();
  }

  /**
   * Reads about {@code maxBytes} of the changes of {@code inputs} that precede those in the buffer,
   * for a file of {@code schema}. See {@link WalWindow#readRanges}.
   */
  CompletableFuture<Map<Long, List<ChangeBatch>>> readUnbufferedChanges(
      List<FileJob.Input> inputs, Schema schema, long maxBytes) {
    var result = new CompletableFuture<Map<Long, List<ChangeBatch>>>();
    loop.execute(
        () -> {
          List<WalWindow.Range> ranges = new ArrayList<>();
          for (FileJob.Input input : inputs) {
            Backlog backlog = input.backlog();
            Changelog changelog = findTierableChangelog(backlog);
            long startOffset = input.startOffset();
            if (changelog != null && startOffset >= changelog.getHotStartOffset()) {
              long endOffset =
                  Math.min(
                      Math.min(backlog.endOffset(), changelog.getEndOffset()),
                      buffer.findStartOffset(
                          backlog.groupId(), changelog.getEpoch().number(), schema, startOffset));
              if (startOffset < endOffset) {
                ranges.add(new WalWindow.Range(changelog, startOffset, endOffset));
              }
            }
          }
          WalWindow.readRanges(ranges, maxBytes).thenAccept(result::complete);
        });
    return result;
  }

  /** Takes the next changes of {@code backlog} from the buffer, for a file of {@code schema}. */
  CompletableFuture<ChangeRange> takeChanges(Backlog backlog, Schema schema, long fromOffset) {
    var result = new CompletableFuture<ChangeRange>();
    loop.execute(
        () -> {
          Changelog changelog = findTierableChangelog(backlog);
          result.complete(
              changelog == null
                  ? new ChangeRange.Batches(List.of())
                  : requireNonNullElseGet(
                      buffer.takeChanges(
                          backlog.groupId(),
                          changelog.getEpoch().number(),
                          schema,
                          fromOffset,
                          backlog.endOffset()),
                      () -> new ChangeRange.Unbuffered(fromOffset)));
        });
    return result;
  }

  /**
   * Returns null if the replica is gone, or its log is not known to continue history. A deposed
   * leader stops too, since its files would keep conflicting with those of its successor.
   */
  private @Nullable Changelog findTierableChangelog(Backlog backlog) {
    Changelog changelog = changelogs.get(backlog.groupId());
    return changelog != null
            && changelog.getHistoryGuard().continuesHistory()
            && getTierableEndOffset(changelog) > 0
        ? changelog
        : null;
  }

  /** Ignores those of a follower or a deposed leader, which would replace the leader's. */
  void addDelegations(List<Delegation> newDelegations) {
    loop.execute(
        () -> {
          for (Delegation delegation : newDelegations) {
            Changelog changelog = changelogs.get(delegation.groupId());
            if (changelog != null && changelog.getLeaderId() == delegation.leaderId()) {
              delegations.put(delegation.groupId(), delegation);
            }
          }
        });
  }

  void recordAcceptedOffset(long groupId, long offset) {
    loop.execute(
        () -> {
          if (changelogs.containsKey(groupId)) {
            acceptedOffsets.put(groupId, offset);
            buffer.discardPages(groupId, offset);
          }
        });
  }

  /** Passes the offsets of commit markers to the tables' replicas, leaders and followers. */
  void advanceTieredOffsets(List<TableOffsets> answers) {
    loop.execute(
        () -> {
          for (TableOffsets answer : answers) {
            notifyGuards(
                answer.table(),
                answer.buckets(),
                (guard, index) -> guard.reportHistory(answer.offsets().getEnd(index)));
          }
        });
  }

  void reportReadFailure(TableInfo table, int[] buckets) {
    loop.execute(() -> notifyGuards(table, buckets, (guard, _) -> guard.reportReadFailure()));
  }

  /** Calls {@code action} with each local replica's guard and its index in {@code buckets}. */
  private void notifyGuards(TableInfo table, int[] buckets, ObjIntConsumer<HistoryGuard> action) {
    for (int index = 0; index < buckets.length; index++) {
      Changelog changelog = changelogs.get(table.getGroupId(buckets[index]));
      if (changelog != null) {
        action.accept(changelog.getHistoryGuard(), index);
      }
    }
  }

  private BacklogReport createReport() {
    var report =
        new BacklogReport(
            new ArrayList<>(),
            new TreeSet<>(),
            new TreeSet<>(),
            changelogs.keySet().toLongArray(),
            new long[changelogs.size()]);
    int index = 0;
    for (Changelog changelog : changelogs.values()) {
      report.tieredOffsets()[index++] = changelog.getTieredOffset();
      long endOffset = changelog.getEndOffset();
      HistoryGuard guard = changelog.getHistoryGuard();
      if (guard.awaitsFirstRead()) {
        report.reopenedTableIds().add(changelog.getTable().id());
      }
      if (endOffset > changelog.getTieredOffset() || guard.needsReport()) {
        report.untieredTableIds().add(changelog.getTable().id());
      }
      // An accepted offset is asked for again until it is tiered: a forced recovery can revoke it.
      if (getTierableEndOffset(changelog) > changelog.getTieredOffset()) {
        report.backlogs().add(createBacklog(changelog));
      }
    }
    return report;
  }

  /** Returns the end of the changes that this replica may tier, as the leader or on its behalf. */
  private long getTierableEndOffset(Changelog changelog) {
    if (changelog.canTier()) {
      return changelog.getEndOffset();
    }
    Delegation delegation = delegations.get(changelog.getGroupId());
    return delegation != null
            && delegation.leaderId() == changelog.getLeaderId()
            && delegation.epoch() == changelog.getEpoch().number()
        ? Math.min(delegation.endOffset(), changelog.getEndOffset())
        : 0;
  }

  private Backlog createBacklog(Changelog changelog) {
    long groupId = changelog.getGroupId();
    int epoch = changelog.getEpoch().number();
    long startOffset = Math.max(changelog.getTieredOffset(), acceptedOffsets.get(groupId));
    long endOffset = getTierableEndOffset(changelog);
    long byteCount = endOffset > startOffset ? changelog.estimateBytesFrom(startOffset) : 0;
    // Taking every partial page would encode them all in one burst, and refill them in lockstep.
    Page partial = buffer.findPartialPage(groupId, epoch, startOffset);
    if (partial != null && loop.getNanoTime() - partial.getCreatedNanos() < maxDeferralNanos) {
      endOffset = partial.getStartOffset();
      byteCount = Math.max(0, byteCount - partial.getInputBytes());
    }
    return new Backlog(
        this,
        groupId,
        changelog.getTable().schema(),
        epoch,
        endOffset,
        byteCount,
        buffer.getRetainedBytes(groupId),
        changelog.getUnreliableTimes(),
        changelog.getTerms().selectPublished(endOffset),
        changelog.getFirstPrepareOffset(),
        List.copyOf(changelog.getLinkedTableIds()),
        !changelog.isLeader() || startOffset < inheritedEndOffsets.get(groupId));
  }
}
