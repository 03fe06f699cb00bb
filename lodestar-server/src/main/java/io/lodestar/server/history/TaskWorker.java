package io.lodestar.server.history;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.server.node.NodeContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the controller's maintenance tasks on this node, one at a time, on one thread. */
final class TaskWorker {
  /** Fails with {@code UNAVAILABLE} while the node runs another task. */
  static final RpcMethod<MaintenanceTask, MaintenanceTask.Result> RUN_TASK =
      RpcMethod.of(
          "history.runTask", MaintenanceTask.class, MaintenanceTask.Result.class, Permission.NODE);

  private final EventLoop loop;
  private final HistoryReader reader;
  private final Executor executor;
  private boolean busy;

  TaskWorker(NodeContext node, HistoryReader reader) {
    this.reader = reader;
    loop = node.controlLoop();
    executor = node.environment().newBackgroundExecutor("history-maintenance", 1);
  }

  CompletableFuture<MaintenanceTask.Result> runTask(MaintenanceTask task) {
    if (busy) {
      throw new RpcException(RpcError.UNAVAILABLE, "the node is running another maintenance task");
    }
    busy = true;
    long seed = loop.getRandom().nextLong();
    return BlockingCalls.run(executor, loop, () -> task.run(reader, seed))
        .whenComplete((_, _) -> busy = false);
  }
}
