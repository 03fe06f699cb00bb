package io.lodestar.client;

import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowReader;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Callbacks that complete futures. */
final class FutureCallbacks {
  private FutureCallbacks() {}

  record ForWrite(CompletableFuture<WriteResult> future) implements WriteCallback {
    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      future.complete(new WriteResult.Applied(bucket, offset));
    }

    @Override
    public void onUnmetCondition(WriteStatus status, int bucket, int operationIndex) {
      future.complete(
          status == WriteStatus.NOT_FOUND
              ? new WriteResult.NotFound(bucket, operationIndex)
              : new WriteResult.GuardFailed(bucket, operationIndex));
    }

    @Override
    public void onFailure(LodestarException failure) {
      future.completeExceptionally(failure);
    }
  }

  record ForLookup(CompletableFuture<Optional<StoredRow>> future) implements LookupCallback {
    @Override
    public void onRow(RowReader row, int bucket, long version) {
      try {
        future.complete(Optional.of(new StoredRow(Row.copyOf(row), bucket, version)));
      } catch (RuntimeException e) {
        onFailure(new LodestarException(ErrorCode.INTERNAL, "a row cannot be decoded: " + e, e));
      }
    }

    @Override
    public void onNoRow(int bucket) {
      future.complete(Optional.empty());
    }

    @Override
    public void onFailure(LodestarException failure) {
      future.completeExceptionally(failure);
    }
  }
}
