package io.lodestar.client.internal.transaction;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Table;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.dispatch.TransactionCallback;
import io.lodestar.client.internal.dispatch.WriteRequest;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.UnknownColumnException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One transaction between its submission and its outcome. It travels as a write with an idempotency
 * key to its coordinator's bucket, whose queue retries it through failovers.
 */
public final class TransactionCall {
  /**
   * {@code encoder} returns one operation of {@code OperationWriter}, or throws {@link
   * IllegalArgumentException}. After a schema change it is called again, on the event loop.
   */
  public record Operation(Table table, Function<Schema, byte[]> encoder) {}

  private final Lodestar client;
  private final ClientContext context;
  private final List<Operation> operations;
  private final TransactionEncoder encoder;
  private final @Nullable KeyIdentity idempotencyKey;
  private final long startNanos;
  private final Set<TableContext> refreshedTables = new HashSet<>();
  private final CompletableFuture<TransactionResult> result = new CompletableFuture<>();

  private TransactionCall(
      Lodestar client, List<Operation> operations, @Nullable KeyIdentity idempotencyKey) {
    this.client = client;
    this.operations = List.copyOf(operations);
    this.idempotencyKey = idempotencyKey;
    encoder = new TransactionEncoder(this.operations);
    context = ClientInternals.getContext(client);
    startNanos = context.getLoop().getNanoTime();
  }

  /** Returns a future that fails with {@link LodestarException}, also for invalid operations. */
  public static CompletableFuture<TransactionResult> commitTransaction(
      Lodestar client, List<Operation> operations, @Nullable KeyIdentity idempotencyKey) {
    var call = new TransactionCall(client, operations, idempotencyKey);
    call.submitOrFail();
    return call.result;
  }

