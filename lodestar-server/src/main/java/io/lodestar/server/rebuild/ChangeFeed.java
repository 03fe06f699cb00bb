package io.lodestar.server.rebuild;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.server.bucket.Changelog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a local replica's changes in order: from the hot log where that has them, and otherwise
 * from cold history. Used on the shard's loop, one read at a time.
 */
public final class ChangeFeed implements AutoCloseable {
  private static final int READ_LENGTH = 256 << 10;

  private final Changelog changelog;
  private final ColdHistory history;
  private final LongSupplier hotStartOffset;
  private final UnreadableFiles unreadableFiles = new UnreadableFiles();

  /** The head of the next cold read, or null for the newest. */
  private @Nullable RangeIndex index;

  private final int schemaVersion;
  private long nextOffset;
  private @Nullable ChangelogReader coldReader;
  private long coldEndOffset;

  public ChangeFeed(Changelog changelog, ColdHistory history, long startOffset) {
    this(changelog, history, startOffset, changelog::getHotStartOffset);
  }

  private ChangeFeed(
      Changelog changelog, ColdHistory history, long startOffset, LongSupplier hotStartOffset) {
    this.hotStartOffset = hotStartOffset;
    this.changelog = changelog;
    this.history = history;
    nextOffset = startOffset;
    schemaVersion = changelog.getLoggedSchema().getVersion();
  }

  /** Returns a feed of the changes that are tiered in {@code index}, which reads no hot log. */
  public static ChangeFeed createColdFeed(
      Changelog changelog, ColdHistory history, RangeIndex index, long startOffset) {
    long tieredOffset = index.getHead().tiered().offsets()[changelog.getBucket()];
    var feed = new ChangeFeed(changelog, history, startOffset, () -> tieredOffset);
    feed.index = index;
    return feed;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns the next batches, which may be none. The next offset must be below the log's end. */
  public CompletableFuture<List<ChangeBatch>> readBatches() {
    CompletableFuture<List<ChangeBatch>> batches;
    if (coldReader != null) {
      batches = readCold(coldReader);
    } else if (nextOffset >= hotStartOffset.getAsLong()) {
      batches = readHot();
    } else {
      batches = openCold().thenCompose(this::readCold);
    }
    return batches
        .exceptionallyCompose(
            failure -> {
              close();
              return unreadableFiles.recordFailure(failure)
                  ? CompletableFuture.completedFuture(List.of())
                  : CompletableFuture.failedFuture(failure);
            })
        .thenApply(this::advance);
  }

  /** Must not be called during a read. */
  @Override
  public void close() {
    if (coldReader != null) {
      history.closeReader(coldReader);
      coldReader = null;
    }
  }

  private CompletableFuture<List<ChangeBatch>> readHot() {
    var result = new CompletableFuture<List<ChangeBatch>>();
    changelog.readChanges(
        nextOffset,
        READ_LENGTH,
        batches -> {
          if (batches.isEmpty() && nextOffset >= changelog.getHotStartOffset()) {
            result.completeExceptionally(
                new RpcException(
                    RpcError.UNAVAILABLE, "the hot log has no change at offset " + nextOffset));
          } else {
            result.complete(batches);
          }
        });
    return result;
  }

  private CompletableFuture<ChangelogReader> openCold() {
    TableInfo table = changelog.getTable();
    int bucket = changelog.getBucket();
    long startOffset = nextOffset;
    RangeIndex knownIndex = index;
    index = null;
    long endOffset =
        knownIndex == null
            ? hotStartOffset.getAsLong()
            : knownIndex.getHead().tiered().offsets()[bucket];
    return history
        .callBlocking(
            () ->
                knownIndex == null
                    ? history.reader().openChanges(table, bucket, startOffset, endOffset)
                    : knownIndex.openChanges(
                        List.of(new OffsetRange(bucket, startOffset, endOffset))))
        .thenApply(
            reader -> {
              coldReader = reader.limitSchemaVersion(schemaVersion);
              coldEndOffset = endOffset;
              return reader;
            });
  }

  private CompletableFuture<List<ChangeBatch>> readCold(ChangelogReader reader) {
    return history.callBlocking(
        () -> {
          List<ChangeBatch> batches = new ArrayList<>();
          ChangeBatch batch;
          for (long length = 0; length < READ_LENGTH && (batch = reader.readBatch()) != null; ) {
            batches.add(batch);
            length += batch.byteCount();
          }
          checkState(!batches.isEmpty(), "cold history ends before the hot log starts");
          return batches;
        });
  }

  private List<ChangeBatch> advance(List<ChangeBatch> batches) {
    for (ChangeBatch batch : batches) {
      checkState(
          batch.baseOffset() == nextOffset,
          "baseOffset=%s differs from nextOffset=%s",
          batch.baseOffset(),
          nextOffset);
      nextOffset = batch.getEndOffset();
    }
    if (nextOffset >= coldEndOffset) {
      close();
    }
    return batches;
  }
}
