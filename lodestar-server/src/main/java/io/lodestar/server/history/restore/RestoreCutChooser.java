package io.lodestar.server.history.restore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs.PlanRestores;
import io.lodestar.core.history.HistoryRpcs.RestorePlan;
import io.lodestar.core.history.HistoryRpcs.RestoreTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.cut.CutSelector;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.cut.RestoreCuts;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.cut.CutPublisher;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives restores whole transactions, on the controller's leader. */
final class RestoreCutChooser {
  private static final int MAX_PLAN_COUNT = 64;

  private final LeaderContext context;
  private final CutPublisher cuts;
  private final HistoryStore histories;

  /** By request id, oldest first. */
  private final SequencedMap<UUID, CompletableFuture<RestorePlan>> plans = new LinkedHashMap<>();

  RestoreCutChooser(LeaderContext context, CutPublisher cuts) {
    this.context = context;
    this.cuts = cuts;
    histories = context.getService().getReader().getStore();
  }

  /**
   * Returns {@code point}, or the nearest cut below it.
   *
   * @param isFinal whether the source had been dropped and tiered before {@code point} was found
   */
  CompletableFuture<RestorePoint> moveToCut(
      RestoreTable request, RestorePoint point, boolean isFinal) {
    long maxTimestamp = request.maxTimestampMicros();
    if (request.ignoresTransactions()) {
      return CompletableFuture.completedFuture(point);
    }
    RestoreCuts.checkAfterOwnRestore(point.table(), maxTimestamp);
    if (!point.hasTransactions()) {
      return CompletableFuture.completedFuture(point);
    }
    long[] liveOffsets = request.endOffsets();
    if (request.cutId() == null
        && maxTimestamp == Long.MAX_VALUE
        && (liveOffsets != null || isFinal)) {
      // A drop waits for the table's transactions.
      long[] cutOffsets = Objects.requireNonNullElse(liveOffsets, point.endOffsets());
      return findMaxTimestamp(point).thenApply(timestamp -> point.withCut(cutOffsets, timestamp));
    }
    CompletableFuture<Empty> published =
        request.cutId() == null && liveOffsets != null
            ? awaitCut(List.of(point.table().id()), maxTimestamp)
            : CompletableFuture.completedFuture(Empty.INSTANCE);
    return published.thenCompose(
        _ ->
            readUntilAvailable(
                () -> RestoreCuts.moveToCut(histories, point, request.cutId(), maxTimestamp)));
  }

  /** Returns a time that no change of {@code point} exceeds. */
  private CompletableFuture<Long> findMaxTimestamp(RestorePoint point) {
    OptionalLong now = context.findVerifiedTimeMicros();
    return now.isPresent()
        ? CompletableFuture.completedFuture(now.getAsLong())
        : readUntilAvailable(
            () -> Longs.max(point.openIndex(histories).getHead().tiered().timestamps()));
  }

  /** Starts a plan, or reports on it. {@code liveTables} finds the live table of a source. */
  CompletableFuture<RestorePlan> pollPlan(
      PlanRestores request, Function<String, @Nullable TableInfo> liveTables) {
    CompletableFuture<RestorePlan> plan =
        plans.computeIfAbsent(request.requestId(), _ -> startPlan(request, liveTables));
    if (plans.size() > MAX_PLAN_COUNT) {
      plans.pollFirstEntry();
    }
    return plan.isDone()
        ? plan.copy()
        : CompletableFuture.completedFuture(new RestorePlan(false, Map.of(), Map.of()));
  }

