package io.lodestar.server.node;

import io.lodestar.server.audit.AuditService;
import io.lodestar.server.audit.ContinuousAuditor;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.erasure.ShardEraser;
import io.lodestar.server.erasure.ShardInspector;
import io.lodestar.server.expiry.ExpiryService;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.commit.RangeRewriter;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.rebuild.RebuildService;
import io.lodestar.server.rebuild.TransferService;
import io.lodestar.server.shard.Shard;
import io.lodestar.server.stream.DroppedNames;
import io.lodestar.server.stream.ReaderRegistry;
import io.lodestar.server.stream.StreamService;
import io.lodestar.server.tiering.ShardTiering;
import io.lodestar.server.tiering.TieringService;
import io.lodestar.server.transaction.TransactionAdminService;
import io.lodestar.server.transaction.TransactionExchange;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.IoClass;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/** Connects the services that are built on buckets: streams, tiering, history and rebuilds. */
final class Services {
  private final NodeContext node;
  private final StreamService streams;
  private final HistoryService history;
  private final TieringService tiering;
  private final TransferService transfers;
  private final Executor rebuildExecutor;
  private final Executor auditExecutor;
  private final Executor expiryExecutor;
  private final Disk disk;
  private final CompleteNodeClient completeNodes;

  /** Each shard's loop adds its own. */
  private final List<ContinuousAuditor> auditors = new CopyOnWriteArrayList<>();

  /** Runs on the control loop, before the controller's replica opens. */
  Services(
      NodeContext node, NodeResources resources, Controller controller, SendWindows sendWindows) {
    this.node = node;
    completeNodes = new CompleteNodeClient(node);
    disk = resources.diskScheduler().getDisk();
    streams =
        new StreamService(
            node.environment(),
            node.self(),
            () -> node.metadata().get().getMembers().size(),
            sendWindows,
            node.memory(),
            node.config().get(Settings.STREAM_COMPRESSION));
    history = new HistoryService(node, resources.blobs());
    controller.addModule(history.getControllerModule());
    controller.addModule(new ReaderRegistry());
    controller.addModule(new DroppedNames());
    tiering = new TieringService(node, history);
    tiering.start();
    transfers =
        new TransferService(
            node.diskScheduler(), sendWindows, node.config().get(Settings.REBUILD_RATE));
    rebuildExecutor =
        node.diskScheduler()
            .newBackgroundExecutor(
                "rebuild",
                2 * node.self().shardCount(),
                IoClass.TRANSFER,
                () -> IoClass.TRANSFER_BACKLOG);
    auditExecutor =
        node.diskScheduler()
            .newBackgroundExecutor("audit", node.self().shardCount(), IoClass.HISTORY, () -> 0);
    expiryExecutor =
        node.diskScheduler()
            .newBackgroundExecutor(
                "expiry",
                ExpiryService.STEP_COUNT * node.self().shardCount(),
                IoClass.TRANSFER,
                () -> IoClass.TRANSFER_BACKLOG);
  }

  HistoryService getHistory() {
    return history;
  }

  List<ContinuousAuditor> getAuditors() {
    return List.copyOf(auditors);
  }

  /** Runs on the shard's loop, before any bucket opens. */
  Shard createShard(StorageOpener.ShardStorage storage) {
    ShardTiering shardTiering =
        tiering.addShard(new ColdHistory(history.getReader(), rebuildExecutor, storage.loop()));
    var rebuilds =
        new RebuildService(
            node,
            storage.index(),
            new ColdHistory(history.getReader(), rebuildExecutor, storage.loop()),
            transfers);
    var eraser = new ShardEraser(node, storage.log().wal());
    var shard =
        new Shard(
            storage.loop(),
            node.clock(),
            node.self(),
            storage.shardIndex(),
            storage.log().wal(),
            storage.index(),
            storage.log().host(),
            eraser.wrapRecovery(rebuilds),
            shardTiering,
            storage.options());
    shard.addChangelogListener(shardTiering);
    eraser.attachShard(shard);
    new ColumnRestorer(node, shard).scheduleCheck();
    new ClockChecker(shard, new ColdHistory(history.getReader(), auditExecutor, storage.loop()))
        .scheduleCheck();
    TransactionExchange.attachShard(node, shard, completeNodes::fetchPlacement);
    TransactionAdminService.attachShard(shard);
    streams.attachShard(shard);
    rebuilds.attachShard(shard);
    RangeRewriter.attachShard(
        shard, new ColdHistory(history.getReader(), rebuildExecutor, storage.loop()));
    var auditHistory = new ColdHistory(history.getReader(), auditExecutor, storage.loop());
    AuditService.attachShard(node, shard, auditHistory);
    ShardInspector.attachShard(node, shard, eraser, auditExecutor);
    var auditor = new ContinuousAuditor(node, shard, auditHistory, disk);
    auditor.registerRpcs();
    auditor.start();
    auditors.add(auditor);
    var expiry =
        new ExpiryService(
            shard, new ColdHistory(history.getReader(), expiryExecutor, storage.loop()));
    expiry.schedulePoll();
    return shard;
  }

  /** Runs on the control loop, after the node has handed over leadership. */
  void close() {
    tiering.close();
    history.close();
  }

  /** May be called on any thread. */
  StreamService getStreams() {
    return streams;
  }
}
