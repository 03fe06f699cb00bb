package io.lodestar.server.rebuild;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.server.bucket.Changelog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a local replica's changes in order: from the hot log where that has them, and otherwise
 * from cold history. Used on the shard's loop, one read at a time.
 */
public final class ChangeFeed implements AutoCloseable {
  private static final int READ_LENGTH = 256 << 10;

  private final Changelog changelog;
  private final ColdHistory history;
  private long nextOffset;
  private @Nullable ChangelogReader coldReader;
  private long coldEndOffset;

  public ChangeFeed(Changelog changelog, ColdHistory history, long startOffset) {
    this.changelog = changelog;
    this.history = history;
    nextOffset = startOffset;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns the next batches, which may be none. The next offset must be below the log's end. */
  public CompletableFuture<List<ChangeBatch>> readBatches() {
    CompletableFuture<List<ChangeBatch>> batches;
    if (coldReader != null) {
      batches = readCold(coldReader);
    } else if (nextOffset >= changelog.getHotStartOffset()) {
      batches = readHot();
    } else {
      batches = openCold().thenCompose(this::readCold);
    }
    return batches.thenApply(this::advance);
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
    long endOffset = changelog.getHotStartOffset();
    return history
        .callBlocking(() -> history.reader().openChanges(table, bucket, startOffset, endOffset))
        .thenApply(
            reader -> {
              coldReader = reader;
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
