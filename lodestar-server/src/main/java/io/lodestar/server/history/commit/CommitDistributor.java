package io.lodestar.server.history.commit;

import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.CommitVerifier;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which node writes a commit's objects: the controller's leader while it has no other in
 * progress, and otherwise a {@link CommitWorker}, so that many tables load no single node.
 */
final class CommitDistributor {
  private static final Logger LOG = LoggerFactory.getLogger(CommitDistributor.class);

  /** Of buckets and segments. Both heads travel as JSON, through the control loops. */
  private static final int MAX_ITEM_COUNT = 2048;

  /** A small task looks for each in turn. */
  private static final int MAX_FILE_COUNT = 64;

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long FAILURE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LeaderContext context;

  /** When each node last failed, if that was recently. */
  private final Map<Integer, Long> failureNanos = new HashMap<>();

  private int localCount;

  CommitDistributor(LeaderContext context) {
    this.context = context;
  }

  /** Like {@link LeaderContext#writeCommit}, after a check that the store has {@code parent}. */
  CompletableFuture<Commit> writeSuccessor(
      TableStore store, TableInfo table, Commit parent, HistoryUpdate update) {
    if (localCount > 0
        && update instanceof HistoryUpdate.AppendFiles append
        && isSmall(parent.head(), update)) {
      NodeInfo worker = selectWorker(table.id());
      if (worker != null) {
        return writeRemotely(worker, store, table, parent, append);
      }
    }
    return writeLocally(store, table, parent, update);
  }

  private CompletableFuture<Commit> writeLocally(
      TableStore store, TableInfo table, Commit parent, HistoryUpdate update) {
    localCount++;
    return context
        .runSmallTask(
            () -> {
              CommitVerifier.verifyParent(store, parent);
              return Empty.INSTANCE;
            })
        .thenCompose(_ -> context.writeCommit(store, table, parent.head(), update))
        .whenComplete((_, _) -> localCount--);
  }

  /** After a failure the leader writes the commit itself, and so learns the cause firsthand. */
  private CompletableFuture<Commit> writeRemotely(
      NodeInfo worker,
      TableStore store,
      TableInfo table,
      Commit parent,
      HistoryUpdate.AppendFiles update) {
    var request =
        new CommitWorker.WriteCommit(
            table,
            parent,
            update,
            context.getTimeMicros(),
            context.getController().getAgeMicros(),
            context.getLoop().getRandom().nextLong(),
            context.getState().findGeneration());
    return context
        .getService()
        .getNode()
        .rpcClient()
        .call(worker.address(), CommitWorker.WRITE_COMMIT, request, CALL_TIMEOUT_NANOS)
        .thenCompose(commit -> confirmCommit(store, commit))
        .exceptionallyCompose(
            failure -> {
              context.checkLeading();
              if (failureNanos.put(worker.id(), context.getLoop().getNanoTime()) == null) {
                LOG.warn(
                    "Node {} did not write the commit of table '{}', and gets none for {} s: {}",
                    worker.id(),
                    table.name(),
                    TimeUnit.NANOSECONDS.toSeconds(FAILURE_PENALTY_NANOS),
                    RpcException.from(failure).getMessage());
              }
              return writeLocally(store, table, parent, update);
            });
  }

  /**
   * The worker found all objects in one store, with the head. If this node finds that head beside a
   * later generation, the worker's store is the cluster's and no copy of it.
   */
  private CompletableFuture<Commit> confirmCommit(TableStore store, Commit commit) {
    return context
        .getSuccession()
        .advanceGeneration()
        .thenCompose(
            _ ->
                context.runSmallTask(
                    () -> {
                      List<String> names = List.of(store.getBlobName(commit.headName()));
                      if (store.getBlobStore().checkExistence(names).contains(false)) {
                        throw new RpcException(
                            RpcError.UNAVAILABLE,
                            store.getLocation(commit.headName())
                                + " is missing; all nodes must share one blob.location");
                      }
                      return commit;
                    }));
  }

  /** Prefers the nodes with {@code worker=true}, as maintenance does. */
  private @Nullable NodeInfo selectWorker(int tableId) {
    long nowNanos = context.getLoop().getNanoTime();
    failureNanos.values().removeIf(nanos -> nowNanos - nanos >= FAILURE_PENALTY_NANOS);
    int selfId = context.getService().getNode().self().id();
    for (NodeState state : List.of(NodeState.WORKER, NodeState.ACTIVE)) {
      List<NodeInfo> nodes =
          context.getController().getMetadata().getMembers().stream()
              .filter(node -> node.state() == state)
              .map(NodeMetadata::info)
              .filter(node -> node.id() != selfId && !failureNanos.containsKey(node.id()))
              .filter(node -> context.getController().isNodeLive(node.id()))
              .toList();
      if (!nodes.isEmpty()) {
        return nodes.get(tableId % nodes.size());
      }
    }
    return null;
  }

  /** Returns whether the cost of a commit is mostly that of a few requests. */
  static boolean isSmall(Head parent, HistoryUpdate update) {
    return parent.table().bucketCount() + parent.segments().size() <= MAX_ITEM_COUNT
        && update.getNewFileLengths().size() <= MAX_FILE_COUNT;
  }
}
