package io.lodestar.server.tiering;

import com.google.common.primitives.Ints;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.TokenBucket;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.commit.TieringRpcs;
import io.lodestar.server.history.commit.TieringRpcs.TieredOffsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node's replicas how far they are tiered. Runs on the control loop.
 *
 * <p>The offsets always come from a commit marker that has been written. The controller's leader
 * quotes those of this node's buckets, for many tables in one call, so the cost is independent of
 * the cluster's size. Only if it cannot, and after a restart, does the node read a marker and its
 * head, which has every bucket.
 */
final class TieredOffsetPoller {
  private static final long MAX_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Large tables are polled less often, which limits the controller's load from all nodes. */
  private static final int MAX_BUCKETS_PER_SECOND = 2000;

  /** Limits that load from one node with many tables. */
  private static final int MAX_TABLES_PER_SECOND = 1000;

  /** Leaves the blob store's readers to clients, however many tables the controller leaves open. */
  private static final int MAX_READ_COUNT = 16;

  /** While the controller answers, it reads each table once, and all nodes would do so again. */
  private static final int READS_PER_SECOND_BESIDE_CONTROLLER = 2;

  private static final int MAX_READ_BURST_COUNT = 64;

  /**
   * Of one table, by all nodes together. A read requests the name of the next marker, and a
   * distributed MinIO starves its upload while such requests overlap. See
   * journal/large-clusters.md.
   */
  private static final int MAX_CLUSTER_READS_PER_TICK = 10;

  private final class PolledTable {
    final TableInfo info;
    final long intervalNanos;
    final Backoff readBackoff;
    long requestedAtNanos;
    long readAtNanos;
    long nextReadNanos;
    @Nullable Long unansweredSinceNanos;
    boolean isReading;

    PolledTable(TableInfo info) {
      this.info = info;
      long tickNanos = history.getTickNanos();
      intervalNanos =
          Math.clamp(
              TimeUnit.SECONDS.toNanos(info.bucketCount()) / MAX_BUCKETS_PER_SECOND,
              tickNanos / 2,
              Math.max(tickNanos, context.intervalNanos()));
      readBackoff =
          new Backoff(
              context.loop(),
              "Reading the commit marker of table '" + info.name() + "'",
              tickNanos);
      requestedAtNanos = context.loop().getNanoTime() - intervalNanos;
      readAtNanos = requestedAtNanos;
      nextReadNanos = requestedAtNanos;
    }
  }

  /** {@code tieredCount} is the sum of the tiered offsets that the node knows. */
  private record Query(PolledTable table, int[] buckets, long tieredCount) {}

  private final TieringContext context;
  private final HistoryService history;
  private final List<ShardTiering> shards;
  private final long callTimeoutNanos;
  private final TokenBucket queryBudget;
  private final Map<Integer, PolledTable> tables = new HashMap<>();
  private final TokenBucket readBudget;
  private boolean isControllerAnswering;
  private boolean isRequesting;
  private int readCount;

  TieredOffsetPoller(TieringContext context, HistoryService history, List<ShardTiering> shards) {
    this.context = context;
    this.history = history;
    this.shards = shards;
    callTimeoutNanos =
        Math.clamp(context.intervalNanos(), TimeUnit.SECONDS.toNanos(1), MAX_CALL_TIMEOUT_NANOS);
    readBudget = new TokenBucket(context.loop());
    queryBudget = new TokenBucket(context.loop());
  }

  void retainTables(Set<Integer> tableIds) {
    tables.keySet().retainAll(tableIds);
  }

  /** Requests the offsets of those {@code untieredTables} that are due, longest waiting first. */
  void poll(
      List<TableInfo> untieredTables,
      IntFunction<List<Integer>> localBuckets,
      IntToLongFunction tieredCounts) {
    if (isRequesting) {
      return;
    }
    long nowNanos = context.loop().getNanoTime();
    queryBudget.refill(MAX_TABLES_PER_SECOND, MAX_TABLES_PER_SECOND);
    List<PolledTable> dueTables =
        untieredTables.stream()
            .map(this::getTable)
            .filter(table -> nowNanos - table.requestedAtNanos >= table.intervalNanos)
            .sorted(Comparator.comparingLong(table -> table.requestedAtNanos - nowNanos))
            .toList();
    List<Query> queries = new ArrayList<>();
    for (PolledTable table : dueTables) {
      if (!queryBudget.hasTokens()) {
        break;
      }
      table.requestedAtNanos = nowNanos;
      int tableId = table.info.id();
      queries.add(
          new Query(
              table, Ints.toArray(localBuckets.apply(tableId)), tieredCounts.applyAsLong(tableId)));
      queryBudget.takeTokens(1);
    }
    if (!queries.isEmpty()) {
      requestOffsets(queries);
    }
  }

