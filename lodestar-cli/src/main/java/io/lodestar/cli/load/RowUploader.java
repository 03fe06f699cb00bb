package io.lodestar.cli.load;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Upserts rows through a bounded pipeline, and accounts for every outcome. Rows with one key apply
 * in file order.
 */
final class RowUploader {
  /** Small enough for a slow cluster to drain well within the request timeout. */
  private static final int MAX_PENDING_COUNT = 65_536;

  /** The first row, in file order, that was not confirmed. */
  record Failure(long position, LodestarException cause) {}

  private final RequestBuffer buffer;
  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private final AtomicLong writtenCount = new AtomicLong();
  private final AtomicLong unknownCount = new AtomicLong();
  private volatile @Nullable Failure failure;

  RowUploader(Table table) {
    buffer = table.newRequestBuffer();
  }

  void addWrite(ByteWriter operation, long position) {
    if (!permits.tryAcquire()) {
      buffer.submit();
      // Waiting for a share of the pipeline, not for one row, keeps the submissions large.
      permits.acquireUninterruptibly(MAX_PENDING_COUNT / 16);
      permits.release(MAX_PENDING_COUNT / 16 - 1);
    }
    buffer.addWrite(operation, new RowCallback(position));
  }

  /** Waits for the outcome of every added row. */
  void awaitResults() {
    buffer.submit();
    permits.acquireUninterruptibly(MAX_PENDING_COUNT);
    permits.release(MAX_PENDING_COUNT);
  }

  long getWrittenCount() {
    return writtenCount.get();
  }

  /** Returns the number of rows that may or may not have been written. */
  long getUnknownCount() {
    return unknownCount.get();
  }

  @Nullable Failure getFailure() {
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
