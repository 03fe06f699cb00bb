package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.EncodedChanges;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the untiered changes of the buckets that a shard leads, and encodes each page as it fills.
 * Tiering then needs no read of the WAL, and its CPU time is spread evenly over the interval. It is
 * only a cache: what it lacks, after a leader change or beyond its capacity, is read from the WAL.
 * Used on the shard's loop. See journal/tiering-buffer.md.
 */
final class TieringBuffer {
  /** The pages of one bucket in one epoch. They are contiguous. */
  private record BucketPages(int epoch, ArrayDeque<Page> pages) {}

  private final EventLoop loop;
  private final PageEncoder encoder;
  private final MemoryAccount memory;
  private final int maxPageBytes;
  private final Long2ObjectOpenHashMap<BucketPages> buckets = new Long2ObjectOpenHashMap<>();

  TieringBuffer(
      EventLoop loop,
      Executor executor,
      TieringEncoderPool encoders,
      MemoryAccount memory,
      int maxPageBytes) {
    this.loop = loop;
    this.memory = memory;
    this.maxPageBytes = maxPageBytes;
    encoder = new PageEncoder(loop, executor, encoders, this::acceptEncodedPage);
  }

  long getRetainedBytes() {
    return memory.getUsedBytes();
  }

  long getLimitBytes() {
    return memory.getLimitBytes();
  }

  long getRetainedBytes(long groupId) {
    BucketPages bucket = buckets.get(groupId);
    return bucket == null ? 0 : bucket.pages().stream().mapToLong(Page::getRetainedBytes).sum();
  }

  /**
   * Adds the next committed batch, unless the buffer is full. After that, a bucket's batches are
   * refused until its pages are taken, because each gap would cost a read of the WAL.
   */
  void addBatch(long groupId, int epoch, Schema schema, ChangeBatch batch) {
    long byteCount = Page.getRetainedBytes(batch);
    if (memory.getUsedBytes() + byteCount > memory.getLimitBytes()) {
      return;
    }
    ArrayDeque<Page> pages = getPages(groupId, epoch);
    Page last = pages.peekLast();
    if (last != null && last.getEndOffset() != batch.baseOffset()) {
      return;
    }
    memory.acquire(byteCount);
    if (last != null && !last.isSealed()) {
      if (last.hasCapacityFor(batch, maxPageBytes)) {
        last.addBatch(batch);
        return;
      }
      last.seal();
      encoder.submitPage(last, schema);
    }
    pages.add(new Page(batch, loop.getNanoTime()));
  }

  /** Returns the page that is being filled, if it follows a full one above {@code offset}. */
  @Nullable Page findPartialPage(long groupId, int epoch, long offset) {
    ArrayDeque<Page> pages = getPages(groupId, epoch);
    Page last = pages.peekLast();
    return last != null && pages.size() > 1 && !last.isSealed() && last.getStartOffset() > offset
        ? last
        : null;
  }

  /**
   * Discards the pages that a file of {@code schema} from {@code offset} cannot use, and returns
   * the offset of the first buffered change, or {@link Long#MAX_VALUE}.
   */
  long findStartOffset(long groupId, int epoch, Schema schema, long offset) {
    ArrayDeque<Page> pages = getPages(groupId, epoch);
    long discardedOffset = offset;
    for (Page page : pages) {
      EncodedChanges encoded = page.getEncoded();
      if (encoded != null
          && (page.getStartOffset() < offset || !encoded.getSchema().equals(schema))) {
        discardedOffset = Math.max(discardedOffset, page.getEndOffset());
      }
    }
    discardPages(groupId, discardedOffset);
    return pages.isEmpty() ? Long.MAX_VALUE : pages.element().getStartOffset();
  }

  /**
   * Removes and returns the changes that start at {@code offset}, or returns null if they must be
   * read from the WAL, up to {@link #findStartOffset}. It discards the changes before them.
   *
   * @param endOffset the limit for changes that are not encoded, which {@code schema} may not fit
   */
  @Nullable ChangeRange takeChanges(
      long groupId, int epoch, Schema schema, long offset, long endOffset) {
    ArrayDeque<Page> pages = getPages(groupId, epoch);
    while (!pages.isEmpty() && pages.element().getStartOffset() <= offset) {
      Page page = pages.remove();
      EncodedChanges encoded = page.getEncoded();
      List<ChangeBatch> batches = page.getBatches();
      releasePage(page);
      if (encoded != null) {
        if (page.getStartOffset() == offset && encoded.getSchema().equals(schema)) {
          return new ChangeRange.Encoded(encoded, page.getInputBytes(), page.getLogChecksum());
        }
      } else if (page.getEndOffset() > offset) {
        return splitBatches(pages, page, batches, offset, endOffset);
      }
    }
    return null;
  }

  /** Discards the pages that end at or below {@code offset}. */
  void discardPages(long groupId, long offset) {
    BucketPages bucket = buckets.get(groupId);
    if (bucket != null) {
      ArrayDeque<Page> pages = bucket.pages();
      while (!pages.isEmpty() && pages.element().getEndOffset() <= offset) {
        releasePage(pages.remove());
      }
    }
  }

  void removeBucket(long groupId) {
    discardPages(groupId, Long.MAX_VALUE);
    buckets.remove(groupId);
  }

  /** A new epoch can reuse the offsets of the previous one. */
  private ArrayDeque<Page> getPages(long groupId, int epoch) {
    BucketPages bucket = buckets.get(groupId);
    if (bucket == null || bucket.epoch() != epoch) {
      removeBucket(groupId);
      bucket = new BucketPages(epoch, new ArrayDeque<>());
      buckets.put(groupId, bucket);
    }
    return bucket.pages();
  }

  /** Returns the batches of {@code [offset, endOffset)}, and puts the later ones back. */
  private ChangeRange splitBatches(
      ArrayDeque<Page> pages, Page page, List<ChangeBatch> batches, long offset, long endOffset) {
    List<ChangeBatch> taken = new ArrayList<>(batches.size());
    Page rest = null;
    for (ChangeBatch batch : batches) {
      if (batch.baseOffset() < endOffset) {
        if (batch.getEndOffset() > offset) {
          taken.add(batch.slice(offset, Long.MAX_VALUE));
        }
      } else if (rest == null) {
        rest = new Page(batch, loop.getNanoTime());
      } else {
        rest.addBatch(batch);
      }
    }
    if (rest != null) {
      if (page.isSealed()) {
        rest.seal();
      }
      memory.acquire(rest.getRetainedBytes());
      pages.addFirst(rest);
    }
    return new ChangeRange.Batches(taken);
  }

  private void acceptEncodedPage(Page page, EncodedChanges changes) {
    memory.release(page.getRetainedBytes());
    page.setEncoded(changes);
    memory.acquire(page.getRetainedBytes());
  }

  private void releasePage(Page page) {
    memory.release(page.getRetainedBytes());
    page.release();
  }
}
