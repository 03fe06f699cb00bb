package io.lodestar.cli.data;

import io.lodestar.client.Lodestar;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.internal.transaction.JsonTransactions;
import io.lodestar.client.internal.transaction.TransactionCall;
import io.lodestar.core.json.JsonTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits the transactions among the lines of {@code lodestar write}. */
final class TransactionLines {
  private final Lodestar client;
  private final String defaultTableName;
  private final WriteSequencer sequencer;
  private final Map<String, Table> tables = new HashMap<>();

  TransactionLines(Lodestar client, Table defaultTable, WriteSequencer sequencer) {
    this.client = client;
    this.sequencer = sequencer;
    defaultTableName = defaultTable.getInfo().name();
    tables.put(defaultTableName, defaultTable);
  }

  /** Waits for the earlier lines on the same rows, and submits the transaction. */
  void commitLine(byte[] json, RequestBuffer buffer, CompletableFuture<@Nullable Object[]> result) {
    JsonTransaction transaction = JsonTransaction.parseLine(json, defaultTableName);
    List<TransactionCall.Operation> operations =
        JsonTransactions.bindOperations(
            transaction, name -> tables.computeIfAbsent(name, client::openTable));
    Set<WriteSequencer.RowKey> rows = new HashSet<>();
    for (TransactionCall.Operation operation : operations) {
      try {
        Table table = operation.table();
        table.applyWithSchema(
            schema ->
                rows.addAll(
                    WriteSequencer.listRows(
                        table.getInfo().id(), schema, operation.encoder().apply(schema))));
      } catch (IllegalArgumentException e) {
        // The commit reports it with the operation's index.
        break;
      }
    }
    sequencer.awaitKeyedTurn(buffer, rows, result);
    String key = transaction.getIdempotencyKey();
    WriteLineResult.forwardFields(
        TransactionCall.commitTransaction(
                client, operations, key == null ? null : KeyIdentity.ofOwnKey(key))
            .thenApply(
                outcome -> JsonTransactions.describeResult(transaction.getTableNames(), outcome)),
        result);
  }
}
