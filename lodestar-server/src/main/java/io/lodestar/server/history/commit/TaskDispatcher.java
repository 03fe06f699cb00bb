package io.lodestar.server.history.commit;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.restore.RestoreStep;
import io.lodestar.server.concurrent.Futures;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands maintenance tasks to nodes, one at a time each: to the worker nodes if any is live, else to
 * the storage nodes. A task is one long call; if its node fails or goes silent, another gets it.
 */
public final class TaskDispatcher {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long TASK_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(6);

  private static final long LINK_FAILURE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * From this many storage nodes on, the controller's are spared, which costs little of the total.
   */
  private static final int MIN_NODES_TO_SPARE_CONTROLLER = 32;

  private record Job(
      MaintenanceTask task, CompletableFuture<MaintenanceTask.Result> result, int failureCount) {}

  private final LeaderContext context;
  private final TaskQueue<Job> queue = new TaskQueue<>();
  private final SortedMap<Integer, Job> jobsByNode = new TreeMap<>();

  /** The nodes that refused or failed a task since the last poll. */
  private final Set<Integer> excludedNodes = new HashSet<>();

  /** When each node's link to this node or to the blob store last failed, if that was recently. */
  private final Map<Integer, Long> linkFailureNanos = new HashMap<>();

  private List<NodeInfo> workers = List.of();
  private boolean hasDedicatedWorkers;
  private int nextWorker;

  public TaskDispatcher(LeaderContext context) {
    this.context = context;
  }

  public int countWorkers() {
    return workers.size();
  }

  /** Returns how many tasks long work may run at once, which leaves most nodes to other work. */
  public int countBackgroundWorkers() {
    return Math.ceilDiv(workers.size(), 4);
  }

  /** Returns the limit on a task's writing, which is {@code storageNodeLimit} on such a node. */
  public long getMaxBytesPerSecond(long storageNodeLimit) {
    return hasDedicatedWorkers ? ChangelogFileWriter.NO_RATE_LIMIT : storageNodeLimit;
  }

  /** Queues {@code task}. The result fails after {@link #MAX_ATTEMPT_COUNT} failed runs. */
  public CompletableFuture<MaintenanceTask.Result> submitTask(MaintenanceTask task) {
    return context
        .claimStore()
        .thenCompose(
            _ -> {
              var result = new CompletableFuture<MaintenanceTask.Result>();
              queue.add(task, new Job(task, result, 0));
              context.getLoop().execute(this::assignJobs);
              return result;
            });
  }

  /**
   * Runs {@code tasks}, and completes with their results in order. At most {@code maxQueuedCount},
   * but at least one, are queued or running, so that other work does not wait for all. After a
   * failure, no further task starts.
   */
  public CompletableFuture<List<MaintenanceTask.Result>> submitTasks(
      List<? extends MaintenanceTask> tasks, int maxQueuedCount) {
    List<CompletableFuture<MaintenanceTask.Result>> results = new ArrayList<>();
    List<CompletableFuture<Empty>> loops = new ArrayList<>();
    Supplier<CompletableFuture<?>> submitNextTask =
        () -> {
          results.add(submitTask(tasks.get(results.size())));
          return results.getLast();
        };
    for (int count = Math.min(Math.max(1, maxQueuedCount), tasks.size()); count > 0; count--) {
      loops.add(
          Futures.repeatWhile(
              context.getLoop(),
              () ->
                  results.size() < tasks.size()
                      && loops.stream().noneMatch(CompletableFuture::isCompletedExceptionally),
              submitNextTask));
    }
    return Futures.collectAll(loops).thenCompose(_ -> Futures.collectAll(results));
  }

  /** Runs the tasks of {@code step}, and returns the update that commits their results. */
  public CompletableFuture<HistoryUpdate> runStep(RestoreStep step, int maxQueuedCount) {
    return submitTasks(step.tasks(), maxQueuedCount).thenApply(step.updateFactory());
  }

  public void poll() {
    selectWorkers();
    for (int nodeId : List.copyOf(jobsByNode.keySet())) {
      if (!context.getController().isNodeLive(nodeId)) {
        queue.addFirst(requireNonNull(jobsByNode.remove(nodeId)));
      }
    }
    excludedNodes.clear();
    assignJobs();
  }

