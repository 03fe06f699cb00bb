package io.lodestar.client.internal.transaction;

import static com.google.common.base.Preconditions.checkArgument;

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
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import io.lodestar.core.schema.UnknownColumnException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
   * IllegalArgumentException}. After an unknown column it is called again, on the event loop.
   */
  public record Operation(Table table, Function<Schema, byte[]> encoder) {}

  private final Lodestar client;
  private final ClientContext context;
  private final List<Operation> operations;
  private final @Nullable KeyIdentity idempotencyKey;
  private final long startNanos;
  private final Set<TableContext> refreshedTables = new HashSet<>();
  private final CompletableFuture<TransactionResult> result = new CompletableFuture<>();

  private TransactionCall(
      Lodestar client, List<Operation> operations, @Nullable KeyIdentity idempotencyKey) {
    this.client = client;
    this.operations = List.copyOf(operations);
    this.idempotencyKey = idempotencyKey;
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
      List<EncodedTransaction.Element> elements = encodeOperations();
      if (elements != null) {
        submit(new EncodedTransaction(elements));
      }
    } catch (IllegalArgumentException e) {
      result.completeExceptionally(
          new LodestarException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e));
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  /** Returns null if it has started to fetch a schema, after which the submission is repeated. */
  private @Nullable List<EncodedTransaction.Element> encodeOperations() {
    // Another thread may learn of a new schema meanwhile, but a table's operations must share one.
    Map<TableContext, TableInfo> definitions = new HashMap<>();
    List<EncodedTransaction.Element> elements = new ArrayList<>(operations.size());
    for (Operation operation : operations) {
      TableContext table = ClientInternals.getContext(operation.table());
      try {
        checkUsable(table);
        TableInfo info = definitions.computeIfAbsent(table, TableContext::getInfo);
        elements.add(
            new EncodedTransaction.Element(info, operation.encoder().apply(info.schema())));
      } catch (SchemaMismatchException e) {
        if (!refreshedTables.add(table)) {
          throw toOperationFailure(
              elements.size(),
              e instanceof UnknownColumnException unknown
                  ? table.getDefinition().toUnknownColumnFailure(unknown)
                  : e);
        }
        submitAfterRefresh(table, elements.size());
        return null;
      } catch (IllegalArgumentException | LodestarException e) {
        throw toOperationFailure(elements.size(), e);
      }
    }
    return elements;
  }

  private void checkUsable(TableContext table) {
    checkArgument(
        table.getClient().equals(context),
        "table '%s' was opened by another client",
        table.getInfo().name());
    LodestarException failure = table.getFailure();
    if (failure != null) {
      throw failure;
    }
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

  private void submit(EncodedTransaction transaction) {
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
    var request =
        new WriteRequest(
            ClientInternals.getContext(operations.get(coordinatorIndex).table()),
            transaction.getBucket(coordinatorIndex),
            transaction.getBytes(),
            key,
            idempotencyKey != null
                ? transaction.computeFingerprint()
                : EncodedTransaction.UNCHECKED_FINGERPRINT,
            new Callback(transaction, result));
    ClientInternals.getDispatcher(client).submit(List.of(request), timeoutNanos);
  }

  private static LodestarException toOperationFailure(int operationIndex, RuntimeException cause) {
    return new LodestarException(
        cause instanceof LodestarException known ? known.getCode() : ErrorCode.INVALID_ARGUMENT,
        OperationErrors.formatMessage("ops", operationIndex, cause),
        cause);
  }

  private record Callback(
      EncodedTransaction transaction, CompletableFuture<TransactionResult> result)
      implements TransactionCallback {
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

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      onFailure(
          new LodestarException(
              ErrorCode.INVALID_ARGUMENT, "the idempotency key belongs to a different write"));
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
      result.completeExceptionally(failure);
    }
  }
}
