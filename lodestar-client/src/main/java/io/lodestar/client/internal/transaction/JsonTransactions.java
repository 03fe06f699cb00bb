package io.lodestar.client.internal.transaction;

import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.WriteResult;
import io.lodestar.core.json.JsonTransaction;
import io.lodestar.core.protocol.WriteStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What the command line and the HTTP API share of a transaction's request and result. */
public final class JsonTransactions {
  private JsonTransactions() {}

  /** Calls {@code openTable} once for each name, and adds the operation's index to its failure. */
  public static List<TransactionCall.Operation> bindOperations(
      JsonTransaction transaction, Function<String, Table> openTable) {
    Map<String, Table> tables = new HashMap<>();
    List<TransactionCall.Operation> operations = new ArrayList<>();
    for (String name : transaction.getTableNames()) {
      int index = operations.size();
      try {
        operations.add(
            new TransactionCall.Operation(
                tables.computeIfAbsent(name, openTable),
                schema -> transaction.encodeOperation(index, schema)));
      } catch (LodestarException | IllegalArgumentException e) {
        throw TransactionCall.toOperationFailure(index, e);
      }
    }
    return operations;
  }

  /** Returns the JSON fields: the status, and the offsets or the failed operation. */
  public static Map<String, Object> describeResult(
      List<String> tableNames, TransactionResult result) {
    if (result instanceof TransactionResult.GuardFailed failed) {
      return describeStatus(WriteStatus.CONDITION_FAILED, "failed_op", failed.operationIndex());
    } else if (result instanceof TransactionResult.NotFound missing) {
      return describeStatus(WriteStatus.NOT_FOUND, "failed_op", missing.operationIndex());
    }
    List<Map<String, Object>> results = new ArrayList<>();
    for (WriteResult.Applied applied : ((TransactionResult.Applied) result).results()) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("table", tableNames.get(results.size()));
      fields.put("bucket", applied.bucket());
      fields.put("offset", applied.offset());
      results.add(fields);
    }
    return describeStatus(WriteStatus.APPLIED, "results", results);
  }

  private static Map<String, Object> describeStatus(WriteStatus status, String name, Object value) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("status", status.getJsonName());
    fields.put(name, value);
    return fields;
  }
}
