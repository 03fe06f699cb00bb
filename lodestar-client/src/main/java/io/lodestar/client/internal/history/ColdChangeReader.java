package io.lodestar.client.internal.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.stream.DecodedBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads tiered changes straight from the blob store. It decodes several groups of buckets in
 * parallel on the client's blocking executor, a bounded amount ahead, and plans again when a URL
 * has expired or a file was replaced. All methods run on the client's event loop.
 */
public final class ColdChangeReader {
  private final BlockPool pool = new BlockPool();
  private final List<ColdReadWorker> workers = new ArrayList<>();
  private @Nullable CompletableFuture<List<DecodedBlock>> pendingRead;
  private int nextWorker;
  private boolean closed;

  /**
   * Creates a reader, which starts at the first {@link #readBlocks}.
   *
   * @param columns the indexes of the columns to read, or null for all
   * @param ranges at most one for each bucket. A range ends at an offset that is known to be
   *     tiered, or at {@link Long#MAX_VALUE} to read as far as the history reaches.
   * @param planVerifier gets each plan before its files are read, and throws to fail the reader
   */
  public ColdChangeReader(
      TableContext table,
      @Nullable BitSet columns,
      List<OffsetRange> ranges,
      int maxWorkerCount,
      Consumer<HistoryPlan> planVerifier) {
    // Neighboring buckets are neighbors in the files, so they go to the same worker.
    List<OffsetRange> sorted =
        ranges.stream().sorted(Comparator.comparingInt(OffsetRange::bucket)).toList();
    int workerCount = table.getColdReadGate() == null ? maxWorkerCount : 1;
    List<List<OffsetRange>> parts =
        Lists.partition(sorted, Math.max(1, (sorted.size() + workerCount - 1) / workerCount));
    for (List<OffsetRange> part : parts) {
      workers.add(
          new ColdReadWorker(
              table,
              columns,
              part,
              pool,
              workerCount / parts.size(),
              planVerifier,
              this::completePendingRead));
    }
  }

  /**
   * Returns the next blocks, about 1 MiB of them, or an empty list after the last. Each bucket's
   * blocks are contiguous. The future completes on the event loop, possibly before this method
   * returns, and fails with {@link LodestarException}.
   */
  public CompletableFuture<List<DecodedBlock>> readBlocks() {
    checkState(
        pendingRead == null && !closed, "the reader is closed, or its previous read is incomplete");
    CompletableFuture<List<DecodedBlock>> read = new CompletableFuture<>();
    pendingRead = read;
    workers.forEach(ColdReadWorker::resume);
    completePendingRead();
    return read;
  }

  /** Returns the pool to which the consumer releases the blocks that it has read. */
  public BlockPool getPool() {
    return pool;
  }

  /** Frees files and buffers. An incomplete read never completes. */
  public void close() {
    closed = true;
    pendingRead = null;
    workers.forEach(ColdReadWorker::close);
  }

  private void completePendingRead() {
    CompletableFuture<List<DecodedBlock>> read = pendingRead;
    if (read == null) {
      return;
    }
    for (int attempt = 0; attempt < workers.size(); attempt++) {
      ColdReadWorker worker = workers.get(nextWorker);
      nextWorker = (nextWorker + 1) % workers.size();
      List<DecodedBlock> blocks = worker.pollBlocks();
      if (blocks != null) {
        pendingRead = null;
        read.complete(blocks);
        return;
      }
      LodestarException failure = worker.getFailure();
      if (failure != null) {
        close();
        read.completeExceptionally(failure);
        return;
      }
    }
    if (workers.stream().allMatch(ColdReadWorker::isFinished)) {
      pendingRead = null;
      read.complete(List.of());
    }
  }
}
