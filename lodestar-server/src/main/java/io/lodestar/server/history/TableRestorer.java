package io.lodestar.server.history;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs.RestoreStatus;
import io.lodestar.core.history.HistoryRpcs.RestoreTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Column;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.history.maintenance.RestoreTask;
import io.lodestar.server.bucket.HistoryFence;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Restores tables, on the controller's leader: a task copies the history, then the table is created
 * with the copy's UUID. A client polls with one request id, which starts the work anew on a later
 * leader.
 */
final class TableRestorer {
  private static final int MAX_RESTORE_COUNT = 64;
  private static final long CREATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final Map<UUID, CompletableFuture<TableInfo>> restores = new LinkedHashMap<>();

  TableRestorer(LeaderContext context, TaskDispatcher dispatcher) {
    this.context = context;
    this.dispatcher = dispatcher;
  }

  CompletableFuture<RestoreStatus> pollRestore(RestoreTable request) {
    CompletableFuture<TableInfo> restore = restores.get(request.requestId());
    if (restore == null) {
      if (restores.size() >= MAX_RESTORE_COUNT
          && !restores.values().removeIf(CompletableFuture::isDone)) {
        throw new RpcException(
            RpcError.UNAVAILABLE, "the limit of " + MAX_RESTORE_COUNT + " restores is reached");
      }
      restore = startRestore(request);
      restores.put(request.requestId(), restore);
    }
    return restore.isDone()
        ? restore.thenApply(RestoreStatus::new)
        : CompletableFuture.completedFuture(new RestoreStatus(null));
  }

  private CompletableFuture<TableInfo> startRestore(RestoreTable request) {
    Column.checkName("table", request.table());
    long uuidPrefix = request.requestId().getMostSignificantBits();
    TableMetadata existing = context.getController().getMetadata().findTable(request.table());
    if (existing != null) {
      if (existing.info().uuid().getMostSignificantBits() != uuidPrefix) {
        throw new RpcException(
            RpcError.ALREADY_EXISTS, "table '" + request.table() + "' already exists");
      }
      return CompletableFuture.completedFuture(existing.info());
    }
    var task =
        new RestoreTask(
            request.source(),
            request.maxTimestampMicros(),
            uuidPrefix,
            context.getOptions().baseMinChanges(),
            context.getLoop().getCurrentTimeMicros());
    return dispatcher
        .submitTask(task)
        .thenCompose(result -> createTable(request, requireNonNull(result.copy())));
  }

  private CompletableFuture<TableInfo> createTable(RestoreTable request, RestoreTask.Copy copy) {
    TableInfo source = copy.source();
    Map<String, String> options = new TreeMap<>(source.options());
    options.put(HistoryFence.RESTORED_OPTION, source.uuid().toString());
    var creation =
        new AdminRpcs.CreateTable(
            copy.uuid(),
            request.table(),
            source.schema(),
            source.bucketCount(),
            request.replicaCount() == 0 ? source.replicaCount() : request.replicaCount(),
            options);
    return context
        .getService()
        .getNode()
        .controller()
        .callLeader(AdminRpcs.CREATE_TABLE, creation, CREATE_TIMEOUT_NANOS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && isRefusal(RpcException.from(failure).getError())) {
                dispatcher.submitTask(new PurgeTask(source.name(), copy.uuid()));
              }
            });
  }

  /** Returns whether the table certainly was not created, so that its copy is garbage. */
  private static boolean isRefusal(RpcError error) {
    return error == RpcError.ALREADY_EXISTS
        || error == RpcError.INVALID_ARGUMENT
        || error == RpcError.FAILED_PRECONDITION;
  }
}