  private CompletableFuture<RestorePlan> startPlan(
      PlanRestores request, Function<String, @Nullable TableInfo> liveTables) {
    Map<String, TableInfo> liveSources = new TreeMap<>();
    for (String source : request.sources()) {
      liveSources.compute(source, (_, _) -> liveTables.apply(source));
    }
    if (!request.tieredOnly() && request.maxTimestampMicros() == Long.MAX_VALUE) {
      request.sources().stream()
          .filter(source -> !liveSources.containsKey(source))
          .forEach(this::checkDropped);
      return CompletableFuture.completedFuture(new RestorePlan(true, liveSources, Map.of()));
    }
    List<String> sources =
        request.sources().stream()
            .map(
                name ->
                    liveSources.containsKey(name) ? liveSources.get(name).uuid().toString() : name)
            .toList();
    List<Integer> awaitedIds =
        request.tieredOnly()
            ? List.of()
            : liveSources.values().stream().map(TableInfo::id).toList();
    return awaitCut(awaitedIds, request.maxTimestampMicros())
        .thenCompose(_ -> context.claimStore())
        .thenCompose(_ -> readUntilAvailable(() -> selectCuts(request, sources)));
  }

  /**
   * A source that fails later would leave the others restored. Until its fence, a dropped source
   * can finish a transaction that the cut of the others lacks.
   */
  private void checkDropped(String source) {
    boolean isKnown =
        context.getState().getRetainedTables().entrySet().stream()
            .anyMatch(
                table ->
                    table.getValue().name().equals(source)
                        || table.getKey().toString().equals(source));
    for (TableMetadata table : context.getController().getMetadata().tables().values()) {
      TableInfo info = table.info();
      if (info.name().equals(source) || info.uuid().toString().equals(source)) {
        if (table.holdsName()) {
          throw new RpcException(
              RpcError.UNAVAILABLE, "table '" + info.name() + "' is still being dropped");
        }
        isKnown = true;
      }
    }
    checkArgument(
        isKnown,
        "this cluster has no live or dropped table '%s'; for one of another cluster, use --tiered-only or RestoreOptions.tieredOnly",
        source);
  }

  /** {@code sources} has the request's, with a UUID for each live table. Blocks. */
  private RestorePlan selectCuts(PlanRestores request, List<String> sources) {
    List<Head> heads =
        sources.stream()
            .map(source -> FindRestorePointTask.findSource(histories, source).head())
            .toList();
    Map<UUID, Long> cutIdsByLog = new HashMap<>();
    heads.stream()
        .filter(head -> head.cutLogId() != null)
        .collect(Collectors.groupingBy(Head::cutLogId, TreeMap::new, Collectors.toList()))
        .forEach(
            (logId, members) ->
                cutIdsByLog.put(
                    logId,
                    CutSelector.selectCut(histories, logId, members, request.maxTimestampMicros())
                        .id()));
    // A source can get its first transaction before its restore starts.
    Map<String, Long> cutIds = new TreeMap<>();
    for (int index = 0; index < heads.size(); index++) {
      cutIds.put(
          request.sources().get(index),
          cutIdsByLog.getOrDefault(heads.get(index).cutLogId(), PublishedCut.INITIAL.id()));
    }
    return new RestorePlan(true, Map.of(), cutIds);
  }

  /** A cut from before {@code maxTimestamp} may be waiting for tiering. */
  private CompletableFuture<Empty> awaitCut(List<Integer> tableIds, long maxTimestamp) {
    return cuts.awaitCuts(tableIds, maxTimestamp, TieringAwaiter.TIMEOUT.toNanos());
  }

  /** A restore outlasts a short outage of the blob store. */
  private <T> CompletableFuture<T> readUntilAvailable(Callable<T> read) {
    long deadlineNanos = context.getLoop().getNanoTime() + TieringAwaiter.TIMEOUT.toNanos();
    return context.retryInTerm(
        () ->
            context
                .runBlocking(read)
                .exceptionally(
                    failure -> {
                      RpcException exception = RpcException.from(failure);
                      Throwable cause = exception.getCause();
                      throw exception.getError() == RpcError.INTERNAL
                              && cause != null
                              && !DamagedObjects.isDamage(cause)
                              && context.getLoop().getNanoTime() - deadlineNanos < 0
                          ? new RpcException(RpcError.UNAVAILABLE, exception.getMessage())
                          : exception;
                    }));
  }
}
