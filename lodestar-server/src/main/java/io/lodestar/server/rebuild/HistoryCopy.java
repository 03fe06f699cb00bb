package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.RowCursor;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.bucket.LoadProgress;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.RowLayout;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an index with the rows that cold history has as of one offset. They arrive in the order of
 * their versions, so an interrupted load resumes at a version.
 */
final class HistoryCopy {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCopy.class);
  private static final int BATCH_LENGTH = 256 << 10;

  /**
   * The cheapest way to reach the hot log from cold history.
   *
   * @param rows the rows to load before the replay, or null for a replay alone
   * @param rowCount the rows and changes that have to be read
   */
  record Plan(RangeIndex history, TableInfo table, @Nullable VersionRange rows, long rowCount) {
    /** Returns whether the plan discards what the index holds. */
    boolean replacesRows() {
      return rows != null && rows.startVersion() == 0;
    }
  }

  private record Batch(RowBatch rows, LoadProgress progress) {}

  private final RebuildContext context;
  private final IndexTarget target;
  private final BooleanSupplier isPreempted;

  /** A load ends early, and leaves the index incomplete, once {@code isPreempted} holds. */
  HistoryCopy(RebuildContext context, IndexTarget target, BooleanSupplier isPreempted) {
    this.isPreempted = isPreempted;
    this.context = context;
    this.target = target;
  }

  CompletableFuture<Plan> createPlan() {
    Changelog changelog = target.getChangelog();
    // This schema decodes everything up to the log's end, but history may be ahead of both.
    TableInfo table = changelog.getTable().withSchema(changelog.getLoggedSchema());
    long logEndOffset = changelog.getEndOffset();
    int bucket = changelog.getBucket();
    LoadProgress progress = target.getLoadProgress();
    long replayOffset = progress == null ? target.getIndexedOffset() : progress.endOffset();
    long hotStartOffset = changelog.getHotStartOffset();
    ColdHistory history = context.history();
    return history.callBlocking(
        () -> {
          RangeIndex index = history.reader().openIndex(table);
          long endOffset =
              Math.max(
                  hotStartOffset,
                  Math.min(logEndOffset, index.getHead().tiered().offsets()[bucket]));
          index.checkReadable(bucket, endOffset);
          VersionRange allRows = VersionRange.ofAllRows(bucket, endOffset);
          var replacement = new Plan(index, table, allRows, index.estimateRowCount(allRows));
          // For an empty index a load wins a tie, because it skips the superseded rows.
          if (replayOffset <= 0
              || replayOffset < index.getHead().earliestOffsets()[bucket]
              || (progress != null && replayOffset > endOffset)) {
            return replacement;
          }
          VersionRange missingRows =
              progress == null
                  ? null
                  : new VersionRange(bucket, progress.nextVersion(), replayOffset, replayOffset);
          long rowCount =
              endOffset
                  - replayOffset
                  + (missingRows == null ? 0 : index.estimateRowCount(missingRows));
          return replacement.rowCount() < rowCount
              ? replacement
              : new Plan(index, table, missingRows, rowCount);
        });
  }

  /** Loads the plan's rows, if it has any. */
  CompletableFuture<Empty> loadRows(Plan plan) {
    VersionRange range = plan.rows();
    if (range == null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    ColdHistory history = context.history();
    return history
        .callBlocking(() -> plan.history().openRows(plan.table().schema(), range))
        .thenCompose(
            cursor ->
                loadBatches(plan, range.endOffset(), cursor)
                    .whenComplete((_, _) -> history.closeReader(cursor)));
  }

  private CompletableFuture<Empty> loadBatches(Plan plan, long endOffset, RowCursor cursor) {
    if (!target.isActive()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    if (plan.replacesRows()) {
      target.discardRows();
    } else {
      LOG.info(
          "The load of bucket {} resumes at {}", target.getChangelog(), target.getLoadProgress());
    }
    return Futures.repeatWhile(
        context.loop(),
        () ->
            target.isActive()
                && target.getIndexedOffset() == IndexTarget.INCOMPLETE
                && !isPreempted.getAsBoolean(),
        () ->
            context
                .history()
                .callBlocking(() -> readBatch(plan.table().schema(), endOffset, cursor))
                .thenCompose(this::insertBatch));
  }

  private CompletableFuture<Empty> insertBatch(Batch batch) {
    return context
        .submitLoad(target, () -> target.loadRows(batch.rows(), batch.progress()))
        .thenCompose(_ -> context.throttleReceipt(batch.rows().getLength()));
  }

  private static Batch readBatch(Schema schema, long endOffset, RowCursor rows) throws IOException {
    ByteWriter output = new ByteWriter(BATCH_LENGTH + BATCH_LENGTH / 16);
    while (output.getLength() < BATCH_LENGTH && rows.next()) {
      byte[] array = rows.getArray();
      long bucketKeyHash = schema.hashBucketKey(array, rows.getKeyOffset(), rows.getKeyLength());
      long sortKey =
          RowLayout.computeSortKey(array, rows.getKeyOffset(), rows.getKeyLength(), bucketKeyHash);
      int offset = output.reserve(RowLayout.HEADER_LENGTH);
      RowLayout.writeHeader(
          output.getArray(),
          offset,
          sortKey,
          rows.getVersion(),
          rows.getKeyLength(),
          rows.getValueLength());
      output.writeBytes(array, rows.getKeyOffset(), rows.getKeyLength());
      output.writeBytes(array, rows.getValueOffset(), rows.getValueLength());
    }
    long nextVersion = output.getLength() < BATCH_LENGTH ? endOffset : rows.getVersion() + 1;
    return new Batch(
        new RowBatch(output.getArray(), 0, output.getLength()),
        new LoadProgress(endOffset, nextVersion));
  }
}
