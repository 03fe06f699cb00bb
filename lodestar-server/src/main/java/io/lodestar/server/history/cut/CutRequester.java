package io.lodestar.server.history.cut;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks the buckets' leaders for cuts, as any client does. Runs on the control loop. */
final class CutRequester {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final ClientContext client;
  private final Map<UUID, TableContext> openTables = new HashMap<>();

  CutRequester(NodeContext node) {
    client =
        new ClientContext(
            ClientConfig.of(List.of(node.self().address())).withRequestTimeout(REQUEST_TIMEOUT),
            node.environment(),
            node.controlLoop());
  }

  CompletableFuture<CutFinder.LinkedCut> findCut(List<TableInfo> tables) {
    return openTables(tables).thenCompose(CutFinder::findLinkedCut);
  }

  /** Unlike a cut, this logs nothing. */
  CompletableFuture<List<TablePosition>> findEndOffsets(List<TableInfo> tables) {
    return openTables(tables)
        .thenCompose(
            contexts ->
                Futures.collectAll(contexts.stream().map(CutRequester::findEndOffsets).toList()));
  }

  void close() {
    client.close();
  }

  void forgetTable(int tableId) {
    openTables.values().removeIf(table -> table.getInfo().id() == tableId);
  }

  private static CompletableFuture<TablePosition> findEndOffsets(TableContext table) {
    return new OffsetFinder(table)
        .findEndOffsets(IntStream.range(0, table.getInfo().bucketCount()).boxed().toList());
  }

  private CompletableFuture<List<TableContext>> openTables(List<TableInfo> tables) {
    return Futures.collectAll(tables.stream().map(this::openTable).toList());
  }

  private CompletableFuture<TableContext> openTable(TableInfo table) {
    TableContext open = openTables.get(table.uuid());
    if (open != null && open.getFailure() == null) {
      return CompletableFuture.completedFuture(open);
    }
    return client
        .openTable(table.name(), table.uuid())
        .thenApply(
            opened -> {
              if (!opened.getInfo().uuid().equals(table.uuid())) {
                throw new RpcException(
                    RpcError.NOT_FOUND, "table " + table.uuid() + " was dropped");
              }
              openTables.put(table.uuid(), opened);
              return opened;
            });
  }
}
