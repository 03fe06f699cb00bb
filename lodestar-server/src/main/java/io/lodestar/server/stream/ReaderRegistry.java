package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.EditResult;
import io.lodestar.core.stream.ReaderRpcs.ReaderList;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.controller.ControllerModule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The controller's module for named readers. It validates their calls and proposes the edits. */
public final class ReaderRegistry implements ControllerModule {
  private final ReaderState readers = new ReaderState();
  private @Nullable ControllerContext context;

  @Override
  public String getName() {
    return "readers";
  }

  @Override
  public boolean hasOnlyClientCommands() {
    return true;
  }

  @Override
  public void start(ControllerContext newContext) {
    context = newContext;
    // A stale version would only cause a conflict, so this confirms no leadership.
    newContext.registerLeaderRpc(
        ReaderRpcs.GET_VERSION,
        (_, _) ->
            CompletableFuture.completedFuture(
                new ReaderRpcs.RegistryVersion(readers.getVersion())));
    newContext.registerLeaderRpc(ReaderRpcs.COMMIT, this::commitOffsets);
    newContext.registerLeaderRpc(ReaderRpcs.LIST, this::listReaders);
    newContext.registerLeaderRpc(
        ReaderRpcs.LIST_PAGE,
        (request, call) ->
            queryReaders(
                request.table(), call, id -> readers.listReaders(id, request.afterName())));
    newContext.registerLeaderRpc(ReaderRpcs.RESUME, this::resumeReader);
    newContext.registerLeaderRpc(ReaderRpcs.SET_OWNER, this::setOwner);
    newContext.registerLeaderRpc(ReaderRpcs.DELETE, this::deleteReader);
    newContext.registerLeaderRpc(
        ReaderRpcs.COMPUTE_LAGS,
        (request, _) -> CompletableFuture.completedFuture(computeLags(request)));
  }

  @Override
  public Object applyCommand(byte[] command) {
    return new EditResult(
        readers.applyEdit(command, id -> getContext().getMetadata().findTable(id) != null));
  }

  @Override
  public void onMetadataChanged(ClusterMetadata previous, ClusterMetadata current) {
    // A forced recovery can apply an uncommitted drop and then revert it. A fenced drop is
    // committed.
    readers.removeTablesIf(
        tableId -> {
          TableMetadata table = current.tables().get(tableId);
          return table == null || !table.holdsName();
        });
  }

  @Override
  public byte[] createSnapshot() {
    return readers.createSnapshot();
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    readers.installSnapshot(snapshot);
  }

  private CompletableFuture<EditResult> commitOffsets(ReaderRpcs.Commit request, RpcContext call) {
    TableInfo table = resolveTable(request.table(), call, Permission.READ);
    ReaderRpcs.checkReaderName(request.name());
    request
        .offsets()
        .forEach(
            (bucket, offset) -> {
              table.checkBucket(bucket);
              checkArgument(offset >= 0, "offset %s of bucket %s is negative", offset, bucket);
              checkArgument(
                  offset < Long.MAX_VALUE, "offset %s of bucket %s is too large", offset, bucket);
              int epoch = request.epochs().getOrDefault(bucket, 0);
              checkArgument(
                  epoch >= 0 && epoch < Integer.MAX_VALUE,
                  "epoch %s of bucket %s is out of range",
                  epoch,
                  bucket);
            });
    long nowMicros = getContext().getEventLoop().getCurrentTimeMicros();
    var committer = Committer.of(call.caller(), table.name());
    return getContext()
        .propose(
            ReaderState.encodeCommit(request, table.bucketCount(), committer, nowMicros),
            EditResult.class)
        .thenApply(result -> new EditResult(result.applied() || readers.hasApplied(request)));
  }

  private CompletableFuture<ReaderList> listReaders(ReaderRpcs.Selection request, RpcContext call) {
    checkArgument(request.name() != null, "the reader's name is missing");
    return queryReaders(
        request.table(), call, id -> readers.findReader(id, request.name()).stream().toList());
  }

  private CompletableFuture<ReaderList> queryReaders(
      TableReference table, RpcContext call, IntFunction<List<ReaderRpcs.ReaderOffsets>> query) {
    return getContext()
        .confirmLeadership()
        .thenApply(
            _ -> new ReaderList(query.apply(resolveTable(table, call, Permission.READ).id())));
  }

  private CompletableFuture<ReaderList> resumeReader(
      ReaderRpcs.Selection request, RpcContext call) {
    return listReaders(request, call)
        .thenApply(
            list -> {
              var committer =
                  Committer.of(
                      call.caller(), resolveTable(request.table(), call, Permission.READ).name());
              list.readers()
                  .forEach(reader -> committer.checkAccess(reader.name(), reader.owner()));
              return list;
            });
  }

  private CompletableFuture<EditResult> setOwner(ReaderRpcs.OwnerChange request, RpcContext call) {
    resolveTable(request.table(), call, Permission.ADMIN);
    ReaderRpcs.checkReaderName(request.name());
    int ownerLength = request.owner().length();
    checkArgument(
        ownerLength >= 1 && ownerLength <= Limits.MAX_NAME_LENGTH,
        "the owner's name has %s characters; expected 1..%s",
        ownerLength,
        Limits.MAX_NAME_LENGTH);
    return getContext()
        .propose(ReaderState.encodeOwnerChange(request), EditResult.class)
        .thenApply(
            result ->
                new EditResult(
                    result.applied()
                        || readers
                            .findReader(request.table().id(), request.name())
                            .filter(reader -> reader.owner().equals(request.owner()))
                            .isPresent()));
  }

  private CompletableFuture<EditResult> deleteReader(ReaderRpcs.Deletion request, RpcContext call) {
    TableInfo table = resolveTable(request.table(), call, Permission.ADMIN);
    ReaderRpcs.checkReaderName(request.name());
    return getContext()
        .propose(
            ReaderState.encodeDeletion(table.id(), request.name(), request.baseVersion()),
            EditResult.class);
  }

  private ReaderRpcs.LagList computeLags(ReaderRpcs.EndOffsets request) {
    return new ReaderRpcs.LagList(readers.computeLags(request, getContext().getMetadata()));
  }

  @CanIgnoreReturnValue
  private TableInfo resolveTable(TableReference reference, RpcContext call, Permission permission) {
    TableMetadata table = getContext().getMetadata().findTable(reference.id());
    if (table == null || !table.info().uuid().equals(reference.uuid())) {
      throw new RpcException(RpcError.NOT_FOUND, "table " + reference.uuid() + " does not exist");
    }
    call.checkPermission(permission, table.info().name());
    return table.info();
  }

  private ControllerContext getContext() {
    return requireNonNull(context);
  }
}
