package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.core.stream.StreamFrames.EventType;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.epoch.Epoch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one bucket during one period of this node's role as its leader or as a follower.
 * It exists only while it has readers, and belongs to the endpoint's loop.
 */
final class BucketFeed {
  private static final long FOLLOWER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Guarded by the {@link Inbox}. */
  Inbox.@Nullable Update pendingUpdate;

  private final long groupId;
  private final ShardForwarder forwarder;
  private final Consumer<BucketFeed> closeListener;
  private final List<BucketReader> readers = new ArrayList<>();
  private @Nullable TableInfo table;
  private @Nullable Epoch epoch;
  private TermLog terms = TermLog.EMPTY;

  /** Whether a reader is beyond the changes whose terms this replica knows. */
  private boolean hasReaderAhead;

  /** Every change below this was published, so a reader that is below it has to catch up. */
  private long endOffset;

  /** The changes from the end offset up to this are being encoded. */
  private long encodingEndOffset;

  private RecentChanges.@Nullable Tail tail;
  private boolean onFollower;
  private boolean closed;

  BucketFeed(long groupId, ShardForwarder forwarder, Consumer<BucketFeed> closeListener) {
    this.groupId = groupId;
    this.forwarder = forwarder;
    this.closeListener = closeListener;
  }

  static Schema findNewestSchema(Collection<BucketFeed> openFeeds) {
    return openFeeds.stream()
        .map(BucketFeed::getSchema)
        .max(Comparator.comparingInt(Schema::getColumnCount))
        .orElseThrow();
  }

  long getGroupId() {
    return groupId;
  }

  ShardForwarder getForwarder() {
    return forwarder;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns a schema that decodes every change below the end offset, once the feed is open. */
  Schema getSchema() {
    return requireNonNull(table).schema();
  }

  boolean isOpen() {
    return table != null && !closed;
  }

  /** Returns the live list of the readers. */
  List<BucketReader> getReaders() {
    return readers;
  }

  void open(
      TableInfo newTable,
      Epoch newEpoch,
      TermLog newTerms,
      long initialEndOffset,
      RecentChanges.Tail newTail,
      boolean isOnFollower) {
    onFollower = isOnFollower;
    table = newTable;
    epoch = newEpoch;
    terms = newTerms;
    endOffset = initialEndOffset;
    encodingEndOffset = initialEndOffset;
    tail = newTail;
    List.copyOf(readers).forEach(this::admitReader);
  }

  void startPublication(Schema schema, TermLog newTerms, long newEndOffset) {
    encodingEndOffset = newEndOffset;
    if (hasReaderAhead || !newTerms.equals(terms)) {
      terms = newTerms;
      hasReaderAhead = false;
      readers.forEach(this::sendTerms);
    }
    if (schema.getColumnCount() > getSchema().getColumnCount()) {
      table = requireNonNull(table).withSchema(schema);
    }
  }

  /** Called once the readers were offered the changes below {@code newEndOffset}. */
  void finishPublication(long newEndOffset) {
    endOffset = newEndOffset;
    readers.forEach(reader -> reader.getSubscriber().updateLag(reader));
  }

  /** See {@link RecentChanges.Tail#estimateBytesFrom}. */
  long estimateRecentBytes(long offset) {
    return requireNonNull(tail).estimateBytesFrom(offset);
  }

  /** Returns the changes from {@code offset} to the next publication, or none if any is gone. */
  List<ChangeBatch> listRecentBatches(long offset) {
    return requireNonNull(tail).listBatches(offset, encodingEndOffset);
  }

  void addReader(BucketReader reader) {
    readers.add(reader);
    if (table != null) {
      admitReader(reader);
    }
  }

  void removeReader(BucketReader reader) {
    readers.remove(reader);
    if (readers.isEmpty() && !closed) {
      closed = true;
      closeListener.accept(this);
      forwarder.getLoop().execute(() -> forwarder.stopWatch(this));
    }
  }

  /** Sends every reader away. */
  void close(EventType reason, int leaderHint) {
    List.copyOf(readers).forEach(reader -> reader.release(reason, leaderHint));
  }

  private void admitReader(BucketReader reader) {
    Subscriber subscriber = reader.getSubscriber();
    if (!requireNonNull(table).uuid().equals(subscriber.getTableUuid())) {
      reader.release(EventType.UNKNOWN_BUCKET, NodeInfo.NO_NODE);
    } else if (!subscriber.mayRead(table.name())) {
      reader.release(EventType.PERMISSION_DENIED, 0);
    } else if (onFollower && !subscriber.acceptsFollowers()) {
      redirectReader(reader);
    } else {
      subscriber.sendEvent(
          new StreamFrames.BucketEvent(
              reader.getBucket(),
              EventType.SERVING,
              requireNonNull(epoch).number(),
              epoch.commonEndOffset()));
      sendTerms(reader);
      if (reader.getNextOffset() > endOffset) {
        checkStartOffset(reader);
      }
      subscriber.updateLag(reader);
    }
  }

  /** The reader leaves at once, so that it gets no block before the event. */
  private void redirectReader(BucketReader reader) {
    reader.remove();
    findLeader(
        0,
        leaderId ->
            reader
                .getSubscriber()
                .sendEvent(
                    new StreamFrames.BucketEvent(
                        reader.getBucket(), EventType.NOT_LEADER, leaderId, 0)));
  }

  private void findLeader(long delayNanos, IntConsumer callback) {
    forwarder.getLoop().execute(() -> forwarder.findLeader(groupId, delayNanos, callback));
  }

  /** The client compares the first term with its position's, before it gets a change. */
  private void sendTerms(BucketReader reader) {
    if (reader.getNextOffset() > encodingEndOffset) {
      hasReaderAhead = true;
      return;
    }
    for (TermLog.Term term : terms.listFrom(reader.getNextOffset())) {
      reader
          .getSubscriber()
          .sendEvent(
              new StreamFrames.BucketEvent(
                  reader.getBucket(), EventType.TERM, term.startOffset(), term.id()));
    }
  }

  /** This replica may merely be deposed, so only a confirmed end offset can reject the reader. */
  private void checkStartOffset(BucketReader reader) {
    long startOffset = reader.getNextOffset();
    if (onFollower) {
      // A follower is usually a little behind, and only the leader can tell that it is not.
      findLeader(
          FOLLOWER_WAIT_NANOS,
          leaderId -> {
            if (endOffset < startOffset) {
              reader.release(EventType.NOT_LEADER, leaderId);
            }
          });
      return;
    }
    LongConsumer check =
        confirmedOffset -> {
          if (confirmedOffset == Changelog.NOT_LEADER) {
            reader.release(EventType.NOT_LEADER, NodeInfo.NO_NODE);
          } else if (confirmedOffset < startOffset) {
            reader.release(EventType.BEYOND_END, confirmedOffset);
          }
        };
    forwarder.getLoop().execute(() -> forwarder.confirmEndOffset(groupId, check));
  }
}
