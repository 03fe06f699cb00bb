package io.lodestar.client.internal.history;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.stream.DecodedBlock;
import io.lodestar.parquet.BlockReader;
import io.lodestar.parquet.FetchBudget;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.parquet.SliceOrder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plans and decodes the changes of some buckets, one step at a time. Its state belongs to the event
 * loop; the open reader belongs to the blocking task while one runs.
 */
final class ColdReadWorker {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_READY_CHUNK_COUNT = 2;

  /** What one task read before it reached the end of its plan, failed, or had enough. */
  private record Chunk(List<DecodedBlock> blocks, boolean isLast, @Nullable Throwable failure) {}

  private final TableContext table;
  private final ClientContext client;
  private final @Nullable BitSet columns;
  private final BlockPool pool;
  private final int budgetShareCount;
  private final Consumer<HistoryPlan> planVerifier;
  private final Runnable onChange;
  private final RetryBackoff backoff;
  private final ColdReadReservation reservation;

  /** The unread part of each unfinished range, as {@code {nextOffset, endOffset}}. */
  private final Map<Integer, long[]> remaining = new LinkedHashMap<>();

  private final ArrayDeque<List<DecodedBlock>> readyChunks = new ArrayDeque<>();
  private @Nullable BlockReader reader;
  private @Nullable LodestarException failure;

  /** Whether a plan request, a task or a retry delay is in progress. */
  private boolean busy;

  private boolean closed;

  ColdReadWorker(
      TableContext table,
      @Nullable BitSet columns,
      List<OffsetRange> ranges,
      BlockPool pool,
      int budgetShareCount,
      Consumer<HistoryPlan> planVerifier,
      Runnable onChange) {
    this.pool = pool;
    this.budgetShareCount = budgetShareCount;
    this.table = table;
    this.columns = columns;
    this.planVerifier = planVerifier;
    this.onChange = onChange;
    client = table.getClient();
    backoff = new RetryBackoff(client);
    reservation = new ColdReadReservation(client.getLoop(), table.getColdReadGate(), this::resume);
    ranges.forEach(
        range ->
            remaining.put(range.bucket(), new long[] {range.startOffset(), range.endOffset()}));
    removeFinishedRanges();
  }

  @Nullable List<DecodedBlock> pollBlocks() {
    List<DecodedBlock> blocks = readyChunks.poll();
    resume();
    return blocks;
  }

  @Nullable LodestarException getFailure() {
    return failure;
  }

  boolean isFinished() {
    return remaining.isEmpty() && readyChunks.isEmpty();
  }

  void close() {
    closed = true;
    readyChunks.clear();
    resume();
  }

  /** Starts the next step, if there is one and the queue has capacity for its result. */
  void resume() {
    if (busy) {
      return;
    }
    if (reservation.isExpired()) {
      closeReader();
      removeFinishedRanges();
    }
    if (closed || failure != null || remaining.isEmpty()) {
      closeReader();
    } else if (readyChunks.size() < MAX_READY_CHUNK_COUNT) {
      busy = true;
      BlockReader current = reader;
      if (current == null) {
        reservation.acquire(this::requestPlan);
      } else {
        client
            .getBlockingExecutor()
            .execute(
                () -> {
                  Chunk chunk = readChunk(current);
                  client.getLoop().execute(() -> finishStep(() -> acceptChunk(chunk)));
                });
      }
    }
  }

  private void requestPlan() {
    List<OffsetRange> ranges = new ArrayList<>();
    remaining.forEach((bucket, range) -> ranges.add(new OffsetRange(bucket, range[0], range[1])));
    // A plan takes no further bucket at half its limit. With all buckets, each file is read once.
    int maxSliceCount = Math.max(1, HistoryRpcs.MAX_SLICE_COUNT / 2 / ranges.size());
    client
        .call(
            HistoryRpcs.PLAN_CHANGES,
            new HistoryRpcs.PlanRequest(
                HistoryRpcs.TableReference.of(table.getInfo()), ranges, maxSliceCount))
        .whenCompleteAsync(
            (plan, cause) ->
                finishStep(
                    () -> {
                      if (cause == null) {
                        acceptPlan(plan);
                      } else {
                        failure = HistoryErrors.convertFailure(table.getInfo(), cause);
                      }
                    }),
            client.getLoop());
  }

