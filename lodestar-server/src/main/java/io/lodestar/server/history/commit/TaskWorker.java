package io.lodestar.server.history.commit;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.ControllerClient;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.store.StoreProbe;
import io.lodestar.storage.disk.IoClass;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Runs the controller's maintenance tasks on this node, one at a time, on one thread. */
public final class TaskWorker {
  /** The result of a {@link BaseTask} with {@code stamp}. */
  public record OfferBases(UUID tableUuid, long stamp, List<Base> bases) {}

  /**
   * Hands bases to whichever node leads now. It completes once they are committed or superseded.
   */
  public static final RpcMethod<OfferBases, Empty> OFFER_BASES =
      RpcMethod.of("history.offerBases", OfferBases.class, Empty.class, Permission.NODE);

  /** A {@code task} that may only run on a store with {@code generation}. */
  public record RunTask(MaintenanceTask task, @Nullable StoreGeneration generation) {}

  /**
   * Fails with {@code UNAVAILABLE} while the node runs another task, and with {@code
   * FAILED_PRECONDITION} if it cannot use the cluster's blob store. {@code NOT_FOUND} means that an
   * object is missing or damaged.
   */
  public static final RpcMethod<RunTask, MaintenanceTask.Result> RUN_TASK =
      RpcMethod.of("history.runTask", RunTask.class, MaintenanceTask.Result.class, Permission.NODE);

  /** A worker that has had no pause of the first length for the second is not keeping up. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_BUSY_NANOS = TimeUnit.MINUTES.toNanos(15);

  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final ControllerClient controller;
  private final EventLoop loop;
  private final HistoryReader reader;
  private final StoreProbe probe;
  private final Executor executor;
  private final LongAdder compactedFileCount = new LongAdder();
  private final LongAdder baseCount = new LongAdder();
  private boolean busy;
  private long lastEndNanos;
  private volatile long busySinceNanos;

  public TaskWorker(NodeContext node, HistoryReader reader, StoreProbe probe) {
    this.probe = probe;
    this.reader = reader;
    controller = node.controller();
    loop = node.controlLoop();
    lastEndNanos = loop.getNanoTime() - MIN_PAUSE_NANOS;
    executor =
        node.diskScheduler()
            .newBackgroundExecutor("history-maintenance", 1, IoClass.HISTORY, this::getBacklog);
  }

  public CompletableFuture<MaintenanceTask.Result> runTask(MaintenanceTask task) {
    if (busy) {
      throw new RpcException(RpcError.UNAVAILABLE, "the node is running another maintenance task");
    }
    busy = true;
    if (loop.getNanoTime() - lastEndNanos >= MIN_PAUSE_NANOS) {
      busySinceNanos = loop.getNanoTime();
    }
    long seed = loop.getRandom().nextLong();
    return Futures.callBlocking(executor, loop, () -> runBlocking(task, seed))
        .whenComplete(
            (result, failure) -> {
              if (failure == null
                  && task instanceof BaseTask baseTask
                  && !result.bases().isEmpty()) {
                offerBases(
                    new OfferBases(baseTask.table().uuid(), baseTask.stamp(), result.bases()),
                    loop.getNanoTime() + OFFER_TIMEOUT_NANOS);
              }
              busy = false;
              lastEndNanos = loop.getNanoTime();
            })
        .exceptionallyCompose(this::explainFailure);
  }

  /** The task's response is lost if the leader has changed. */
  private void offerBases(OfferBases offer, long deadlineNanos) {
    controller
        .callLeader(OFFER_BASES, offer, deadlineNanos - loop.getNanoTime())
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null
                  && RpcException.from(failure).getError() == RpcError.OUTCOME_UNKNOWN
                  && deadlineNanos - loop.getNanoTime() > 0) {
                offerBases(offer, deadlineNanos);
              }
            },
            loop);
  }

  /** Lets the controller avoid a node that can read the blob store but not write to it. */
  private CompletableFuture<MaintenanceTask.Result> explainFailure(Throwable failure) {
    RpcException cause = RpcException.from(failure);
    if (cause.getError() != RpcError.INTERNAL) {
      return CompletableFuture.failedFuture(failure);
    }
    return probe
        .checkWritable()
        .handle(
            (_, probeFailure) -> {
              throw probeFailure == null
                  ? cause
                  : new RpcException(
                      RpcError.FAILED_PRECONDITION,
                      "cannot write to the blob store: " + cause.getMessage());
            });
  }

  private double getBacklog() {
    return (double) (loop.getNanoTime() - busySinceNanos) / MAX_BUSY_NANOS;
  }

  public MaintenanceTotals getTotals() {
    return new MaintenanceTotals(
        compactedFileCount.sum(),
        baseCount.sum(),
        reader.getStore().getBlobStore().listRequestCounts());
  }

  private MaintenanceTask.Result runBlocking(MaintenanceTask task, long seed) {
    checkStoreReachable();
    try {
      MaintenanceTask.Result result = task.run(reader, seed);
      compactedFileCount.add(result.files().size());
      baseCount.add(result.bases().size());
      return result;
    } catch (IOException e) {
      checkStoreReachable();
      reader.getStore().reportReadFailure(e);
      throw convertFailure(e);
    } catch (RuntimeException e) {
      checkStoreReachable();
      throw DamagedObjects.isDamage(e) ? convertFailure(e) : e;
    }
  }

  private static RpcException convertFailure(Exception failure) {
    return new RpcException(
        DamagedObjects.isDamage(failure) ? RpcError.NOT_FOUND : RpcError.INTERNAL,
        Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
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
