package io.lodestar.server.history;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.server.node.NodeContext;
import io.lodestar.storage.disk.IoClass;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** Runs the controller's maintenance tasks on this node, one at a time, on one thread. */
final class TaskWorker {
  /**
   * Fails with {@code UNAVAILABLE} while the node runs another task, and with {@code
   * FAILED_PRECONDITION} if it cannot reach the cluster's blob store.
   */
  static final RpcMethod<MaintenanceTask, MaintenanceTask.Result> RUN_TASK =
      RpcMethod.of(
          "history.runTask", MaintenanceTask.class, MaintenanceTask.Result.class, Permission.NODE);

  private final EventLoop loop;
  private final HistoryReader reader;
  private final Executor executor;
  private final LongAdder compactedFileCount = new LongAdder();
  private final LongAdder baseCount = new LongAdder();
  private boolean busy;

  TaskWorker(NodeContext node, HistoryReader reader) {
    this.reader = reader;
    loop = node.controlLoop();
    executor =
        node.diskScheduler()
            .newBackgroundExecutor("history-maintenance", 1, IoClass.COMPACTION, () -> 0);
  }

  CompletableFuture<MaintenanceTask.Result> runTask(MaintenanceTask task) {
    if (busy) {
      throw new RpcException(RpcError.UNAVAILABLE, "the node is running another maintenance task");
    }
    busy = true;
    long seed = loop.getRandom().nextLong();
    return BlockingCalls.run(executor, loop, () -> runBlocking(task, seed))
        .whenComplete((_, _) -> busy = false);
  }

  MaintenanceTotals getTotals() {
    return new MaintenanceTotals(compactedFileCount.sum(), baseCount.sum());
  }

  private MaintenanceTask.Result runBlocking(MaintenanceTask task, long seed) {
    try {
      MaintenanceTask.Result result = task.run(reader, seed);
      compactedFileCount.add(result.files().size());
      baseCount.add(result.bases().size());
      return result;
    } catch (IOException e) {
      checkStoreReachable();
      throw new RpcException(
          RpcError.INTERNAL, Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } catch (RuntimeException e) {
      checkStoreReachable();
      throw e;
    }
  }

  private void checkStoreReachable() {
    try {
      reader.getStore().getBlobStore().checkIdentity();
    } catch (RuntimeException e) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION, "cannot reach the blob store: " + e.getMessage());
    }
  }
}
