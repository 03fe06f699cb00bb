package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.server.http.HandlerWaits.await;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.transaction.JsonTransactions;
import io.lodestar.client.internal.transaction.TransactionCall;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.json.JsonTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.security.Permission;
import io.lodestar.server.http.HandlerWaits;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves {@code /v1/transactions} and {@code /v1/cut}. */
final class TransactionRoutes {
  private static final int MAX_CUT_TABLE_COUNT = 100;

  private final JsonExchanges exchanges;
  private final HttpQuotas quotas;

  TransactionRoutes(JsonExchanges exchanges, HttpQuotas quotas) {
    this.quotas = quotas;
    this.exchanges = exchanges;
  }

  void commitTransaction(HttpCall call, TableCache tables) throws IOException {
    KeyIdentity key =
        WriteRoutes.findIdempotencyKey(call)
            .map(text -> KeyIdentity.ofForwardedKey(call.getCaller().name(), text))
            .orElse(null);
    exchanges.serveTimedBody(
        call,
        (body, _, applyTimeout) -> {
          JsonTransaction transaction = JsonTransaction.parseBody(body);
          checkPermissions(call, transaction.getTableNames());
          quotas.chargeRequests(call, RequestKind.WRITE, 1);
          Function<Function<String, Table>, List<TransactionCall.Operation>> bindOperations =
              openTable ->
                  JsonTransactions.bindOperations(transaction, openTable.andThen(applyTimeout));
          List<TransactionCall.Operation> operations = bindOperations.apply(tables::openTable);
          try {
            return commitOperations(tables, transaction, operations, key);
          } catch (LodestarException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.INVALID_ARGUMENT) {
              throw e;
            }
            // A name may belong to a table that this node does not know yet.
            List<TransactionCall.Operation> current = bindOperations.apply(tables::reopenTable);
            if (listContexts(current).equals(listContexts(operations))) {
              throw e;
            }
            return commitOperations(tables, transaction, current, key);
          }
        });
  }

  static void findCut(HttpCall call, Lodestar client) throws IOException {
    call.checkQueryParameters("tables");
    List<String> names =
        Splitter.on(',').trimResults().splitToList(call.getQueryParameter("tables").orElse(""));
    checkArgument(
        !names.contains("") && names.size() <= MAX_CUT_TABLE_COUNT,
        "the parameter 'tables' must have 1 to %s names, separated by commas",
        MAX_CUT_TABLE_COUNT);
    names.forEach(name -> call.checkPermission(Permission.READ, name));
    List<Table> tables =
        names.stream().map(client::openTableAsync).toList().stream()
            .map(HandlerWaits::await)
            .toList();
    List<TablePosition> positions = await(client.findCutAsync(tables));
    TableApi.sendValue(
        call,
        Map.of(
            "positions",
            IntStream.range(0, names.size())
                .mapToObj(
                    index ->
                        ImmutableMap.of(
                            "table", names.get(index), "position", positions.get(index).toString()))
                .toList()));
  }

  private static void checkPermissions(HttpCall call, List<String> tableNames) {
    for (int index = 0; index < tableNames.size(); index++) {
      try {
        call.checkPermission(Permission.WRITE, tableNames.get(index));
      } catch (HttpException e) {
        throw new HttpException(e.getStatus(), OperationErrors.formatMessage("ops", index, e));
      }
    }
  }

  private static Object commitOperations(
      TableCache tables,
      JsonTransaction transaction,
      List<TransactionCall.Operation> operations,
      @Nullable KeyIdentity key) {
    return JsonTransactions.describeResult(
        transaction.getTableNames(),
        await(TransactionCall.commitTransaction(tables.getClient(), operations, key)));
  }

  private static List<TableContext> listContexts(List<TransactionCall.Operation> operations) {
    return operations.stream().map(operation -> getContext(operation.table())).toList();
  }
}
