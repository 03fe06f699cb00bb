package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.protocol.LookupRequests.PageRange;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.row.RowValidator;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.raft.ReadListener;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexCursor;
import io.lodestar.storage.index.IndexRow;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.RowLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the lookups that a network thread could not answer. It reads the index, never from the
 * overlay, after a majority has confirmed the leader. From then on every later state of the index
 * is a valid answer too, so a lookup may still wait for the disk or for its client.
 */
final class Lookups {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MIN_READ_BYTES = 4 << 10;
  private static final long ESTIMATED_ROW_BYTES = 256;

  private abstract class Lookup implements ReadListener {
    final Responder responder;
    final long tag;
    final long hash;
    private final int cost;

    Lookup(Responder responder, long tag, long hash, int cost) {
      this.responder = responder;
      this.tag = tag;
      this.hash = hash;
      this.cost = cost;
    }

    abstract void readIndex();

    @Override
    public final void onConfirmed(long readIndex) {
      responder.endStage(RequestStage.CONFIRMATION);
      resume();
    }

    @Override
    public final void onRefused() {
      responder.endStage(RequestStage.CONFIRMATION);
      refuse(Refusal.NOT_LEADER, "this replica cannot prove that it leads the bucket");
    }

    final void refuseUnreadable(Throwable cause) {
      if (readingLookups.remove(this)) {
        refuse(Refusal.NOT_READY, "the index cannot be read: " + cause.getMessage());
      }
    }

    /** Returns false, having refused or deferred the lookup, if it cannot be answered now. */
    final boolean checkAnswerable() {
      if (!isServing.getAsBoolean()) {
        refuse(Refusal.NOT_READY, "the replica is catching up, or its log conflicts with history");
        return false;
      }
      if (responder.isCongested()) {
        responder.runWhenDrained(
            this::resume,
            () -> refuse(Refusal.OVERLOADED, "the client is behind in reading its responses"));
        return false;
      }
      return true;
    }

    /** Ends the lookup, and returns the frame for its response. */
    final ByteWriter finish() {
      context.lookupMetrics().countOperations(replica.getGroupId(), 1);
      responder.finishLookup(replica.getGroupId(), cost);
      return responder.getFrame();
    }

    private void resume() {
      if (checkAnswerable()) {
        readIndex();
      }
    }

    final void refuse(Refusal refusal, String message) {
      Responses.writeLookupRefusal(finish(), tag, refusal, replica.getLeaderId(), message);
    }
  }

  private final class KeyLookup extends Lookup implements BucketIndex.ReadCallback {
    private final byte[] key;
    private final long deadlineNanos;

    KeyLookup(Responder responder, long tag, long hash, byte[] key, int cost, long deadlineNanos) {
      super(responder, tag, hash, cost);
      this.deadlineNanos = deadlineNanos;
      this.key = key;
    }

    @Override
    void readIndex() {
      switch (index.probe(key, 0, key.length, hash, row)) {
        case FOUND -> {
          respond(row);
          row.clear();
        }
        case ABSENT -> respond(null);
        case NEEDS_IO -> {
          readingLookups.add(this);
          index.read(key, 0, key.length, hash, BucketIndex.ReadPurpose.LOOKUP, this);
        }
      }
    }

    @Override
    public void onRow(@Nullable IndexRow found) {
      responder.endStage(RequestStage.DISK_READ);
      if (readingLookups.remove(this) && checkAnswerable()) {
        respond(found);
      }
    }

    @Override
    public void onFailure(Throwable cause) {
      refuseUnreadable(cause);
    }

    @Override
    public void onExpired() {
      if (readingLookups.remove(this)) {
        context.lookupMetrics().countExpiry();
        refuse(Refusal.EXPIRED, "");
      }
    }

    @Override
    public boolean isLowPriority() {
      return responder.isLowPriority();
    }

    @Override
    public boolean isExpired() {
      return context.loop().getNanoTime() - deadlineNanos >= 0;
    }

    private void respond(@Nullable IndexRow found) {
      if (found == null) {
        Responses.writeNoRow(finish(), tag);
      } else {
        Responses.writeRow(
            finish(),
            tag,
            found.getVersion(),
            found.getArray(),
            found.getValueOffset(),
            found.getValueLength());
      }
    }
  }

  private final class PrefixLookup extends Lookup {
    private final byte[] prefix;
    private final byte[] afterKey;
    private final int maxRowCount;

    PrefixLookup(
        Responder responder, long tag, long hash, byte[] prefix, PageRange range, int cost) {
      super(responder, tag, hash, cost);
      this.prefix = prefix;
      afterKey = range.afterKey();
      maxRowCount = range.maxRowCount();
    }

