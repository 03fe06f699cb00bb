package io.lodestar.server.history;

import com.google.common.collect.Comparators;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.HistoryRpcs.HistoryOffsets;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.security.Permission;
import io.lodestar.history.plan.Planner;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.history.plan.ScanSplitter;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves {@link HistoryRpcs} from the blob store. */
final class PlanHandler {
  private static final Duration MIN_URL_LIFETIME = Duration.ofSeconds(1);

  private final HistoryService service;

  PlanHandler(HistoryService service) {
    this.service = service;
  }

  void registerRpcs(RpcServer server) {
    server.register(
        HistoryRpcs.GET_OFFSETS,
        (table, context) ->
            readHistory(
                table,
                context,
                index ->
                    new HistoryOffsets(
                        index.getHead().earliestOffsets(),
                        index.getHead().tiered().offsets(),
                        index.getHead().listEpochs())));
    server.register(
        HistoryRpcs.PLAN_CHANGES,
        (request, context) ->
            createPlan(
                request.table(),
                context,
                planner -> planner.planChanges(request.ranges(), request.maxSliceCount())));
    server.register(
        HistoryRpcs.PLAN_SCAN,
        (request, context) ->
            createPlan(
                request.table(),
                context,
                planner ->
                    planner.planScan(
                        request.ranges(), request.maxSliceCount(), request.unreadableBases())));
    server.register(
        HistoryRpcs.SPLIT_SCAN,
        (request, context) ->
            readHistory(
                request.table(),
                context,
                index ->
                    new HistoryRpcs.SplitResponse(
                        new ScanSplitter(index)
                            .splitScan(request.endOffsets(), request.splitCount()))));
    server.register(
        HistoryRpcs.PLAN_TIME,
        (request, context) ->
            createPlan(
                request.table(),
                context,
                planner -> planner.planTime(request.buckets(), request.timestampMicros())));
  }

  private CompletableFuture<HistoryPlan> createPlan(
      TableReference table, RpcContext context, Function<Planner, HistoryPlan> planning) {
    return readHistory(
        table,
        context,
        index -> planning.apply(Planner.createSigning(index, computeUrlLifetime(context))));
  }

  /** A presigned URL must not outlive the credentials that obtained it. */
  private Duration computeUrlLifetime(RpcContext context) {
    Instant now = Timestamps.toInstant(service.getNode().controlLoop().getCurrentTimeMicros());
    return Comparators.max(
        MIN_URL_LIFETIME, context.caller().limitToExpiry(now, service.getOptions().planLifetime()));
  }

  private <R> CompletableFuture<R> readHistory(
      TableReference reference, RpcContext context, Function<RangeIndex, R> reading) {
    TableInfo table = resolveTable(reference);
    context.checkPermission(Permission.READ, table.name());
    return service.readBlobStore(() -> reading.apply(service.getReader().openIndex(table)));
  }

  private TableInfo resolveTable(TableReference reference) {
    ClusterMetadata metadata = service.getNode().metadata().get();
    TableMetadata table = metadata.findTable(reference.id());
    if (table == null && !metadata.isTableDropped(reference.id())) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "this node does not know table " + reference.uuid() + " yet");
    }
    if (table == null || !table.info().uuid().equals(reference.uuid())) {
      throw new RpcException(RpcError.NOT_FOUND, "table " + reference.uuid() + " was dropped");
    }
    return table.info();
  }
}
