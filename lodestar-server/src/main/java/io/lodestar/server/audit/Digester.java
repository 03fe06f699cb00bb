package io.lodestar.server.audit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.rebuild.ChangeFeed;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.rebuild.UnreadableFiles;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexCursor;
import io.lodestar.storage.index.RowBatch;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;

/** Computes the digests of one local replica's three views. Hashing runs off the event loop. */
final class Digester {
  private static final int INDEX_BATCH_LENGTH = 512 << 10;
  private static final int HISTORY_BATCH_ROW_COUNT = 8192;

  private interface BatchHasher<R> {
    /** Returns whether {@code reader} may have more. */
    boolean hashBatch(R reader) throws IOException;
  }

  private final ColdHistory history;
  private final Changelog changelog;
  private final KeySample sample;
  private final LongFunction<CompletableFuture<?>> throttle;

  /** Creates a digester that runs at full speed. */
  Digester(ColdHistory history, Changelog changelog, KeySample sample) {
    this(history, changelog, sample, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
  }

  /** {@code throttle} gets the hashed length of each batch, and may delay or fail the next. */
  Digester(
      ColdHistory history,
      Changelog changelog,
      KeySample sample,
      LongFunction<CompletableFuture<?>> throttle) {
    this.throttle = throttle;
    this.history = history;
    this.changelog = changelog;
    this.sample = sample;
  }

  /** Digests are comparable only if this was the same, since they omit dropped columns. */
  static int getDropVersion(TableInfo table) {
    return DroppedCellRemover.findDropVersion(table.schema());
  }

  /** Digests {@code index} as it is now. */
  CompletableFuture<Digest> digestIndex(BucketIndex index) {
    DigestBuilder builder = createBuilder();
    IndexCursor cursor = index.openSnapshot(Long.MIN_VALUE);
    var hasMoreRows = new AtomicBoolean(true);
    return Futures.repeatWhile(
            history.loop(),
            hasMoreRows::get,
            () ->
                readBatch(cursor, hasMoreRows)
                    .thenCompose(rows -> runBlocking(() -> builder.addRows(rows)))
                    .thenCompose(_ -> throttle.apply(builder.takeHashedLength())))
        .whenComplete((_, _) -> cursor.close())
        .thenApply(_ -> builder.build());
  }

  /** Digests the rows that history has as of {@code endOffset}. */
  CompletableFuture<Digest> digestHistory(RangeIndex index, long endOffset) {
    DigestBuilder builder = createBuilder();
    return addHistoryRows(builder, index, endOffset).thenApply(_ -> builder.build());
  }

  /** Digests what the tiered changes {@code [startOffset, endOffset)} add and remove. */
  CompletableFuture<Digest> digestColdChanges(long startOffset, long endOffset) {
    DigestBuilder builder = createBuilder();
    TableInfo table = changelog.getTable();
    int bucket = changelog.getBucket();
    return readHistory(
            builder,
            () ->
                history
                    .reader()
                    .openChanges(table, bucket, startOffset, endOffset)
                    .limitSchemaVersion(table.schema().getVersion()),
            changes -> builder.applyChanges(changes, HISTORY_BATCH_ROW_COUNT))
        .thenApply(_ -> builder.build());
  }

  /**
   * Replays the stream over the rows as of {@code startOffset}, and returns its digest at each of
   * {@code endOffsets}. They lie between the start offset and the local log's end.
   */
  CompletableFuture<Map<Long, Digest>> digestStream(
      RangeIndex index, long startOffset, NavigableSet<Long> endOffsets) {
    return replayFeed(index, new ChangeFeed(changelog, history, startOffset), endOffsets);
  }

  /**
   * Like {@link #digestStream}, but reads the changelog files even where the hot log has their
   * changes.
   */
  CompletableFuture<Digest> digestChangelogFiles(
      RangeIndex index, long startOffset, long endOffset) {
    return replayFeed(
            index,
            ChangeFeed.createColdFeed(changelog, history, index, startOffset),
            new TreeSet<>(List.of(endOffset)))
        .thenApply(digests -> requireNonNull(digests.get(endOffset)));
  }

  private CompletableFuture<Map<Long, Digest>> replayFeed(
      RangeIndex index, ChangeFeed feed, NavigableSet<Long> endOffsets) {
    DigestBuilder builder = createBuilder();
    Map<Long, Digest> digests = new TreeMap<>();
    long startOffset = feed.getNextOffset();
    return addHistoryRows(builder, index, startOffset)
        .thenCompose(
            _ -> {
              digests.put(startOffset, builder.build());
              return Futures.repeatWhile(
                  history.loop(),
                  () -> feed.getNextOffset() < endOffsets.last(),
                  () ->
                      feed.readBatches()
                          .thenCompose(
                              batches ->
                                  runBlocking(
                                      () ->
                                          batches.forEach(
                                              batch ->
                                                  replayBatch(
                                                      builder, batch, endOffsets, digests)))));
            })
        .whenComplete((_, _) -> feed.close())
        .thenApply(_ -> digests);
  }

  private static void replayBatch(
      DigestBuilder builder,
      ChangeBatch batch,
      NavigableSet<Long> endOffsets,
      Map<Long, Digest> digests) {
    long offset = batch.baseOffset();
    for (long endOffset : endOffsets.subSet(offset, false, batch.getEndOffset(), true)) {
      builder.applyChanges(batch.slice(offset, endOffset));
      digests.put(endOffset, builder.build());
      offset = endOffset;
    }
    builder.applyChanges(batch.slice(offset, endOffsets.last()));
  }

  private DigestBuilder createBuilder() {
    return new DigestBuilder(changelog.getTable().schema(), sample);
  }

  private CompletableFuture<Empty> addHistoryRows(
      DigestBuilder builder, RangeIndex index, long endOffset) {
    if (endOffset == 0) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    return addRemainingRows(builder, index, endOffset, new UnreadableFiles());
  }

  /** Rows come in version order, so a newer head can supply those that {@code builder} lacks. */
  private CompletableFuture<Empty> addRemainingRows(
      DigestBuilder builder, RangeIndex index, long endOffset, UnreadableFiles unreadableFiles) {
    TableInfo table = changelog.getTable();
    var range =
        new VersionRange(changelog.getBucket(), builder.getNextVersion(), endOffset, endOffset);
    return readHistory(
            builder,
            () -> {
              checkState(
                  getDropVersion(index.getHead().table()) <= builder.getSchema().getVersion(),
                  "history lacks a column whose drop is not in schema version %s",
                  builder.getSchema().getVersion());
              return index.openRows(builder.getSchema(), range);
            },
            rows -> builder.addRows(rows, HISTORY_BATCH_ROW_COUNT))
        .exceptionallyCompose(
            failure ->
                unreadableFiles.recordFailure(failure)
                    ? history
                        .callBlocking(() -> history.reader().openIndex(table))
                        .thenCompose(
                            newest -> addRemainingRows(builder, newest, endOffset, unreadableFiles))
                    : CompletableFuture.failedFuture(failure));
  }

  private <R extends Closeable> CompletableFuture<Empty> readHistory(
      DigestBuilder builder, Callable<R> opener, BatchHasher<R> hasher) {
    var hasMoreRows = new AtomicBoolean(true);
    return history
        .callBlocking(opener)
        .thenCompose(
            reader ->
                Futures.repeatWhile(
                        history.loop(),
                        hasMoreRows::get,
                        () ->
                            history
                                .callBlocking(() -> hasher.hashBatch(reader))
                                .thenAccept(hasMoreRows::set)
                                .thenCompose(_ -> throttle.apply(builder.takeHashedLength())))
                    .whenComplete((_, _) -> history.closeReader(reader)));
  }

  private CompletableFuture<Empty> runBlocking(Runnable task) {
    return history.callBlocking(
        () -> {
          task.run();
          return Empty.INSTANCE;
        });
  }

  private static CompletableFuture<RowBatch> readBatch(
      IndexCursor cursor, AtomicBoolean hasMoreRows) {
    var result = new CompletableFuture<RowBatch>();
    cursor.readBatch(
        INDEX_BATCH_LENGTH,
        new IndexCursor.Callback() {
          @Override
          public void onBatch(RowBatch rows, boolean isLast) {
            hasMoreRows.set(!isLast);
            result.complete(rows);
          }

          @Override
          public void onFailure(Throwable cause) {
            result.completeExceptionally(cause);
          }
        });
    return result;
  }
}
