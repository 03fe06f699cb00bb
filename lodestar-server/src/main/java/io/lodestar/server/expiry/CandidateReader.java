package io.lodestar.server.expiry;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.RowCursor;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ttl.ExpiryCandidates;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.rebuild.ColdHistory;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the keys of the first versions of a range, from the hot log or from history. Versions that
 * it sees replaced are left out.
 */
final class CandidateReader {
  private static final int HOT_READ_BYTES = 256 << 10;
  private static final int MAX_HOT_BYTES = 16 << 20;
  private static final int MAX_KEY_BYTES = 1 << 20;

  private final Changelog changelog;
  private final ColdHistory history;
  private final long startOffset;
  private final long endOffset;
  private final int maxCount;
  private final Long2ObjectLinkedOpenHashMap<byte[]> keysByVersion =
      new Long2ObjectLinkedOpenHashMap<>();
  private long nextOffset;
  private long hotBytes;
  private long keyBytes;
  private boolean isHotLogCut;

  CandidateReader(
      Changelog changelog, ColdHistory history, long startOffset, long endOffset, int maxCount) {
    this.changelog = changelog;
    this.history = history;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    this.maxCount = maxCount;
    nextOffset = startOffset;
  }

  static boolean isCold(Changelog changelog, long startOffset, long endOffset) {
    return startOffset < Math.min(endOffset, changelog.getHotStartOffset());
  }

  /** Completes on the shard's loop. The result may end at the range's start. */
  CompletableFuture<ExpiryCandidates> readCandidates() {
    if (isCold(changelog, startOffset, endOffset)) {
      TableInfo table = changelog.getTable();
      int bucket = changelog.getBucket();
      return history.callBlocking(() -> readColdKeys(table, bucket));
    }
    return Futures.repeatWhile(
            history.loop(), () -> !isHotLogCut && needsMoreChanges(), this::readHotKeys)
        .thenApply(_ -> new ExpiryCandidates(List.copyOf(keysByVersion.values()), nextOffset));
  }

  private boolean needsMoreChanges() {
    return nextOffset < endOffset
        && keysByVersion.size() < maxCount
        && keyBytes < MAX_KEY_BYTES
        && hotBytes < MAX_HOT_BYTES;
  }

  private CompletableFuture<Empty> readHotKeys() {
    var batches = new CompletableFuture<List<ChangeBatch>>();
    changelog.readChanges(nextOffset, HOT_READ_BYTES, batches::complete);
    return batches.thenApply(
        read -> {
          isHotLogCut = read.isEmpty();
          read.forEach(this::addKeys);
          return Empty.INSTANCE;
        });
  }

  private void addKeys(ChangeBatch batch) {
    var change = new ChangeReader().wrap(batch);
    while (needsMoreChanges() && change.next()) {
      keysByVersion.remove(change.getPreviousOffset());
      if (change.getType() != ChangeType.DELETE) {
        keysByVersion.put(
            change.getOffset(),
            copyKey(change.getArray(), change.getKeyOffset(), change.getKeyLength()));
      }
      nextOffset = change.getOffset() + 1;
    }
    hotBytes += batch.byteCount();
  }

  /**
   * Reads the newest base where that covers the range, since it lacks most replaced versions. The
   * changes after the range are not read: the index tells which rows they have replaced.
   */
  private ExpiryCandidates readColdKeys(TableInfo table, int bucket) throws IOException {
    RangeIndex index =
        history
            .reader()
            .openRecentIndex(table, head -> head.tiered().offsets()[bucket] > startOffset);
    long tieredOffset = index.getHead().tiered().offsets()[bucket];
    Base base = index.findBase(bucket, tieredOffset);
    long asOfOffset =
        base != null && base.endOffset() > startOffset
            ? base.endOffset()
            : Math.min(Math.min(endOffset, tieredOffset), startOffset + maxCount);
    var range = new VersionRange(bucket, startOffset, Math.min(endOffset, asOfOffset), asOfOffset);
    List<byte[]> keys = new ArrayList<>();
    try (RowCursor rows = index.openKeys(table.schema(), range)) {
      while (rows.next()) {
        if (keys.size() == maxCount || keyBytes >= MAX_KEY_BYTES) {
          return new ExpiryCandidates(keys, rows.getVersion());
        }
        keys.add(copyKey(rows.getArray(), rows.getKeyOffset(), rows.getKeyLength()));
      }
    }
    return new ExpiryCandidates(keys, range.endVersion());
  }

  private byte[] copyKey(byte[] array, int offset, int length) {
    keyBytes += length;
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
