package io.lodestar.server.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockEncoder;
import io.lodestar.core.stream.ChangeBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Serves lagging subscribers from the log, in turns. A few reads run at a time, which bounds their
 * memory, and they are encoded on other threads, so that they do not delay live readers.
 */
final class CatchUpScheduler {
  private static final int MAX_ACTIVE_READ_COUNT = 4;
  private static final int MAX_BUCKETS_PER_READ = 64;
  private static final int BYTES_PER_READ = 2 << 20;

  private final EventLoop loop;
  private final Executor encodingExecutor;
  private final ArrayDeque<Subscriber> waitingSubscribers = new ArrayDeque<>();
  private int activeReadCount;

  CatchUpScheduler(EventLoop loop, Executor encodingExecutor) {
    this.loop = loop;
    this.encodingExecutor = encodingExecutor;
  }

  void enqueue(Subscriber subscriber) {
    waitingSubscribers.add(subscriber);
    // Deferred, so that one read covers all the buckets that fall behind together.
    loop.execute(this::startReads);
  }

  private void startReads() {
    while (activeReadCount < MAX_ACTIVE_READ_COUNT && !waitingSubscribers.isEmpty()) {
      Subscriber subscriber = waitingSubscribers.remove();
      List<BucketReader> readers = subscriber.takeLaggingReaders(MAX_BUCKETS_PER_READ);
      if (readers.isEmpty()) {
        subscriber.finishCatchUp();
      } else {
        activeReadCount++;
        new Read(subscriber, readers).start();
      }
    }
  }

  /** One turn of one subscriber. */
  private final class Read {
    private final Subscriber subscriber;
    private final List<BucketReader> readers;

    /** The range that each reader asked for, and later the one that it gets. */
    private final OffsetRange[] ranges;

    private final ShardTap.ReadResult[] results;
    private final AtomicInteger pendingCount;
    private Schema schema;

    Read(Subscriber subscriber, List<BucketReader> readers) {
      this.subscriber = subscriber;
      this.readers = readers;
      ranges = new OffsetRange[readers.size()];
      results = new ShardTap.ReadResult[readers.size()];
      pendingCount = new AtomicInteger(readers.size());
      schema = readers.getFirst().getFeed().getSchema();
    }

    void start() {
      int maxBytes = BYTES_PER_READ / readers.size();
      boolean prefersHistory = subscriber.getRequest().prefersHistory();
      for (int i = 0; i < readers.size(); i++) {
        int index = i;
        BucketFeed feed = readers.get(i).getFeed();
        // Stopping at the published end lets the reader share the next publication.
        OffsetRange range = readers.get(i).getUnsentRange(feed.getEndOffset());
        ranges[i] = range;
        if (feed.getSchema().getColumnCount() > schema.getColumnCount()) {
          schema = feed.getSchema();
        }
        ShardTap tap = feed.getTap();
        Consumer<ShardTap.ReadResult> callback = result -> addResult(index, result);
        tap.getLoop()
            .execute(
                () -> tap.readRange(feed.getGroupId(), range, maxBytes, prefersHistory, callback));
      }
    }

    /** Runs on a shard's loop. */
    private void addResult(int index, ShardTap.ReadResult result) {
      results[index] = result;
      if (pendingCount.decrementAndGet() == 0) {
        loop.execute(this::encode);
      }
    }

    private void encode() {
      encodingExecutor.execute(
          () -> {
            List<ByteWriter> frames = encodeFrames();
            loop.execute(() -> finish(frames));
          });
    }

    private List<ByteWriter> encodeFrames() {
      List<ChangeBatch> batches = new ArrayList<>();
      for (int i = 0; i < results.length; i++) {
        if (!results[i].batches().isEmpty()) {
          BucketReader.sliceBatches(results[i].batches(), ranges[i], batches);
          ranges[i] =
              new OffsetRange(
                  ranges[i].bucket(), ranges[i].startOffset(), batches.getLast().getEndOffset());
        }
      }
      List<ByteWriter> frames = new ArrayList<>();
      var projection = subscriber.getRequest().columns();
      for (ChangeBlock block : new BlockEncoder(schema).encodeBlocks(batches, projection)) {
        frames.add(new ByteWriter());
        block.writeFrame(projection, frames.getLast());
      }
      return frames;
    }

    private void finish(List<ByteWriter> frames) {
      // The client may have moved a released bucket elsewhere, so its changes must not be sent.
      if (readers.stream().anyMatch(BucketReader::isRemoved)) {
        readers.forEach(subscriber::noteLag);
      } else {
        frames.forEach(frame -> subscriber.sendChanges(schema, frame));
        for (int i = 0; i < results.length; i++) {
          if (results[i].batches().isEmpty()) {
            readers.get(i).release(results[i].eventType(), results[i].eventValue());
          } else {
            readers.get(i).advance(ranges[i].endOffset());
          }
        }
      }
      activeReadCount--;
      subscriber.finishCatchUp();
      startReads();
    }
  }
}
