package io.lodestar.server.history;

import com.google.common.collect.Lists;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ErasureRpcs;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.history.commit.ControllerHandover;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.commit.TaskWorker;
import io.lodestar.server.history.commit.TieringRpcs;
import io.lodestar.server.history.cut.CutPublisher;
import io.lodestar.server.history.maintenance.CollectionCycle;
import io.lodestar.server.history.maintenance.ErasureReporter;
import io.lodestar.server.history.maintenance.TableMaintenance;
import io.lodestar.server.history.restore.DropRetention;
import io.lodestar.server.history.restore.RestorableTables;
import io.lodestar.server.history.restore.RestorePins;
import io.lodestar.server.history.restore.TablePurger;
import io.lodestar.server.history.restore.TableRestorer;
import io.lodestar.server.history.restore.TieringAwaiter;
import io.lodestar.server.history.state.HistoryState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The history work of the controller's leader. None of its state is replicated: a successor
 * continues from the published heads, and the collector removes the files of abandoned work.
 */
final class HistoryLeader {
  private record TableWork(
      TablePublisher publisher, TableMaintenance maintenance, CollectionCycle collection) {}

  /** Polling more tables at once would hold up the control loop, and with it the heartbeats. */
  private static final int TABLES_PER_SLICE = 100;

  /** With more tables, one without a new commit has its maintenance polled only in some ticks. */
  private static final int MAINTAINED_TABLES_PER_TICK = 1000;

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final ControllerHandover handover;
  private final TablePurger purger;
  private final DropRetention dropRetention;
  private final TableRestorer restorer;
  private final RestorePins pins;
  private final CutPublisher cuts;
  private final SortedMap<Integer, TableWork> tables = new TreeMap<>();
  private EventLoop.Timer timer;
  private long tickCount;

  HistoryLeader(HistoryService service, ControllerContext controller, HistoryState state) {
    context = new LeaderContext(service, controller, state);
    dispatcher = new TaskDispatcher(context);
    handover = new ControllerHandover(context);
    purger = new TablePurger(context, dispatcher, uuid -> getPins().isPinned(uuid));
    dropRetention = new DropRetention(context, purger);
    cuts = new CutPublisher(context, this::getPublisher);
    restorer =
        new TableRestorer(
            context,
            dispatcher,
            new TieringAwaiter(context, this::getPublisher),
            dropRetention,
            cuts,
            this::getPublisher);
    pins = new RestorePins(context, purger, restorer, this::getStatus);
    timer = context.getLoop().schedule(0, this::tick);
  }

  TablePublisher getPublisher(int tableId) {
    TableMetadata table = context.getController().getMetadata().tables().get(tableId);
    if (table == null) {
      throw new RpcException(RpcError.NOT_FOUND, "no table has id " + tableId);
    }
    return getWork(table.info()).publisher();
  }

  TieringRpcs.PolledOffsets pollTieredOffsets(TieringRpcs.PollTieredOffsets request) {
    Map<Integer, TieringRpcs.TieredOffsets> offsetsByTable = new TreeMap<>();
    for (TieringRpcs.OffsetQuery query : request.tables()) {
      TableMetadata table = context.getController().getMetadata().tables().get(query.tableId());
      if (table != null && table.info().uuid().equals(query.tableUuid())) {
        getWork(table.info())
            .publisher()
            .findTieredOffsets(query)
            .ifPresent(offsets -> offsetsByTable.put(query.tableId(), offsets));
      }
    }
    return new TieringRpcs.PolledOffsets(offsetsByTable);
  }

  /** Purges a dropped table, or cancels a restore whose table does not exist yet. */
  CompletableFuture<Empty> purgeTable(AdminRpcs.PurgeTable request) {
    return dropRetention.purgeTable(request).thenCompose(_ -> restorer.cancelRestore(request));
  }

  CompletableFuture<Empty> advanceGeneration() {
    return context.getGenerations().advanceGeneration();
  }

  DropRetention getDropRetention() {
    return dropRetention;
  }