    @Override
    void readIndex() {
      readPage(
          afterKey.length == 0 ? Long.MIN_VALUE : computeSortKey(afterKey),
          Math.clamp(maxRowCount * ESTIMATED_ROW_BYTES, MIN_READ_BYTES, PAGE_BYTES));
    }

    private long computeSortKey(byte[] key) {
      return RowLayout.computeSortKey(key, 0, key.length, hash);
    }

    /** Returns whether a row at or above the sort key of {@code afterKey} follows that key. */
    private boolean followsAfterKey(byte[] key) {
      return afterKey.length == 0
          || Arrays.compareUnsigned(key, afterKey) > 0
          || computeSortKey(key) != computeSortKey(afterKey);
    }

    /**
     * Answers, or reads again. It keeps no rows between reads, because no budget would cover them.
     */
    private void handleBatch(RowBatch rows, boolean isLast, long startSortKey, int readBytes) {
      List<Responses.VersionedRow> page = new ArrayList<>();
      while (page.size() < maxRowCount && rows.readRow(row)) {
        byte[] key = Keys.copyKey(row);
        if (!page.isEmpty() || followsAfterKey(key)) {
          page.add(new Responses.VersionedRow(key, Keys.copyValue(row), row.getVersion()));
        }
      }
      boolean hasMore = !isLast || (page.size() == maxRowCount && rows.readRow(row));
      row.clear();
      if (hasMore && page.size() < maxRowCount && readBytes < PAGE_BYTES) {
        readPage(startSortKey, Math.min(PAGE_BYTES, 8 * readBytes));
      } else if (hasMore && page.isEmpty()) {
        // The rows up to afterKey filled the batch, which ends only at a change of sort key.
        readPage(startSortKey + 1, readBytes);
      } else {
        Responses.writePage(finish(), tag, page, hasMore);
      }
    }

    private void readPage(long startSortKey, int readBytes) {
      IndexCursor cursor = index.openScan(prefix, 0, prefix.length, hash, startSortKey);
      readingLookups.add(this);
      cursor.readBatch(
          readBytes,
          new IndexCursor.Callback() {
            @Override
            public void onBatch(RowBatch rows, boolean isLast) {
              responder.endStage(RequestStage.DISK_READ);
              cursor.close();
              if (readingLookups.remove(PrefixLookup.this) && checkAnswerable()) {
                handleBatch(rows, isLast, startSortKey, readBytes);
              }
            }

            @Override
            public void onFailure(Throwable cause) {
              cursor.close();
              refuseUnreadable(cause);
            }
          });
    }
  }

  private final BucketContext context;
  private final Replica replica;
  private final BucketIndex index;
  private final TableInfo table;
  private final int bucket;
  private final BooleanSupplier isServing;
  private final RowValidator validator = new RowValidator();
  private final IndexRow row = new IndexRow();

  /** The unanswered lookups that wait for a callback of the index. */
  private final Set<Lookup> readingLookups = new LinkedHashSet<>();

  Lookups(
      BucketContext context,
      Replica replica,
      BucketIndex index,
      TableInfo table,
      int bucket,
      BooleanSupplier isServing) {
    this.context = context;
    this.replica = replica;
    this.index = index;
    this.table = table;
    this.bucket = bucket;
    this.isServing = isServing;
  }

  /** Redirects the lookups that wait for the disk to the next leader, since a read may hang. */
  void onLeadershipLost() {
    List<Lookup> refused = List.copyOf(readingLookups);
    readingLookups.clear();
    refused.forEach(Lookup::onRefused);
  }

  void submit(Responder responder, LookupRequest request) {
    long tag = request.tag();
    byte[] key = request.key();
    PageRange page = request.page();
    int cost = request.getCost();
    long hash;
    try {
      hash = Keys.hashLookup(table, bucket, request, validator);
      checkArgument(page == null || page.maxRowCount() > 0, "maxRowCount is not positive");
    } catch (IllegalArgumentException | MalformedDataException e) {
      Responses.writeLookupRefusal(
          responder.getFrame(), tag, Refusal.INVALID, 0, String.valueOf(e.getMessage()));
      responder.finishLookup(replica.getGroupId(), cost);
      return;
    }
    if (page == null) {
      // A disk read then overlaps the confirmation of leadership.
      if (!responder.isLowPriority()) {
        index.preload(key, hash);
      }
      replica.confirmLeadership(
          new KeyLookup(responder, tag, hash, key, cost, request.getDeadlineNanos()));
    } else {
      replica.confirmLeadership(new PrefixLookup(responder, tag, hash, key, page, cost));
    }
  }
}
