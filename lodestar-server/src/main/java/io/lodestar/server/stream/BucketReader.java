package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.core.stream.StreamFrames.EventType;
import java.util.List;

/** One subscriber's position in one bucket, which is all that the server keeps for it. */
final class BucketReader {
  private final Subscriber subscriber;
  private final BucketFeed feed;
  private final int bucket;
  private final long endOffset;
  private long nextOffset;
  private boolean removed;

  BucketReader(Subscriber subscriber, BucketFeed feed, OffsetRange range) {
    this.subscriber = subscriber;
    this.feed = feed;
    bucket = range.bucket();
    nextOffset = range.startOffset();
    endOffset = range.endOffset();
  }

  /** Appends the changes of {@code batches} that lie in {@code range} to {@code output}. */
  static void sliceBatches(List<ChangeBatch> batches, OffsetRange range, List<ChangeBatch> output) {
    for (ChangeBatch batch : batches) {
      if (batch.getEndOffset() > range.startOffset() && batch.baseOffset() < range.endOffset()) {
        output.add(batch.slice(range.startOffset(), range.endOffset()));
      }
    }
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

  boolean isRemoved() {
    return removed;
  }

  boolean isLagging() {
    return !removed && nextOffset < feed.getEndOffset();
  }

  /** Returns the unsent offsets below {@code limitOffset}, which exceeds the next offset. */
  OffsetRange getUnsentRange(long limitOffset) {
    return new OffsetRange(bucket, nextOffset, Math.min(endOffset, limitOffset));
  }

  /** Records that the changes below {@code offset} were sent. */
  void advance(long offset) {
    nextOffset = offset;
    if (nextOffset == endOffset) {
      remove();
    } else {
      subscriber.noteLag(this);
    }
  }

  /** Removes the bucket from the subscription, and tells the client why. */
  void release(EventType reason, long value) {
    if (!removed) {
      subscriber.sendEvent(new StreamFrames.BucketEvent(bucket, reason, value, 0));
      remove();
    }
  }

  void remove() {
    removed = true;
    subscriber.removeReader(this);
    feed.removeReader(this);
  }
}
