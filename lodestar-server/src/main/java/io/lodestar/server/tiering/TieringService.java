package io.lodestar.server.tiering;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.parquet.ChangeEncoder;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.commit.OverflowExecutor;
import io.lodestar.server.history.commit.TieringRpcs;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.storage.disk.IoClass;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node writes the changes of the buckets that it leads: one round per table, after
 * the tiering interval, once enough bytes for a file have accumulated, or before the buffer
 * overflows. Runs on the control loop.
 */
public final class TieringService {
  /** Keeps a small WAL from filling up between rounds; it also holds the followers' changes. */
  private static final int FILES_PER_WAL = 16;

  private static final int MIN_PAGES_PER_FILE = 16;

  /** A partial page that waits for the next file adds at most this fraction to the lag. */
  private static final int DEFERRALS_PER_INTERVAL = 6;

  private static final int MAX_BUFFERED_FILE_COUNT = 32;

  private static final int HEAP_BYTES_PER_WINDOW_BYTE = 32;
  private static final long MIN_WAL_WINDOW_BYTES = 4 << 20;
  private static final long MAX_WAL_WINDOW_BYTES = 64 << 20;

  /** A table that could start a round early, which would free {@code bufferedBytes}. */
  private record EarlyRound(TableTiering table, List<Backlog> backlogs, long bufferedBytes) {}

  private record DueRound(
      int tableId, TableTiering table, List<Backlog> backlogs, long waitedNanos) {}

  private static final long MAX_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext node;
  private final HistoryService history;
  private final TieringContext context;
  private final TieringDelegator delegator;
  private final UploadRelay relay;
  private final TieredOffsetPoller offsetPoller;
  private final RoundSchedule schedule;

  /** Apart from the context's executor, whose threads wait for uploads. */
  private final Executor encoderExecutor;

  private final TieringEncoderPool encoders;
  private final long tickNanos;
  private final List<ShardTiering> shards = new CopyOnWriteArrayList<>();
  private final SortedMap<Integer, TableTiering> tables = new TreeMap<>();
  private final List<ShardTiering.BacklogReport> reports = new ArrayList<>();
  private int expectedReportCount;
  private boolean closed;

  /** How far the most delayed table is behind, which decides tiering's share of CPU and disk. */
  private volatile double maxBacklog;

  public TieringService(NodeContext node, HistoryService history) {
    this.node = node;
    this.history = history;
    ServerConfig config = node.config();
    int threadCount = config.get(Settings.TIERING_THREADS);
    context =
        new TieringContext(
            node.self().id(),
            node.controlLoop(),
            node.controller(),
            node.diskScheduler()
                .newBackgroundExecutor("tiering", threadCount, IoClass.TIERING, () -> maxBacklog),
            new JobQueue(threadCount),
            new OverflowExecutor(
                node.diskScheduler()
                    .newBackgroundExecutor("tiering-upload", 2, IoClass.TIERING, () -> maxBacklog),
                node.environment(),
                "tiering-overflow"),
            new JobQueue(MAX_BUFFERED_FILE_COUNT),
            config.get(Settings.TIERING_INTERVAL).toNanos(),
            Math.min(
                config.get(Settings.TIERING_SIZE),
                config.get(Settings.WAL_MAX_SIZE) / FILES_PER_WAL),
            Math.clamp(
                config.getMachine().heapBytes() / HEAP_BYTES_PER_WINDOW_BYTE / threadCount,
                MIN_WAL_WINDOW_BYTES,
                MAX_WAL_WINDOW_BYTES));
    encoderExecutor =
        node.environment().newBackgroundExecutor("tiering-encode", threadCount, () -> maxBacklog);
    encoders = new TieringEncoderPool(config.getMachine().heapBytes());
    delegator = new TieringDelegator(node, history.getStoreProbe(), shards);
    relay = new UploadRelay(node, history);
    offsetPoller = new TieredOffsetPoller(context, history, shards);
    tickNanos = Math.min(history.getTickNanos(), MAX_TICK_NANOS);
    schedule = new RoundSchedule(node.controlLoop(), context.intervalNanos(), tickNanos);
    node.rpcServer()
        .registerImmediate(
            TieringRpcs.START_ROUND, (request, _) -> requestRound(request.tableId()));
  }

  /** Returns the listener and the fence for the shard of {@code shardHistory}. Thread-safe. */
  public ShardTiering addShard(ColdHistory shardHistory) {
    var buffer =
        new TieringBuffer(
            shardHistory.loop(),
            encoderExecutor,
            encoders,
            node.memory().openAccount(MemoryPool.TIERING_BUFFER, node.self().shardCount()),
            (int) Math.min(ChangeEncoder.MAX_PAGE_BYTES, context.fileBytes() / MIN_PAGES_PER_FILE));
    var shard =
        new ShardTiering(
            shardHistory,
            node.controller(),
            buffer,
            context.intervalNanos() / DEFERRALS_PER_INTERVAL);
    shards.add(shard);
    return shard;
  }

  public void start() {
    node.controlLoop().schedule(tickNanos, this::collectBacklogs);
  }

  /** Starts no more rounds. A file in progress is left to the collector. */
  public void close() {
    closed = true;
  }

  @CanIgnoreReturnValue
  private Empty requestRound(int tableId) {
    TableTiering table = tables.get(tableId);
    if (table != null) {
      table.requestRound();
    }
    return Empty.INSTANCE;
  }

  /**
   * Returns the relay if the store is unusable, and no follower can tier one of {@code backlogs}.
   */
  private Optional<UploadRelay> findRelay(List<Backlog> backlogs) {
    return delegator.isStoreUnusable()
            && relay.hasOtherNodes()
            && backlogs.stream()
                .map(backlog -> node.metadata().get().findPlacement(backlog.groupId()))
                .anyMatch(placement -> placement != null && placement.getHosts().size() == 1)
        ? Optional.of(relay)
        : Optional.empty();
  }

