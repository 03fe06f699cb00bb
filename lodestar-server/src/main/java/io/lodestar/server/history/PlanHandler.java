package io.lodestar.server.history;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MinClientVersionOption;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.HistoryRpcs.HistoryOffsets;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.history.plan.Planner;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.history.plan.ScanSplitter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Serves {@link HistoryRpcs} from the blob store. */
final class PlanHandler {
  private static final Duration MIN_URL_LIFETIME = Duration.ofSeconds(1);

  private final HistoryService service;
  private final TableConfirmer confirmer;

  PlanHandler(HistoryService service) {
    this.service = service;
    confirmer = new TableConfirmer(service.getNode());
  }

  void registerRpcs(RpcServer server) {
    var fileChecker = new FileChecker(service);
    server.registerImmediate(
        HistoryRpcs.CHECK_FILE,
        (request, context) ->
            fileChecker.startCheck(resolveTable(request.table(), context), request.location()));
    server.register(
        HistoryRpcs.GET_EARLIEST_OFFSETS,
        (request, context) ->
            new EarliestOffsetHandler(service)
                .findOffsets(resolveTable(request.table(), context), request));
    server.register(
        HistoryRpcs.GET_OFFSETS,
        (table, context) ->
            readHistory(
                table,
                context,
                /* acceptsRecentHead= */ _ -> false,
                index ->
                    new HistoryOffsets(
                        index.getHead().earliestOffsets(),
                        index.getHead().tiered().offsets(),
                        index.getHead().listEpochs(),
                        Maps.transformValues(index.getHead().tiered().logs(), LogSummary::terms))));
    server.register(
        HistoryRpcs.PLAN_CHANGES,
        (request, context) ->
            createPlan(
                request.table(),
                context,
                /* acceptsRecentHead= */ _ -> false,
                planner -> planner.planChanges(request.ranges(), request.maxSliceCount())));
    server.register(
        HistoryRpcs.PLAN_SCAN,
        (request, context) ->
            createPlan(
                request.table(),
                context,
                head -> request.unreadableBases().isEmpty() && isTiered(head, request.ranges()),
                planner ->
                    planner.planScan(
                        request.ranges(), request.maxSliceCount(), request.unreadableBases())));
    server.register(
        HistoryRpcs.SPLIT_SCAN,
        (request, context) ->
            readHistory(
                request.table(),
                context,
                _ -> true,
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
                /* acceptsRecentHead= */ _ -> false,
                planner -> planner.planTime(request.buckets(), request.timestampMicros())));
  }

  private CompletableFuture<HistoryPlan> createPlan(
      TableReference table,
      RpcContext context,
      Predicate<Head> acceptsRecentHead,
      Function<Planner, HistoryPlan> planning) {
    return readHistory(
        table,
        context,
        acceptsRecentHead,
        index -> planning.apply(Planner.createSigning(index, computeUrlLifetime(context))));
  }

  private static boolean isTiered(Head head, List<OffsetRange> ranges) {
    long[] offsets = head.tiered().offsets();
    return ranges.stream()
        .allMatch(
            range ->
                range.bucket() < offsets.length && range.endOffset() <= offsets[range.bucket()]);
  }

  /** A presigned URL must not outlive the credentials that obtained it. */
  private Duration computeUrlLifetime(RpcContext context) {
    Instant now = Timestamps.toInstant(service.getNode().controlLoop().getCurrentTimeMicros());
    return Comparators.max(
        MIN_URL_LIFETIME, context.caller().limitToExpiry(now, service.getOptions().planLifetime()));
  }

  private <R> CompletableFuture<R> readHistory(
      TableReference reference,
      RpcContext context,
      Predicate<Head> acceptsRecentHead,
      Function<RangeIndex, R> reading) {
    TableInfo table = resolveTable(reference, context);
    EventLoop loop = service.getNode().controlLoop();
    long arrivalNanos = loop.getNanoTime();
    CompletableFuture<R> read =
        service.readBlobStore(
            () -> {
              // Its caller has given up, and may have sent the same request again.
              if (loop.getNanoTime() - arrivalNanos >= context.timeoutNanos()) {
                throw new RpcException(
                    RpcError.UNAVAILABLE,
                    "the request timed out behind other reads of the blob store");
              }
              return reading.apply(service.getReader().openRecentIndex(table, acceptsRecentHead));
            });
    return confirmer.confirmTable(reference).thenCompose(_ -> read);
  }

  private TableInfo resolveTable(TableReference reference, RpcContext context) {
    TableInfo table = checkTableExists(service.getNode().metadata().get(), reference);
    context.checkPermission(Permission.READ, table.name());
    MinClientVersionOption.checkCaller(table, context);
    return table;
  }

  @CanIgnoreReturnValue
  static TableInfo checkTableExists(ClusterMetadata metadata, TableReference reference) {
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
