package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that the shards have committed since the endpoint last published. It is thread-safe,
 * and wakes the endpoint about once per publication rather than once per batch.
 */
final class Inbox {
  /** Above this, batches are dropped, and their readers catch up from the log. */
  private static final int MAX_BYTES = 32 << 20;

  /** Above this, waiting longer would save nothing. */
  private static final int URGENT_BYTES = 2 << 20;

  /** The new changes of one bucket. {@code batches} may end before {@code endOffset}. */
  static final class Update {
    final BucketFeed feed;
    final List<ChangeBatch> batches = new ArrayList<>();
    Schema schema;
    TermLog terms = TermLog.EMPTY;
    long endOffset;

    Update(BucketFeed feed, Schema schema) {
      this.feed = feed;
      this.schema = schema;
    }
  }

  private final Runnable nonEmptyListener;
  private final Runnable urgencyListener;
  private List<Update> updates = new ArrayList<>();
  private long byteCount;

  Inbox(Runnable nonEmptyListener, Runnable urgencyListener) {
    this.nonEmptyListener = nonEmptyListener;
    this.urgencyListener = urgencyListener;
  }

  synchronized void addBatch(BucketFeed feed, Schema schema, TermLog terms, ChangeBatch batch) {
    if (updates.isEmpty()) {
      nonEmptyListener.run();
    }
    Update update = feed.pendingUpdate;
    if (update == null) {
      update = new Update(feed, schema);
      feed.pendingUpdate = update;
      updates.add(update);
    }
    update.schema = schema;
    update.terms = terms;
    update.endOffset = batch.getEndOffset();
    if (byteCount < MAX_BYTES) {
      update.batches.add(batch);
      if (byteCount < URGENT_BYTES && byteCount + batch.byteCount() >= URGENT_BYTES) {
        urgencyListener.run();
      }
      byteCount += batch.byteCount();
    }
  }

  synchronized List<Update> takeUpdates() {
    List<Update> taken = updates;
    taken.forEach(update -> update.feed.pendingUpdate = null);
    updates = new ArrayList<>();
    byteCount = 0;
    return taken;
  }
}
