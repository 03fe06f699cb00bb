package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.ReaderList;
import io.lodestar.core.stream.ReaderRpcs.ReaderLookup;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.controller.ControllerModule;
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
  public void start(ControllerContext newContext) {
    context = newContext;
    newContext.registerLeaderRpc(ReaderRpcs.COMMIT, this::commitOffsets);
    newContext.registerLeaderRpc(ReaderRpcs.RESET, this::resetOffsets);
    newContext.registerLeaderRpc(ReaderRpcs.FIND, this::findReader);
    newContext.registerLeaderRpc(
        ReaderRpcs.LIST_PAGE,
        (request, call) ->
            queryReaders(
                request.table(),
                call,
                id -> new ReaderList(readers.listReaders(id, request.afterName()))));
    newContext.registerLeaderRpc(ReaderRpcs.RESUME, this::resumeReader);
    newContext.registerLeaderRpc(ReaderRpcs.SET_OWNER, this::setOwner);
    newContext.registerLeaderRpc(ReaderRpcs.DELETE, this::deleteReader);
    newContext.registerLeaderRpc(
        ReaderRpcs.COMPUTE_LAGS,
        (request, _) -> CompletableFuture.completedFuture(computeLags(request)));
  }

  @Override
  public Object applyCommand(byte[] command) {
    ReaderCommand decoded = ReaderCommand.decode(command);
    readers.applyEdit(decoded, id -> getContext().getMetadata().findTable(id) != null);
    return decoded.edit() instanceof ReaderCommand.Reset
        ? readers.findReader(decoded.tableId(), decoded.name())
        : Empty.INSTANCE;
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

  private CompletableFuture<Empty> commitOffsets(ReaderRpcs.Commit request, RpcContext call) {
    ReaderCommand.Commit commit =
        toCommit(request.table(), request.offsets(), request.onBehalfOf(), call);
    return proposeEdit(request.table(), request.name(), request.generation(), commit);
  }

  private CompletableFuture<ReaderLookup> resetOffsets(ReaderRpcs.Reset request, RpcContext call) {
    var reset =
        new ReaderCommand.Reset(
            request.requestId().getLeastSignificantBits(),
            toCommit(request.table(), request.offsets(), request.onBehalfOf(), call));
    return getContext()
        .propose(
            ReaderCommand.encode(request.table().id(), request.name(), request.generation(), reset),
            ReaderLookup.class);
  }

  private ReaderCommand.Commit toCommit(
      TableReference reference,
      ReaderRpcs.Offsets offsets,
      @Nullable String onBehalfOf,
      RpcContext call) {
    TableInfo table = resolveTable(reference, call, Permission.READ);
    offsets
        .offsets()
        .forEach(
            (bucket, offset) -> {
              table.checkBucket(bucket);
              checkArgument(offset >= 0, "offset %s of bucket %s is negative", offset, bucket);
              checkArgument(
                  offset < Long.MAX_VALUE, "offset %s of bucket %s is too large", offset, bucket);
              int epoch = offsets.epochs().getOrDefault(bucket, 0);
              checkArgument(
                  epoch >= 0 && epoch < Integer.MAX_VALUE,
                  "epoch %s of bucket %s is out of range",
                  epoch,
                  bucket);
              int term = offsets.terms().getOrDefault(bucket, 0);
              checkArgument(term >= 0, "term %s of bucket %s is negative", term, bucket);
            });
    return new ReaderCommand.Commit(
        Committer.of(call.caller(), table.name()).actFor(onBehalfOf),
        table.bucketCount(),
        getContext().getEventLoop().getCurrentTimeMicros(),
        offsets);
  }

  private CompletableFuture<ReaderLookup> findReader(
      ReaderRpcs.Selection request, RpcContext call) {
    checkArgument(request.name() != null, "the reader's name is missing");
    return queryReaders(request.table(), call, id -> readers.findReader(id, request.name()));
  }

  private <T> CompletableFuture<T> queryReaders(
      TableReference table, RpcContext call, IntFunction<T> query) {
    return getContext()
        .confirmLeadership()
        .thenApply(_ -> query.apply(resolveTable(table, call, Permission.READ).id()));
  }

  private CompletableFuture<ReaderLookup> resumeReader(
      ReaderRpcs.Selection request, RpcContext call) {
    return findReader(request, call)
        .thenApply(
            lookup -> {
              if (lookup.reader() != null) {
                Committer.of(
                        call.caller(), resolveTable(request.table(), call, Permission.READ).name())
                    .checkAccess(request.name(), lookup.reader().owner());
              }
              return lookup;
            });
  }

  private CompletableFuture<Empty> setOwner(ReaderRpcs.OwnerChange request, RpcContext call) {
    resolveTable(request.table(), call, Permission.ADMIN);
    Committer.checkName(request.owner());
    var change =
        new ReaderCommand.OwnerChange(
            request.requestId().getLeastSignificantBits(), request.owner());
    return proposeEdit(request.table(), request.name(), request.generation(), change);
  }

  private CompletableFuture<Empty> deleteReader(ReaderRpcs.Deletion request, RpcContext call) {
    resolveTable(request.table(), call, Permission.ADMIN);
    return proposeEdit(
        request.table(), request.name(), request.generation(), new ReaderCommand.Deletion());
  }

  private CompletableFuture<Empty> proposeEdit(
      TableReference table, String name, long generation, ReaderCommand.Edit edit) {
    return getContext()
        .propose(ReaderCommand.encode(table.id(), name, generation, edit), Empty.class);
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