  /** Ignores a report about another cluster's table, which a restore can read. */
  CompletableFuture<Empty> addDamageReport(UUID tableUuid, Consumer<TableMaintenance> reporter) {
    tables.values().stream()
        .filter(work -> work.publisher().getTable().uuid().equals(tableUuid))
        .map(TableWork::maintenance)
        .forEach(reporter);
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  CompletableFuture<Empty> offerBases(TaskWorker.OfferBases offer) {
    TableMetadata table = context.findTable(offer.tableUuid());
    return table == null
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : getWork(table.info()).maintenance().commitBases(offer.stamp(), offer.bases());
  }

  List<HealthProblem> listProblems() {
    List<HealthProblem> problems = new ArrayList<>(pins.listProblems());
    problems.addAll(cuts.listProblems());
    List<String> damagedTables =
        context.getController().getMetadata().listLiveTables().stream()
            .filter(table -> getWork(table).publisher().hasLostObjects())
            .map(TableInfo::name)
            .toList();
    if (!damagedTables.isEmpty()) {
      problems.add(
          new HealthProblem(
              HealthProblem.Kind.HISTORY_DAMAGED,
              "A file of history is missing or damaged, and its repair has failed. Reads that need it fail; 'lodestar audit' names it.",
              damagedTables));
    }
    return problems;
  }

  CompletableFuture<ErasureRpcs.StatusResponse> computeErasureStatus(String tableName) {
    return ErasureReporter.computeStatus(context, this::getPublisher, tableName);
  }

  CutPublisher getCuts() {
    return cuts;
  }

  RestorePins getPins() {
    return pins;
  }

  CompletableFuture<HistoryRpcs.RestorablePage> listRestorable(HistoryRpcs.ListRestorable request) {
    return new RestorableTables(context, this::getPublisher).listTables(request);
  }

  TableRestorer getRestorer() {
    return restorer;
  }

  /** Lets nodes read the empty history of the cluster's first table before the next tick. */
  void scheduleStoreClaim() {
    context.getLoop().execute(context::claimStore);
  }

  void close() {
    context.close();
    cuts.close();
    timer.cancel();
  }

  private void tick() {
    timer = context.getLoop().schedule(context.getService().getTickNanos(), this::tick);
    ClusterMetadata metadata = context.getController().getMetadata();
    tickCount++;
    tables.keySet().retainAll(metadata.tables().keySet());
    List<List<Integer>> slices =
        Lists.partition(List.copyOf(metadata.tables().keySet()), TABLES_PER_SLICE);
    for (int index = 0; index < slices.size(); index++) {
      List<Integer> slice = slices.get(index);
      if (index == 0) {
        pollTables(slice);
      } else {
        long delayNanos = context.getService().getTickNanos() * index / slices.size();
        context.getLoop().schedule(delayNanos, () -> pollTables(slice));
      }
    }
    dropRetention.poll(restorer::mayReadTable);
    cuts.poll();
    pins.poll();
    purger.poll();
    dispatcher.poll();
    if (!metadata.tables().isEmpty() || restorer.isRestoring()) {
      handover.poll();
    }
  }

  private void pollTables(List<Integer> tableIds) {
    int stride = Math.max(1, Math.ceilDiv(tables.size(), MAINTAINED_TABLES_PER_TICK));
    for (int tableId : tableIds) {
      TableMetadata table =
          context.isClosed() ? null : context.getController().getMetadata().tables().get(tableId);
      if (table != null) {
        TableWork work = getWork(table.info());
        work.publisher().setTable(table.info());
        // Maintenance comes first, so that the publisher commits its updates in the same tick.
        if ((tableId + tickCount) % stride == 0 || work.maintenance().hasNewCommit()) {
          work.collection().poll();
          work.maintenance().poll();
        }
        work.publisher().poll();
        cuts.observeHead(work.publisher().findLastMarkedHead());
      }
    }
  }

  private RestorePins.TableStatus getStatus(TableInfo table) {
    TableWork work = getWork(table);
    return new RestorePins.TableStatus(
        work.publisher().findLastMarkedHead(), work.maintenance().findCopyError());
  }

  private TableWork getWork(TableInfo table) {
    return tables.computeIfAbsent(
        table.id(),
        _ -> {
          var publisher = new TablePublisher(context, table);
          var maintenance = new TableMaintenance(context, publisher, dispatcher, cuts);
          return new TableWork(
              publisher,
              maintenance,
              new CollectionCycle(context, publisher, maintenance, dispatcher));
        });
  }
}
