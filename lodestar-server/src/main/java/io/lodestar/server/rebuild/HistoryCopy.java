package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.RowCursor;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.RowLayout;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Fills an index with the rows that cold history has as of one offset. */
final class HistoryCopy {
  private static final int BATCH_LENGTH = 256 << 10;

  /**
   * The cheaper way to reach {@code endOffset} from cold history.
   *
   * @param copiesRows whether to start over from a base, instead of replaying the missing changes
   * @param rowCount the rows and changes that have to be read
   */
  record Plan(
      RangeIndex history, TableInfo table, long endOffset, boolean copiesRows, long rowCount) {}

  private final RebuildContext context;
  private final IndexTarget target;
  private boolean hasMoreRows = true;

  HistoryCopy(RebuildContext context, IndexTarget target) {
    this.context = context;
    this.target = target;
  }

  CompletableFuture<Plan> createPlan() {
    Changelog changelog = target.getChangelog();
    // This schema decodes everything up to the log's end, but history may be ahead of both.
    TableInfo table = changelog.getTable();
    long logEndOffset = changelog.getEndOffset();
    int bucket = changelog.getBucket();
    long indexedOffset = target.getIndexedOffset();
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
          Base base = index.findBase(bucket, endOffset);
          long copyCount =
              base == null ? endOffset : base.countRows() + endOffset - base.endOffset();
          long replayCount = endOffset - indexedOffset;
          // For an empty index a copy wins a tie, because it skips the superseded rows.
          boolean copiesRows =
              indexedOffset <= 0
                  || indexedOffset < index.getHead().earliestOffsets()[bucket]
                  || copyCount < replayCount;
          return new Plan(
              index, table, endOffset, copiesRows, copiesRows ? copyCount : replayCount);
        });
  }

  CompletableFuture<Empty> copyRows(Plan plan) {
    ColdHistory history = context.history();
    int bucket = target.getChangelog().getBucket();
    return history
        .callBlocking(
            () -> plan.history().openRows(plan.table().schema(), bucket, plan.endOffset()))
        .thenCompose(
            rows -> copyRows(plan, rows).whenComplete((_, _) -> history.closeReader(rows)));
  }

  private CompletableFuture<Empty> copyRows(Plan plan, RowCursor rows) {
    if (!target.isActive()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    BucketIndex index = target.beginCheckpoint();
    return Futures.repeatWhile(
        context.loop(),
        () -> target.isActive() && hasMoreRows,
        () ->
            context
                .history()
                .callBlocking(() -> readBatch(plan.table().schema(), rows))
                .thenCompose(
                    batch -> {
                      hasMoreRows = batch.getLength() >= BATCH_LENGTH;
                      if (target.isActive()) {
                        index.putAll(batch);
                        if (!hasMoreRows) {
                          target.finishCheckpoint(plan.endOffset());
                        }
                      }
                      return context.awaitCapacity(batch.getLength());
                    }));
  }

  private static RowBatch readBatch(Schema schema, RowCursor rows) throws IOException {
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
    return new RowBatch(output.getArray(), 0, output.getLength());
  }
}
