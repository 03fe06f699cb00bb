package io.lodestar.server.history;

import io.lodestar.core.history.HistoryRpcs.EarliestOffsets;
import io.lodestar.core.history.HistoryRpcs.EarliestRequest;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Futures;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells a stream where retention has cut a table's history, since the hot logs may start earlier.
 * Hot streams must open without the controller and without the blob store, so either may answer.
 * Used on the control loop.
 */
final class EarliestOffsetHandler {
  static final RpcMethod<EarliestRequest, EarliestOffsets> GET_FROM_CONTROLLER =
      RpcMethod.of(
          "history.getPublishedEarliestOffsets",
          EarliestRequest.class,
          EarliestOffsets.class,
          Permission.NODE);

  private static final long CONTROLLER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final HistoryService service;

  EarliestOffsetHandler(HistoryService service) {
    this.service = service;
  }

  /**
   * If neither source answers, nothing counts as expired: the hot log's changes are still right.
   */
  CompletableFuture<EarliestOffsets> findOffsets(TableInfo table, EarliestRequest request) {
    request.buckets().forEach(table::checkBucket);
    EventLoop loop = service.getNode().controlLoop();
    return service
        .getNode()
        .controller()
        .callLeader(GET_FROM_CONTROLLER, request, CONTROLLER_TIMEOUT_NANOS)
        .exceptionallyCompose(
            _ ->
                Futures.withTimeout(
                    loop,
                    STORE_TIMEOUT_NANOS,
                    service.readBlobStore(
                        () ->
                            selectOffsets(
                                service.getReader().openIndex(table).getHead(), request))))
        .exceptionally(_ -> new EarliestOffsets(Map.of()));
  }

  static EarliestOffsets selectOffsets(Head head, EarliestRequest request) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int bucket : request.buckets()) {
      if (head.earliestOffsets()[bucket] > 0) {
        offsets.put(bucket, head.earliestOffsets()[bucket]);
      }
    }
    return new EarliestOffsets(offsets);
  }
}
