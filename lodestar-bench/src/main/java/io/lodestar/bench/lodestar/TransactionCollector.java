package io.lodestar.bench.lodestar;

import io.lodestar.bench.store.WriteListener;
import io.lodestar.client.Lodestar;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Table;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.transaction.TransactionCall;
import io.lodestar.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the writes of one client's tables into a transaction. */
final class TransactionCollector {
  private final Lodestar client;
  private final ByteWriter scratch = new ByteWriter();
  private final List<TransactionCall.Operation> operations = new ArrayList<>();
  private final List<WriteListener> listeners = new ArrayList<>();
  private boolean isCollecting;

  TransactionCollector(Lodestar client) {
    this.client = client;
  }

  boolean isCollecting() {
    return isCollecting;
  }

  void addOperation(Table table, Consumer<ByteWriter> encoder, WriteListener listener) {
    scratch.clear();
    encoder.accept(scratch);
    byte[] operation = scratch.toByteArray();
    operations.add(new TransactionCall.Operation(table, _ -> operation));
    listeners.add(listener);
  }

  void sendTransaction(Runnable addWrites) {
    operations.clear();
    listeners.clear();
    isCollecting = true;
    addWrites.run();
    isCollecting = false;
    List<WriteListener> recipients = List.copyOf(listeners);
    var unused =
        TransactionCall.commitTransaction(client, operations, null)
            .whenComplete(
                (result, failure) -> {
                  for (int index = 0; index < recipients.size(); index++) {
                    WriteListener listener = recipients.get(index);
                    if (failure == null) {
                      forwardResult(result, index, listener);
                    } else if (failure instanceof OutcomeUnknownException) {
                      listener.onUnknown(String.valueOf(failure.getMessage()));
                    } else {
                      listener.onRejected(String.valueOf(failure.getMessage()));
                    }
                  }
                });
  }

  private static void forwardResult(TransactionResult result, int index, WriteListener listener) {
    switch (result) {
      case TransactionResult.Applied(List<WriteResult.Applied> results) ->
          listener.onApplied(results.get(index).bucket(), results.get(index).offset());
      case TransactionResult.GuardFailed(int failedIndex) when failedIndex == index ->
          listener.onConditionFailed();
      case TransactionResult.NotFound(int failedIndex) when failedIndex == index ->
          listener.onNotFound();
      default -> listener.onAborted();
    }
  }
}
