package io.lodestar.client.internal.load;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Upserts rows through a bounded pipeline, and accounts for every outcome. Rows with one key apply
 * in the order added.
 */
public final class RowUploader {
  /** Small enough for a slow cluster to drain well within the request timeout. */
  private static final int MAX_PENDING_COUNT = 65_536;

  /** The row with the lowest position that was sent and not confirmed. */
  public record Failure(long position, LodestarException cause) {}

  private final RequestBuffer buffer;
  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private final AtomicLong writtenCount = new AtomicLong();
  private final AtomicLong unknownCount = new AtomicLong();
  private volatile @Nullable Failure failure;

  public RowUploader(Table table) {
    buffer = table.newRequestBuffer();
  }

  public void addWrite(ByteWriter operation, long position) {
    addWrite(operation.getArray(), 0, operation.getLength(), position);
  }

  /**
   * Sends the writes until one fails, and waits for all outcomes. {@code onSent} runs after each.
   */
  public void uploadSortedWrites(WriteSorter sorter, Runnable onSent) throws IOException {
    try {
      sorter.readWrites(
          (array, offset, length, position) -> {
            addWrite(array, offset, length, position);
            onSent.run();
            return failure == null;
          });
    } finally {
      awaitResults();
    }
  }

  private void addWrite(byte[] operation, int offset, int length, long position) {
    if (!permits.tryAcquire()) {
      buffer.submit();
      // Waiting for a share of the pipeline, not for one row, keeps the submissions large.
      permits.acquireUninterruptibly(MAX_PENDING_COUNT / 16);
      permits.release(MAX_PENDING_COUNT / 16 - 1);
    }
    buffer.addWrite(operation, offset, length, new RowCallback(position));
  }

  /** Waits for the outcome of every added row. */
  public void awaitResults() {
    buffer.submit();
    permits.acquireUninterruptibly(MAX_PENDING_COUNT);
    permits.release(MAX_PENDING_COUNT);
  }

  public long getWrittenCount() {
    return writtenCount.get();
  }

  /** Returns the number of rows that may or may not have been written. */
  public long getUnknownCount() {
    return unknownCount.get();
  }

  public @Nullable Failure getFailure() {
    return failure;
  }

  private synchronized void recordFailure(long position, LodestarException cause) {
    if (cause.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      unknownCount.incrementAndGet();
    }
    Failure first = failure;
    if (first == null || position < first.position()) {
      failure = new Failure(position, cause);
    }
  }

  private final class RowCallback implements WriteCallback {
    private final long position;

    RowCallback(long position) {
      this.position = position;
    }

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      writtenCount.incrementAndGet();
      permits.release();
    }

    @Override
    public void onFailure(LodestarException cause) {
      recordFailure(position, cause);
      permits.release();
    }
  }
}