  /** Avoids the nodes with a broken link, unless all have one. */
  private void selectWorkers() {
    long nowNanos = context.getLoop().getNanoTime();
    linkFailureNanos.values().removeIf(nanos -> nowNanos - nanos >= LINK_FAILURE_PENALTY_NANOS);
    workers = findLiveNodes(NodeState.WORKER);
    hasDedicatedWorkers = !workers.isEmpty();
    if (!hasDedicatedWorkers) {
      workers = findLiveNodes(NodeState.ACTIVE);
      if (workers.size() >= MIN_NODES_TO_SPARE_CONTROLLER) {
        BucketPlacement controller = context.getController().getMetadata().controller();
        workers = workers.stream().filter(node -> !controller.isHostedBy(node.id())).toList();
      }
    }
    if (workers.isEmpty() && !linkFailureNanos.isEmpty()) {
      linkFailureNanos.clear();
      selectWorkers();
    }
  }

  private List<NodeInfo> findLiveNodes(NodeState state) {
    return context.getController().getMetadata().getMembers().stream()
        .filter(node -> node.state() == state)
        .map(NodeMetadata::info)
        .filter(node -> context.getController().isNodeLive(node.id()))
        .filter(node -> !linkFailureNanos.containsKey(node.id()))
        .toList();
  }

  private void assignJobs() {
    for (int count = workers.size();
        count > 0 && !queue.isEmpty() && !context.isClosed();
        count--) {
      nextWorker = (nextWorker + 1) % workers.size();
      NodeInfo node = workers.get(nextWorker);
      if (!jobsByNode.containsKey(node.id()) && !excludedNodes.contains(node.id())) {
        Job queued = queue.remove();
        // A new instance per attempt tells a late response from the current one.
        var job = new Job(queued.task(), queued.result(), queued.failureCount());
        jobsByNode.put(node.id(), job);
        context
            .getService()
            .getNode()
            .rpcClient()
            .call(
                node.address(),
                TaskWorker.RUN_TASK,
                new TaskWorker.RunTask(job.task(), context.getState().findGeneration()),
                TASK_TIMEOUT_NANOS)
            .whenComplete((result, failure) -> finishJob(node.id(), job, result, failure));
        scheduleLinkCheck(node, job);
      }
    }
  }

  /** A node whose heartbeats are relayed is live, although no response from it would arrive. */
  @SuppressWarnings("ReferenceEquality")
  private void scheduleLinkCheck(NodeInfo node, Job job) {
    context
        .getLoop()
        .schedule(
            PING_TIMEOUT_NANOS,
            () -> {
              if (jobsByNode.get(node.id()) != job || context.isClosed()) {
                return;
              }
              context
                  .getService()
                  .getNode()
                  .rpcClient()
                  .call(node.address(), RpcServer.PING, Empty.INSTANCE, PING_TIMEOUT_NANOS)
                  .whenComplete(
                      (_, failure) -> {
                        if (failure == null) {
                          scheduleLinkCheck(node, job);
                        } else if (jobsByNode.get(node.id()) == job) {
                          linkFailureNanos.put(node.id(), context.getLoop().getNanoTime());
                          queue.addFirst(requireNonNull(jobsByNode.remove(node.id())));
                        }
                      });
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private void finishJob(
      int nodeId, Job job, MaintenanceTask.Result result, @Nullable Throwable failure) {
    if (jobsByNode.get(nodeId) != job || context.isClosed()) {
      return;
    }
    jobsByNode.remove(nodeId);
    if (failure == null) {
      job.result().complete(result);
    } else {
      excludedNodes.add(nodeId);
      RpcError error = RpcException.from(failure).getError();
      if (error == RpcError.FAILED_PRECONDITION || failure.getCause() instanceof ConnectException) {
        linkFailureNanos.put(nodeId, context.getLoop().getNanoTime());
      }
      int failureCount =
          switch (error) {
            case UNAVAILABLE -> job.failureCount();
            case INVALID_ARGUMENT -> MAX_ATTEMPT_COUNT;
            default -> job.failureCount() + 1;
          };
      if (failureCount < MAX_ATTEMPT_COUNT) {
        queue.addFirst(new Job(job.task(), job.result(), failureCount));
      } else {
        job.result().completeExceptionally(failure);
      }
    }
    assignJobs();
  }
}
