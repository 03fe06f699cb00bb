package io.lodestar.server.history.commit;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.store.StoreProbe;
import io.lodestar.server.history.store.StoreRequirements;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the controller's leadership from a node that cannot use the blob store to one that can,
 * since only the leader commits history. During an outage that all share, leadership stays.
 */
public final class ControllerHandover {

  private static final Logger LOG = LoggerFactory.getLogger(ControllerHandover.class);

  /** An election repeats the tasks in progress, so single failures are tolerated. */
  private static final int MIN_FAILURE_COUNT = 3;

  private final LeaderContext context;
  private final NodeContext node;
  private long nextProbeNanos;
  private int failureCount;
  private boolean busy;

  public ControllerHandover(LeaderContext context) {
    this.context = context;
    node = context.getService().getNode();
    nextProbeNanos = context.getLoop().getNanoTime();
  }

  /** Probes the store once per tiering interval, and with each call while that fails. */
  public void poll() {
    if (busy || context.getLoop().getNanoTime() - nextProbeNanos < 0) {
      return;
    }
    busy = true;
    Futures.withTimeout(context.getLoop(), StoreProbe.TIMEOUT_NANOS, context.claimStore().copy())
        .thenCompose(_ -> context.getService().getStoreProbe().checkWritable())
        .thenCompose(_ -> context.getGenerations().checkNotOutvoted())
        .thenRun(this::postponeProbe)
        .exceptionallyCompose(
            _ ->
                ++failureCount < MIN_FAILURE_COUNT
                    ? CompletableFuture.completedFuture(null)
                    : listCapableReplicas().thenAccept(this::transferLeadership))
        .whenComplete((_, _) -> busy = false);
  }

  private void postponeProbe() {
    failureCount = 0;
    nextProbeNanos =
        context.getLoop().getNanoTime() + node.config().get(Settings.TIERING_INTERVAL).toNanos();
  }

  private CompletableFuture<List<Integer>> listCapableReplicas() {
    ClusterMetadata metadata = context.getController().getMetadata();

    UUID storeId = context.getState().findStoreId();
    var request =
        new StoreProbe.ProbeStore(
            storeId, storeId == null ? StoreRequirements.of(metadata, context.getState()) : null);
    return Futures.collectSuccessful(
        context
            .callOtherReplicas(StoreProbe.PROBE_STORE, request, StoreProbe.TIMEOUT_NANOS)
            .entrySet()
            .stream()
            .map(call -> call.getValue().thenApply(_ -> call.getKey()))
            .toList());
  }

  private void transferLeadership(List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      if (!context.isClosed() && context.getController().transferLeadership(nodeId)) {
        LOG.warn("This node cannot use the blob store; handing the controller to node {}", nodeId);
        return;
      }
    }
  }
}