  private void finishStep(Runnable acceptResult) {
    busy = false;
    if (!closed) {
      try {
        acceptResult.run();
      } catch (RuntimeException | Error e) {
        failure = HistoryErrors.convertFailure(table.getInfo(), e);
      }
    }
    resume();
    onChange.run();
  }

  private void acceptPlan(HistoryPlan plan) {
    planVerifier.accept(plan);
    List<FileSlice> slices = new ArrayList<>();
    for (HistoryPlan.BucketPlan bucket : plan.buckets()) {
      long[] range = requireNonNull(remaining.get(bucket.bucket()));
      if (bucket.expired()) {
        throw HistoryErrors.newExpiredException(table.getInfo(), bucket, "from offset " + range[0]);
      }
      if (range[1] == Long.MAX_VALUE) {
        range[1] = Math.max(range[0], bucket.tieredOffset());
      }
      slices.addAll(PlanSlices.getChanges(plan, bucket));
    }
    int rangeCount = remaining.size();
    removeFinishedRanges();
    if (!slices.isEmpty()) {
      reader =
          new BlockReader(
              client.getFileOpener(),
              columns,
              SliceOrder.groupByFile(slices),
              FetchBudget.forStream(budgetShareCount));
    } else if (remaining.size() == rangeCount) {
      HistoryPlan.BucketPlan bucket = plan.buckets().get(0);
      retryLater(
          new IOException(
              "the history of bucket "
                  + bucket.bucket()
                  + " ends at offset "
                  + bucket.tieredOffset()
                  + "; expected "
                  + requireNonNull(remaining.get(bucket.bucket()))[1]));
    }
  }

  private Chunk readChunk(BlockReader source) {
    List<DecodedBlock> blocks = new ArrayList<>();
    try {
      for (long byteCount = 0; byteCount < CHUNK_BYTES; ) {
        DecodedBlock block = pool.acquireBlock();
        if (!source.readBlock(block)) {
          pool.releaseBlock(block);
          return new Chunk(blocks, true, null);
        }
        blocks.add(block);
        byteCount += block.getRetainedBytes();
      }
      return new Chunk(blocks, false, null);
    } catch (IOException | RuntimeException | Error e) {
      return new Chunk(blocks, true, e);
    }
  }

  private void acceptChunk(Chunk chunk) {
    for (DecodedBlock block : chunk.blocks()) {
      for (OffsetRange decoded : block.getRanges()) {
        long[] range = requireNonNull(remaining.get(decoded.bucket()));
        checkState(
            decoded.startOffset() == range[0],
            "history continues at offset %s; expected %s",
            decoded.startOffset(),
            range[0]);
        range[0] = decoded.endOffset();
      }
    }
    if (!chunk.blocks().isEmpty()) {
      readyChunks.add(chunk.blocks());
      backoff.recordProgress();
      reservation.recordProgress();
    }
    if (chunk.isLast()) {
      closeReader();
      removeFinishedRanges();
    }
    if (chunk.failure() != null) {
      retryLater(chunk.failure());
    }
  }

  private void retryLater(Throwable cause) {
    HistoryErrors.reportUnreadableFile(table, cause);
    if (!HistoryErrors.isRetriable(cause) || !backoff.recordFailure()) {
      throw HistoryErrors.convertFailure(table.getInfo(), cause);
    }
    busy = true;
    reservation.release();
    client.getLoop().schedule(backoff.getDelayNanos(), () -> finishStep(() -> {}));
  }

  private void removeFinishedRanges() {
    remaining.values().removeIf(range -> range[0] >= range[1]);
  }

  private void closeReader() {
    BlockReader finished = reader;
    reader = null;
    reservation.release();
    if (finished != null) {
      client.getBlockingExecutor().execute(() -> HistoryErrors.closeQuietly(finished));
    }
  }
}
