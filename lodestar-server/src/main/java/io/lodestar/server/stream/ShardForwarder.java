package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.StreamFrames.EventType;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.epoch.Epoch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's side of its stream endpoint. It forwards the batches of the buckets that have readers,
 * which is all the work that live streams cost the shard. Its state belongs to the shard's loop.
 */
final class ShardForwarder implements ChangelogListener {
  /** What a catch-up read found: batches, or else the event that removes the bucket. */
  record ReadResult(List<ChangeBatch> batches, EventType eventType, long eventValue) {}

  private record Watch(BucketFeed feed, String tableName, Epoch epoch, boolean isFollower) {}

  private static final long FOLLOWER_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final RecentChanges recentChanges;
  private final StreamEndpoint endpoint;
  private final Long2ObjectOpenHashMap<Changelog> changelogs = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Watch> watches = new Long2ObjectOpenHashMap<>();
  private final Set<BucketFeed> feedsAwaitingElection = new HashSet<>();
  private boolean followerCheckScheduled;

  ShardForwarder(EventLoop loop, StreamEndpoint endpoint, MemoryAccount recentMemory) {
    recentChanges = new RecentChanges(recentMemory);
    this.loop = loop;
    this.endpoint = endpoint;
  }

  EventLoop getLoop() {
    return loop;
  }

  @Nullable Changelog findChangelog(long groupId) {
    return changelogs.get(groupId);
  }

  @Override
  public void onOpen(Changelog changelog) {
    if (!changelog.isDropped()) {
      changelogs.put(changelog.getGroupId(), changelog);
    }
  }

  @Override
  public void onDrop(Changelog changelog) {
    onClose(changelog);
  }

  @Override
  public void onChanges(Changelog changelog, ChangeBatch batch) {
    if (watches.isEmpty()) {
      recentChanges.clear();
      return;
    }
    recentChanges.addBatch(changelog, batch);
    Watch watch = watches.get(changelog.getGroupId());
    if (watch == null) {
      return;
    }
    if (watch.epoch().equals(changelog.getEpoch())
        && watch.tableName().equals(changelog.getTable().name())) {
      endpoint
          .getPublisher()
          .getInbox()
          .addBatch(watch.feed(), changelog.getTable().schema(), changelog.getTerms(), batch);
    } else {
      // The readers attach again. They learn a new epoch before any of its changes, and their
      // permission is checked for a new name.
      endWatch(changelog, EventType.NOT_LEADER);
    }
  }

  @Override
  public void onLeadershipChange(Changelog changelog) {
    Watch watch = watches.get(changelog.getGroupId());
    if (!changelog.isLeader() || (watch != null && watch.isFollower())) {
      endWatch(changelog, EventType.NOT_LEADER);
    }
  }

  @Override
  public void onHistoryConflict(Changelog changelog) {
    endWatch(changelog, EventType.NOT_LEADER);
  }

  @Override
  public void onClose(Changelog changelog) {
    changelogs.remove(changelog.getGroupId());
    recentChanges.removeTail(changelog);
    endWatch(changelog, EventType.UNKNOWN_BUCKET);
  }

  void startWatch(BucketFeed feed, boolean acceptsFollower) {
    Changelog changelog = changelogs.get(feed.getGroupId());
    if (changelog == null) {
      closeFeed(feed, EventType.UNKNOWN_BUCKET, NodeInfo.NO_NODE);
    } else if (changelog.deferDuringElection(() -> retryWatch(feed, acceptsFollower))) {
      feedsAwaitingElection.add(feed);
    } else if (changelog.isLeader()
        ? changelog.isBlockedByHistory()
        : !(acceptsFollower && changelog.canStreamAsFollower())) {
      closeFeed(feed, EventType.NOT_LEADER, changelog.getLeaderId());
    } else {
      TableInfo table = changelog.getTable();
      Epoch epoch = changelog.getEpoch();
      TermLog terms = changelog.getTerms();
      long endOffset = changelog.getEndOffset();
      boolean isFollower = !changelog.isLeader();
      watches.put(feed.getGroupId(), new Watch(feed, table.name(), epoch, isFollower));
      if (isFollower) {
        scheduleFollowerCheck();
      }
      RecentChanges.Tail tail = recentChanges.openTail(changelog, endOffset);
      endpoint
          .getLoop()
          .execute(
              () -> {
                endpoint.getPublisher().shortenPauses();
                feed.open(table, epoch, terms, endOffset, tail, isFollower);
              });
    }
  }