  private void submitOrFail() {
    try {
      EncodedTransaction.checkOperationCount(operations.size());
      checkTables();
      EncodedTransaction transaction = encoder.encodeWithCurrentSchemas();
      submit(transaction, transaction.getBytes());
    } catch (TransactionEncoder.Mismatch e) {
      handleMismatch(e);
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void checkTables() {
    for (int index = 0; index < operations.size(); index++) {
      TableContext table = encoder.getTable(index);
      RuntimeException failure =
          table.getClient().equals(context)
              ? table.getFailure()
              : new IllegalArgumentException(
                  "table '" + table.getInfo().name() + "' was opened by another client");
      if (failure != null) {
        throw toOperationFailure(index, failure);
      }
    }
  }

  private void handleMismatch(TransactionEncoder.Mismatch mismatch) {
    TableContext table = encoder.getTable(mismatch.operationIndex);
    if (refreshedTables.add(table)) {
      submitAfterRefresh(table, mismatch.operationIndex);
      return;
    }
    LodestarException failure =
        toOperationFailure(
            mismatch.operationIndex,
            mismatch.failure instanceof UnknownColumnException unknown
                ? table.getDefinition().toUnknownColumnFailure(unknown)
                : mismatch.failure);
    try {
      // It may repeat a transaction from before a schema change, whose result it must get.
      EncodedTransaction earlier =
          idempotencyKey == null || failure.getCode() != ErrorCode.INVALID_ARGUMENT
              ? null
              : encoder.encodeWithEarlierSchemas();
      if (earlier == null) {
        throw failure;
      }
      submit(earlier, RepetitionProbes.encodeProbe(earlier.computeFingerprint(), 0, failure));
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void fail(RuntimeException failure) {
    result.completeExceptionally(
        failure instanceof IllegalArgumentException
            ? new LodestarException(
                ErrorCode.INVALID_ARGUMENT, String.valueOf(failure.getMessage()), failure)
            : failure);
  }

  private void submitAfterRefresh(TableContext table, int operationIndex) {
    table
        .joinNextRefresh()
        .whenComplete(
            (info, failure) -> {
              if (failure == null) {
                submitOrFail();
              } else {
                result.completeExceptionally(
                    toOperationFailure(operationIndex, ClientContext.convertFailure(failure)));
              }
            });
  }

  private void submit(EncodedTransaction transaction, byte[] write) {
    long timeoutNanos = Long.MAX_VALUE;
    for (Operation operation : operations) {
      timeoutNanos = Math.min(timeoutNanos, ClientInternals.getTimeoutNanos(operation.table()));
    }
    if (!refreshedTables.isEmpty()) {
      timeoutNanos -= context.getLoop().getNanoTime() - startNanos;
    }
    if (timeoutNanos <= 0) {
      throw new LodestarException(
          ErrorCode.UNAVAILABLE, "the transaction's timeout ended while it waited for a schema");
    }
    KeyIdentity key =
        idempotencyKey != null
            ? idempotencyKey
            : new KeyIdentity(0, false, context.getLoop().getCurrentTimeMicros() / 1000);
    int coordinatorIndex = transaction.selectCoordinator(key);
    long fingerprint =
        idempotencyKey != null
            ? transaction.computeFingerprint()
            : EncodedTransaction.UNCHECKED_FINGERPRINT;
    var request =
        new WriteRequest(
            encoder.getTable(coordinatorIndex),
            transaction.getBucket(coordinatorIndex),
            write,
            key,
            fingerprint,
            new Callback(transaction, fingerprint, coordinatorIndex));
    ClientInternals.getDispatcher(client).submit(List.of(request), timeoutNanos);
  }

  static LodestarException toOperationFailure(int operationIndex, RuntimeException cause) {
    return new LodestarException(
        cause instanceof LodestarException known ? known.getCode() : ErrorCode.INVALID_ARGUMENT,
        OperationErrors.formatMessage("ops", operationIndex, cause),
        cause);
  }

  private final class Callback implements TransactionCallback {
    private final EncodedTransaction transaction;
    private final long fingerprint;
    private final int coordinatorIndex;

    Callback(EncodedTransaction transaction, long fingerprint, int coordinatorIndex) {
      this.transaction = transaction;
      this.fingerprint = fingerprint;
      this.coordinatorIndex = coordinatorIndex;
    }

    @Override
    public void onOutdatedSchema() {
      encoder.getTables().forEach(TableContext::requestSchemaRefresh);
    }

    /** An earlier transmission may have applied, so an operation that is now invalid is a probe. */
    @Override
    public byte @Nullable [] encodeIfAltered() {
      try {
        checkTables();
        return encoder.isOutdated() ? encoder.encodeWithCurrentSchemas().getBytes() : null;
      } catch (TransactionEncoder.Mismatch e) {
        return RepetitionProbes.encodeProbe(
            fingerprint, 0, toOperationFailure(e.operationIndex, e.failure));
      } catch (LodestarException | IllegalArgumentException e) {
        return RepetitionProbes.encodeProbe(fingerprint, 0, e);
      }
    }

    @Override
    public void onCommit(long[] partOffsets) {
      try {
        long[] offsets = transaction.computeOffsets(partOffsets);
        List<WriteResult.Applied> results = new ArrayList<>(offsets.length);
        for (int index = 0; index < offsets.length; index++) {
          results.add(new WriteResult.Applied(transaction.getBucket(index), offsets[index]));
        }
        result.complete(new TransactionResult.Applied(List.copyOf(results)));
      } catch (IllegalArgumentException e) {
        onFailure(new OutcomeUnknownException("outcome unknown: " + e.getMessage(), e));
      }
    }

    /** A probe for a transaction within one bucket gets the result of a write. */
    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      onCommit(new long[] {offset});
    }

    @Override
    public void onUnmetCondition(WriteStatus status, int bucket, int operationIndex) {
      result.complete(
          status == WriteStatus.NOT_FOUND
              ? new TransactionResult.NotFound(operationIndex)
              : new TransactionResult.GuardFailed(operationIndex));
    }

    @Override
    public void onFailure(LodestarException failure) {
      ErrorCode code = failure.getCode();
      String message = failure.getMessage();
      if (code == ErrorCode.INVALID_ARGUMENT
          && message.endsWith(EncodedTransaction.DROPPED_ERROR)) {
        result.completeExceptionally(new LodestarException(ErrorCode.NOT_FOUND, message, failure));
      } else if ((code == ErrorCode.NOT_FOUND || code == ErrorCode.PERMISSION_DENIED)
          && !message.startsWith("ops[")) {
        // The request did not get past the checks of the coordinator's own table.
        result.completeExceptionally(toOperationFailure(coordinatorIndex, failure));
      } else {
        result.completeExceptionally(failure);
      }
    }
  }
}