  private void collectBacklogs() {
    List<ShardTiering> currentShards = List.copyOf(shards);
    expectedReportCount = currentShards.size();
    if (currentShards.isEmpty() && !closed) {
      start();
    }
    for (ShardTiering shard : currentShards) {
      shard.reportBacklogs(report -> node.controlLoop().execute(() -> addReport(report)));
    }
  }

  private void addReport(ShardTiering.BacklogReport report) {
    reports.add(report);
    if (reports.size() < expectedReportCount || closed) {
      return;
    }
    SortedMap<Integer, List<Backlog>> backlogsByTable = new TreeMap<>();
    for (ShardTiering.BacklogReport shardReport : reports) {
      shardReport
          .untieredTableIds()
          .forEach(id -> backlogsByTable.putIfAbsent(id, new ArrayList<>()));
      for (Backlog backlog : shardReport.backlogs()) {
        requireNonNull(backlogsByTable.get(GroupIds.getTableId(backlog.groupId()))).add(backlog);
      }
    }
    ListMultimap<Integer, Integer> bucketsByTable = ArrayListMultimap.create();
    var tieredCounts = new Int2LongOpenHashMap();
    Set<Integer> reopenedTableIds = new TreeSet<>();
    for (ShardTiering.BacklogReport shardReport : reports) {
      reopenedTableIds.addAll(shardReport.reopenedTableIds());
      for (int index = 0; index < shardReport.groupIds().length; index++) {
        long groupId = shardReport.groupIds()[index];
        bucketsByTable.put(GroupIds.getTableId(groupId), GroupIds.getBucket(groupId));
        tieredCounts.addTo(GroupIds.getTableId(groupId), shardReport.tieredOffsets()[index]);
      }
    }
    reports.clear();
    ClusterMetadata metadata = node.metadata().get();
    tables.keySet().retainAll(metadata.tables().keySet());
    tables.forEach(
        (tableId, table) -> {
          if (!backlogsByTable.containsKey(tableId)) {
            table.recordFullyTiered();
          }
        });
    offsetPoller.retainTables(metadata.tables().keySet());
    List<TableInfo> untieredTables = new ArrayList<>();
    List<DueRound> dueRounds = new ArrayList<>();
    List<EarlyRound> earlyRounds = new ArrayList<>();
    List<Backlog> stalledBacklogs = new ArrayList<>();
    List<TableTiering> polledTables = new ArrayList<>();
    backlogsByTable.forEach(
        (tableId, backlogs) -> {
          TableMetadata table = metadata.tables().get(tableId);
          if (table != null) {
            if (table.isDropped()) {
              requestRound(tableId);
            }
            TableTiering tiering =
                tables.computeIfAbsent(
                    tableId,
                    _ -> new TableTiering(context, history, table.info(), this::findRelay));
            if (reopenedTableIds.contains(tableId)) {
              offsetPoller.readHead(table.info(), bucketsByTable.get(tableId));
            }
            untieredTables.add(table.info());
            switch (tiering.poll(backlogs)) {
              case URGENT -> tiering.startRound(backlogs, 0);
              case DUE ->
                  dueRounds.add(
                      new DueRound(tableId, tiering, backlogs, tiering.getWaitedNanos(backlogs)));
              case NOT_DUE -> {}
            }
            if (tiering.canStartLargeRound()) {
              earlyRounds.add(
                  new EarlyRound(
                      tiering,
                      backlogs,
                      backlogs.stream().mapToLong(Backlog::bufferedBytes).sum()));
            }
            polledTables.add(tiering);
            if (tiering.isStalled()) {
              stalledBacklogs.addAll(backlogs);
            }
          }
        });
    offsetPoller.poll(untieredTables, bucketsByTable::get, tieredCounts::get);
    startEarlyRounds(earlyRounds);
    startSmallRounds(dueRounds);
    maxBacklog = polledTables.stream().mapToDouble(TableTiering::getBacklog).max().orElse(0);
    delegator.poll(stalledBacklogs);
    node.controlLoop().schedule(tickNanos, this::collectBacklogs);
  }

  /**
   * Starts the largest of {@code rounds} until the others hold at most half of the buffers. The
   * second half takes the changes that arrive during those rounds.
   */
  private void startEarlyRounds(List<EarlyRound> rounds) {
    long excessBytes =
        rounds.stream().mapToLong(EarlyRound::bufferedBytes).sum()
            - shards.stream().mapToLong(ShardTiering::getBufferLimitBytes).sum() / 2;
    rounds.sort(Comparator.comparingLong(EarlyRound::bufferedBytes).reversed());
    for (EarlyRound round : rounds) {
      if (excessBytes > 0) {
        excessBytes -= round.bufferedBytes();
        round.table().startRound(round.backlogs(), 0);
      }
    }
  }

  /** Starts those of {@code dueRounds} whose phase has come, the longest waiting first. */
  private void startSmallRounds(List<DueRound> dueRounds) {
    schedule.startTick(
        tables.values().stream()
            .filter(table -> table.isActive(RoundSchedule.MAX_PERIOD_NANOS))
            .count());
    dueRounds.removeIf(round -> !schedule.hasPhasePassed(round.tableId(), round.waitedNanos()));
    dueRounds.sort(Comparator.comparingLong(DueRound::waitedNanos).reversed());
    for (DueRound round : dueRounds) {
      if (schedule.mayStartRound()) {
        round.table().startRound(round.backlogs(), schedule.reserveRound());
      }
    }
  }
}
