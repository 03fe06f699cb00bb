package io.lodestar.server.history.commit;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.CommitVerifier;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes the objects of a commit for the controller's leader, which alone publishes it. */
public final class CommitWorker {
  /** The fields that {@link Commit.Context} has too mean the same. */
  public record WriteCommit(
      TableInfo table,
      Commit parent,
      HistoryUpdate.AppendFiles update,
      long nowMicros,
      long clusterAgeMicros,
      long seed,
      @Nullable StoreGeneration generation) {}

  /** Succeeds once the node has found the commit's files and metadata in its store. */
  public static final RpcMethod<WriteCommit, Commit> WRITE_COMMIT =
      RpcMethod.of("history.writeCommit", WriteCommit.class, Commit.class, Permission.NODE);

  private final NodeHistory service;

  public CommitWorker(NodeHistory service) {
    this.service = service;
  }

  public CompletableFuture<Commit> writeCommit(WriteCommit request) {
    service.requireGeneration(request.generation());
    TableStore store = service.getReader().getStore().getTable(request.table().uuid());
    var commitContext =
        new Commit.Context(
            store.deferWriteChecks(),
            service.getNode().metadata().get().clusterId(),
            service.getOptions().baseMinChanges(),
            request.table(),
            request.nowMicros(),
            request.clusterAgeMicros(),
            request.seed());
    return Futures.callBlocking(
        service.getSmallTaskExecutor(),
        service.getNode().controlLoop(),
        () -> {
          CommitVerifier.verifyParent(store, request.parent());
          Commit commit = Commit.write(request.parent().head(), request.update(), commitContext);
          CommitVerifier.verifyFiles(store, request.update());
          CommitVerifier.verifyMetadata(store, commit);
          return commit;
        });
  }
}