  /** Reads the blob store at once, since writes wait and the controller may not be up yet. */
  void readHead(TableInfo table, List<Integer> localBuckets) {
    var query = new Query(getTable(table), Ints.toArray(localBuckets), 0);
    tryReadMarker(
        query, () -> shards.forEach(shard -> shard.reportReadFailure(table, query.buckets())));
  }

  private PolledTable getTable(TableInfo info) {
    return tables.computeIfAbsent(info.id(), _ -> new PolledTable(info));
  }

  private void requestOffsets(List<Query> queries) {
    isRequesting = true;
    var request =
        new TieringRpcs.PollTieredOffsets(
            queries.stream()
                .map(
                    query ->
                        new TieringRpcs.OffsetQuery(
                            query.table().info.id(),
                            query.table().info.uuid(),
                            query.buckets(),
                            query.tieredCount()))
                .toList());
    context
        .controller()
        .callLeader(TieringRpcs.POLL_TIERED_OFFSETS, request, callTimeoutNanos)
        .thenApply(response -> acceptOffsets(queries, response))
        .whenComplete(
            (overdueQueries, failure) -> {
              isRequesting = false;
              isControllerAnswering = failure == null;
              long nowNanos = context.loop().getNanoTime();
              (failure == null ? overdueQueries : queries)
                  .stream()
                      .filter(query -> !query.table().readBackoff.isWaiting())
                      .filter(query -> nowNanos - query.table().nextReadNanos >= 0)
                      .sorted(
                          Comparator.comparingLong(query -> query.table().readAtNanos - nowNanos))
                      .forEach(query -> tryReadMarker(query, () -> {}));
            });
  }

  /** Returns the queries of the tables that have had no answer for the time of a call. */
  private List<Query> acceptOffsets(List<Query> queries, TieringRpcs.PolledOffsets response) {
    long nowNanos = context.loop().getNanoTime();
    List<ShardTiering.TableOffsets> answers = new ArrayList<>();
    List<Query> overdueQueries = new ArrayList<>();
    for (Query query : queries) {
      PolledTable table = query.table();
      TieredOffsets offsets = response.offsetsByTable().get(table.info.id());
      if (offsets != null) {
        checkOffsetCount(offsets, query.buckets().length);
        table.unansweredSinceNanos = null;
        answers.add(new ShardTiering.TableOffsets(table.info, query.buckets(), offsets));
      } else if (table.unansweredSinceNanos == null) {
        table.unansweredSinceNanos = nowNanos;
      } else if (nowNanos - table.unansweredSinceNanos >= callTimeoutNanos) {
        overdueQueries.add(query);
      }
    }
    shards.forEach(shard -> shard.advanceTieredOffsets(answers));
    return overdueQueries;
  }

  private void tryReadMarker(Query query, Runnable onFailure) {
    PolledTable table = query.table();
    if (table.isReading || readCount == MAX_READ_COUNT) {
      return;
    }
    if (isControllerAnswering) {
      readBudget.refill(READS_PER_SECOND_BESIDE_CONTROLLER, MAX_READ_BURST_COUNT);
      if (!readBudget.hasTokens()) {
        return;
      }
      readBudget.takeTokens(1);
    }
    readCount++;
    table.isReading = true;
    table.readAtNanos = context.loop().getNanoTime();
    int nodeCount = history.getNode().metadata().get().nodes().size();
    table.nextReadNanos =
        table.readAtNanos + history.getTickNanos() * nodeCount / MAX_CLUSTER_READS_PER_TICK;
    history
        .readBlobStore(
            () ->
                TieredOffsets.of(
                    history.getReader().openIndex(table.info).getHead(), query.buckets()))
        .whenComplete(
            (offsets, failure) -> {
              readCount--;
              table.isReading = false;
              table.readBackoff.recordOutcome(failure);
              if (failure == null) {
                var answer = new ShardTiering.TableOffsets(table.info, query.buckets(), offsets);
                shards.forEach(shard -> shard.advanceTieredOffsets(List.of(answer)));
              } else {
                onFailure.run();
              }
            });
  }

  private static void checkOffsetCount(TieredOffsets response, int bucketCount) {
    if (response.offsets() == null
        || response.timestamps() == null
        || response.offsets().length != bucketCount) {
      throw new MalformedDataException(
          "the response lacks an offset and a timestamp for each of " + bucketCount + " buckets");
    }
  }
}