  private void retryWatch(BucketFeed feed, boolean acceptsFollower) {
    if (feedsAwaitingElection.remove(feed)) {
      startWatch(feed, acceptsFollower);
    }
  }

  private void scheduleFollowerCheck() {
    if (!followerCheckScheduled) {
      followerCheckScheduled = true;
      loop.schedule(FOLLOWER_CHECK_INTERVAL_NANOS, this::checkFollowers);
    }
  }

  /** Sends the readers of a follower that no longer gets the leader's changes to the leader. */
  private void checkFollowers() {
    followerCheckScheduled = false;
    for (Watch watch : watches.values().stream().filter(Watch::isFollower).toList()) {
      Changelog changelog = requireNonNull(changelogs.get(watch.feed().getGroupId()));
      if (changelog.canStreamAsFollower()) {
        scheduleFollowerCheck();
      } else {
        endWatch(changelog, EventType.NOT_LEADER);
      }
    }
  }

  /**
   * Passes the bucket's leader to {@code callback} after {@code delayNanos}, on the endpoint's
   * loop.
   */
  void findLeader(long groupId, long delayNanos, IntConsumer callback) {
    loop.schedule(
        delayNanos,
        () -> {
          Changelog changelog = changelogs.get(groupId);
          int leaderId = changelog == null ? NodeInfo.NO_NODE : changelog.getLeaderId();
          endpoint.getLoop().execute(() -> callback.accept(leaderId));
        });
  }

  void stopWatch(BucketFeed feed) {
    feedsAwaitingElection.remove(feed);
    Watch watch = watches.get(feed.getGroupId());
    if (watch != null && watch.feed() == feed) {
      watches.remove(feed.getGroupId());
    }
  }

  /** Passes {@link Changelog#confirmEndOffset} to {@code callback}, on the endpoint's loop. */
  void confirmEndOffset(long groupId, LongConsumer callback) {
    LongConsumer reply = offset -> endpoint.getLoop().execute(() -> callback.accept(offset));
    Changelog changelog = changelogs.get(groupId);
    if (changelog == null) {
      reply.accept(Changelog.NOT_LEADER);
    } else {
      changelog.confirmEndOffset(reply);
    }
  }

  /** Reads a prefix of {@code range}. {@code callback} runs on the shard's loop. */
  void readRange(
      long groupId,
      OffsetRange range,
      int maxBytes,
      boolean prefersHistory,
      Consumer<ReadResult> callback) {
    Changelog changelog = changelogs.get(groupId);
    if (changelog == null) {
      callback.accept(new ReadResult(List.of(), EventType.UNKNOWN_BUCKET, NodeInfo.NO_NODE));
    } else if (prefersHistory && range.startOffset() < changelog.getTieredOffset()) {
      callback.accept(toResult(changelog, range, List.of()));
    } else {
      changelog.readChanges(
          range.startOffset(),
          maxBytes,
          batches -> callback.accept(toResult(changelog, range, batches)));
    }
  }

  private static ReadResult toResult(
      Changelog changelog, OffsetRange range, List<ChangeBatch> batches) {
    return range.startOffset() < changelog.getTieredOffset()
        ? new ReadResult(batches, EventType.IN_HISTORY, changelog.getTieredOffset())
        : new ReadResult(batches, EventType.NOT_LEADER, changelog.getLeaderId());
  }

  private void endWatch(Changelog changelog, EventType reason) {
    Watch watch = watches.remove(changelog.getGroupId());
    if (watch != null) {
      closeFeed(watch.feed(), reason, changelog.getLeaderId());
    }
  }

  private void closeFeed(BucketFeed feed, EventType reason, int leaderHint) {
    endpoint.getLoop().execute(() -> feed.close(reason, leaderHint));
  }
}
