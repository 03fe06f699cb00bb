package io.lodestar.server.stream;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.core.stream.StreamFrames.EventType;

/** One subscriber's position in one bucket, which is all that the server keeps for it. */
final class BucketReader {
  private final Subscriber subscriber;
  private final BucketFeed feed;
  private final int bucket;
  private final long endOffset;
  private long nextOffset;

  /** About the timestamp of the last change that was sent; 0 before the first. */
  private long timestampMicros;

  /** Set while a publication is expected to bring this reader up to date. */
  private boolean joining;

  private long joinBytes;
  private boolean removed;

  BucketReader(Subscriber subscriber, BucketFeed feed, OffsetRange range) {
    this.subscriber = subscriber;
    this.feed = feed;
    bucket = range.bucket();
    nextOffset = range.startOffset();
    endOffset = range.endOffset();
  }

  Subscriber getSubscriber() {
    return subscriber;
  }

  BucketFeed getFeed() {
    return feed;
  }

  int getBucket() {
    return bucket;
  }

  long getNextOffset() {
    return nextOffset;
  }

  long getTimestampMicros() {
    return timestampMicros;
  }

  /** Returns whether {@code range} holds the next change. */
  boolean isWithin(OffsetRange range) {
    return nextOffset >= range.startOffset() && nextOffset < range.endOffset();
  }

  boolean isBehind() {
    return !removed && nextOffset < feed.getEndOffset();
  }

  /** Returns whether the cache or the log has to continue this reader. */
  boolean isLagging() {
    return !joining && isBehind();
  }

  /** Returns about the size of the changes that the last join had to encode. */
  long getJoinBytes() {
    return joinBytes;
  }

  void startJoin(long byteCount) {
    joinBytes = byteCount;
    joining = true;
    subscriber.addJoiningReader(this);
  }

  void finishJoin() {
    joining = false;
    subscriber.removeJoiningReader(this);
  }

  /** Returns the number of published changes that are still to be sent. */
  long countLag() {
    return limitOffset(feed.getEndOffset()) - nextOffset;
  }

  /** Returns the unsent offsets below {@code limitOffset}, which exceeds the next offset. */
  OffsetRange getUnsentRange(long limitOffset) {
    return new OffsetRange(bucket, nextOffset, limitOffset(limitOffset));
  }

  /** Returns {@code offset}, or the end of the subscribed range if that is lower. */
  long limitOffset(long offset) {
    return Math.min(endOffset, offset);
  }

  /** Records that the changes below {@code offset} were sent. */
  void advance(long offset, long newTimestampMicros) {
    timestampMicros = newTimestampMicros;
    nextOffset = offset;
    if (nextOffset == endOffset) {
      remove();
    } else {
      subscriber.updateLag(this);
    }
  }

  /** Removes the bucket from the subscription, and tells the client why. */
  void release(EventType reason, long value) {
    if (!removed) {
      // The client has got the terms of the changes only up to the feed's end.
      long sentValue =
          reason == EventType.IN_HISTORY ? Math.min(value, feed.getEndOffset()) : value;
      subscriber.sendEvent(new StreamFrames.BucketEvent(bucket, reason, sentValue, 0));
      remove();
    }
  }

  void remove() {
    removed = true;
    subscriber.removeReader(this);
    feed.removeReader(this);
  }
}
