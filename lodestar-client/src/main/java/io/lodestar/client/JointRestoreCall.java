package io.lodestar.client;

import com.google.common.primitives.Longs;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Restores several tables at one cut. Its state is used on the client's loop. */
final class JointRestoreCall {
  /** Starts the restore of one table. */
  interface Restorer {
    CompletableFuture<TableInfo> restoreTable(
        String table, String source, RestoreCall.SharedCut cut);
  }

  /** Half of what the controller runs at once. */
  private static final int MAX_ACTIVE_COUNT = 32;

  private final ClientContext context;
  private final Map<String, String> sourcesByTable;
  private final RestoreOptions options;
  private final Restorer restorer;
  private final Map<String, RestoreCall.SharedCut> cutsBySource = new HashMap<>();
  private final Map<String, TableInfo> restoredTables = new HashMap<>();
  private @Nullable LodestarException firstFailure;

  JointRestoreCall(
      ClientContext context,
      Map<String, String> sourcesByTable,
      RestoreOptions options,
      Restorer restorer) {
    this.context = context;
    this.sourcesByTable = new LinkedHashMap<>(sourcesByTable);
    this.options = options;
    this.restorer = restorer;
  }

  CompletableFuture<List<TableInfo>> start(CompletableFuture<List<TableInfo>> existingTables) {
    return existingTables
        .thenAccept(this::checkNames)
        .thenComposeAsync(unused -> findCuts(), context.getLoop())
        .thenComposeAsync(unused -> restoreTables(), context.getLoop())
        .exceptionally(
            failure -> {
              throw ClientContext.convertFailure(failure);
            });
  }

  /** Otherwise one bad name would leave the other tables restored. */
  private void checkNames(List<TableInfo> existingTables) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    existingTables.forEach(table -> names.add(table.name()));
    for (String name : sourcesByTable.keySet()) {
      Column.checkName("table", name);
      if (!names.add(name)) {
        throw new LodestarException(
            ErrorCode.ALREADY_EXISTS, "table '" + name + "' already exists");
      }
    }
  }

  private CompletableFuture<Void> findCuts() {
    if (options.ignoresTransactions()) {
      return CompletableFuture.completedFuture(null);
    }
    List<String> sources = sourcesByTable.values().stream().distinct().toList();
    var request =
        new HistoryRpcs.PlanRestores(
            new UUID(
                context.getLoop().getRandom().nextLong(), context.getLoop().getRandom().nextLong()),
            sources,
            options.getMaxTimestampMicros(),
            options.tieredOnly());
    return pollPlan(request)
        .thenCompose(
            plan -> {
              plan.cutIds()
                  .forEach(
                      (source, id) ->
                          cutsBySource.put(source, new RestoreCall.SharedCut(null, null, id)));
              return findLiveCut(plan.liveSources());
            });
  }

  private CompletableFuture<HistoryRpcs.RestorePlan> pollPlan(HistoryRpcs.PlanRestores request) {
    return context
        .call(HistoryRpcs.PLAN_RESTORES, request)
        .thenCompose(
            plan -> {
              if (plan.isReady()) {
                return CompletableFuture.completedFuture(plan);
              }
              var delay = new CompletableFuture<HistoryRpcs.PlanRestores>();
              context
                  .getLoop()
                  .schedule(RestoreCall.POLL_INTERVAL_NANOS, () -> delay.complete(request));
              return delay.thenCompose(this::pollPlan);
            });
  }

  private CompletableFuture<Void> findLiveCut(Map<String, TableInfo> liveSources) {
    List<String> sources = List.copyOf(liveSources.keySet());
    List<CompletableFuture<TableContext>> tables =
        liveSources.values().stream().map(this::openSource).toList();
    return CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused -> CutFinder.findCut(tables.stream().map(CompletableFuture::join).toList()))
        .exceptionally(
            failure -> {
              throw RestoreCall.explainFailure(ClientContext.convertFailure(failure));
            })
        .thenAccept(
            positions -> {
              for (int index = 0; index < sources.size(); index++) {
                TablePosition position = positions.get(index);
                cutsBySource.put(
                    sources.get(index),
                    new RestoreCall.SharedCut(
                        position.getTableUuid(),
                        Longs.toArray(position.getOffsets().values()),
                        null));
              }
            });
  }

  private CompletableFuture<TableContext> openSource(TableInfo source) {
    return context
        .openTable(source.name(), source.uuid())
        .thenApply(
            table -> {
              RestoreCall.checkSource(table, source);
              return table;
            });
  }

  private CompletableFuture<List<TableInfo>> restoreTables() {
    Iterator<Map.Entry<String, String>> remaining = sourcesByTable.entrySet().iterator();
    return CompletableFuture.allOf(
            IntStream.range(0, MAX_ACTIVE_COUNT)
                .mapToObj(unused -> restoreNext(remaining))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> collectResults());
  }

  private CompletableFuture<Void> restoreNext(Iterator<Map.Entry<String, String>> remaining) {
    if (firstFailure != null || !remaining.hasNext()) {
      return CompletableFuture.completedFuture(null);
    }
    Map.Entry<String, String> next = remaining.next();
    RestoreCall.SharedCut cut =
        cutsBySource.getOrDefault(next.getValue(), RestoreCall.SharedCut.NONE);
    return restorer
        .restoreTable(next.getKey(), next.getValue(), cut)
        .handleAsync(
            (table, failure) -> {
              if (failure == null) {
                restoredTables.put(next.getKey(), table);
              } else if (firstFailure == null) {
                firstFailure = ClientContext.convertFailure(failure);
              }
              return remaining;
            },
            context.getLoop())
        .thenCompose(this::restoreNext);
  }

  private List<TableInfo> collectResults() {
    LodestarException failure = firstFailure;
    if (failure == null) {
      return sourcesByTable.keySet().stream().map(restoredTables::get).toList();
    } else if (restoredTables.isEmpty()) {
      throw failure;
    }
    String message =
        failure.getMessage()
            + "; the tables "
            + new TreeSet<>(restoredTables.keySet())
            + " were restored; drop them before repeating the restore, which may choose another cut";
    throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? new OutcomeUnknownException(message, failure)
        : new LodestarException(failure.getCode(), message, failure);
  }
}
