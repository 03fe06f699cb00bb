package io.lodestar.server.history.maintenance;

import com.google.common.math.LongMath;
import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ErasureRpcs;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.Retention;
import io.lodestar.history.maintenance.ErasurePolicy;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.erasure.ErasureBound;
import io.lodestar.server.erasure.ShardInspector;
import io.lodestar.server.erasure.ShardInspector.InspectionRequest;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Computes one {@link ErasureStatus} on the controller's leader: the least of the bounds of
 * history, of every shard's files, and of the untiered changes.
 */
public final class ErasureReporter {
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_OBSTACLE_COUNT = 20;

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TableInfo table;
  private final List<ErasureBound> bounds = new ArrayList<>();
  private final BitSet ledBuckets = new BitSet();

  private ErasureReporter(LeaderContext context, TablePublisher publisher, TableInfo table) {
    this.context = context;
    this.publisher = publisher;
    this.table = table;
  }

  public static CompletableFuture<ErasureRpcs.StatusResponse> computeStatus(
      LeaderContext context, IntFunction<TablePublisher> publishers, String tableName) {
    return context
        .getController()
        .confirmLeadership()
        .thenCompose(
            _ -> {
              TableInfo table = context.getController().getMetadata().getTable(tableName).info();
              if (!Retention.of(table).isErased()) {
                throw new RpcException(
                    RpcError.FAILED_PRECONDITION,
                    "table '"
                        + tableName
                        + "' is never erased, because its retention or its erasure-time is forever");
              }
              TablePublisher publisher = publishers.apply(table.id());
              return publisher
                  .getMarkedHead(table.uuid())
                  .thenCompose(new ErasureReporter(context, publisher, table)::collectBounds);
            });
  }

  private CompletableFuture<ErasureRpcs.StatusResponse> collectBounds(Head head) {
    // This covers the changes of the head, which the shards omit.
    long earlierHistoryMicros = publisher.getState().getErasure().erasedMicros();
    long startMicros = context.getTimeMicros();
    var request =
        new InspectionRequest(
            table.id(),
            DroppedCellRemover.findDropVersion(table.schema()),
            head.earliestOffsets(),
            IntStream.range(0, table.bucketCount()).map(publisher.getState()::getEpoch).toArray());
    List<CompletableFuture<Empty>> parts = new ArrayList<>(List.of(checkVersioning(head)));
    for (NodeMetadata node : context.getController().getMetadata().getMembers()) {
      for (int shardIndex = 0; shardIndex < node.info().shardCount(); shardIndex++) {
        parts.add(inspectShard(node.info(), shardIndex, request));
      }
    }
    return Futures.collectAll(parts)
        .thenCompose(_ -> context.getController().confirmLeadership())
        .thenApply(
            _ -> {
              // And this covers the changes that were tiered meanwhile.
              long historyMicros =
                  Math.min(earlierHistoryMicros, publisher.getState().getErasure().erasedMicros());
              bounds.add(new ErasureBound(historyMicros, describeHistory(head)));
              replaceUnknownTimes(startMicros);
              addLeaderlessBuckets(head);
              return createResponse();
            });
  }

  private CompletableFuture<Empty> inspectShard(
      NodeInfo node, int shardIndex, InspectionRequest request) {
    String holder = "node " + node.id() + " ";
    return context
        .getService()
        .getNode()
        .rpcClient()
        .call(
            node.address(), shardIndex, ShardInspector.INSPECT_SHARD, request, SHARD_TIMEOUT_NANOS)
        .handle(
            (report, failure) -> {
              if (failure == null) {
                report
                    .bounds()
                    .forEach(
                        bound ->
                            bounds.add(
                                new ErasureBound(
                                    bound.timestampMicros(), holder + bound.reason())));
                report.ledBuckets().forEach(ledBuckets::set);
              } else if (request.hasExpiredChanges()) {
                bounds.add(new ErasureBound(0, holder + "does not answer"));
              }
              return Empty.INSTANCE;
            });
  }

  private CompletableFuture<Empty> checkVersioning(Head head) {
    TableStore store = publisher.getStore();
    String markerName = store.getBlobName(ObjectNames.getMarkerName(head.sequence()));
    CompletableFuture<Boolean> isVersioned =
        context.runSmallTask(
            () -> head.sequence() > 0 && store.getBlobStore().isVersioned(markerName));
    return Futures.withTimeout(context.getLoop(), SHARD_TIMEOUT_NANOS, isVersioned)
        .handle(
            (result, failure) -> {
              if (failure != null) {
                bounds.add(
                    new ErasureBound(
                        0,
                        "the blob store does not answer: "
                            + RpcException.from(failure).getMessage()));
              } else if (result) {
                bounds.add(
                    new ErasureBound(
                        0,
                        "the S3 bucket is versioned, so deleted files stay until its lifecycle rule expires them"));
              }
              return Empty.INSTANCE;
            });
  }

  /** No value was replaced before the first change. A restored table has earlier ones. */
  private void replaceUnknownTimes(long startMicros) {
    if (!table.options().containsKey(TableInfo.RESTORED_OPTION)) {
      long firstMicros = Math.min(startMicros, publisher.getState().getErasure().firstMicros());
      bounds.replaceAll(
          bound ->
              bound.timestampMicros() == 0 ? new ErasureBound(firstMicros, bound.reason()) : bound);
    }
  }

  private void addLeaderlessBuckets(Head head) {
    IntStream.range(0, table.bucketCount())
        .filter(bucket -> !ledBuckets.get(bucket))
        .forEach(
            bucket ->
                bounds.add(
                    new ErasureBound(
                        head.tiered().timestamps()[bucket],
                        "bucket " + bucket + " has no leader that answers")));
  }

  private String describeHistory(Head head) {
    if (!context.getState().getRestores().listPinnedHeads(table.uuid()).isEmpty()) {
      return "history keeps older files for a restore; see 'lodestar table list-restores'";
    } else if (publisher.hasLostObjects()) {
      return "history has a damaged file; see 'lodestar audit'";
    } else if (ErasurePolicy.hasDroppedColumn(head)) {
      return "history has yet to rewrite bases without a dropped column";
    }
    long erasedMicros = publisher.getState().getErasure().erasedMicros();
    return head.segments().stream().anyMatch(segment -> segment.minTimestamp() <= erasedMicros)
        ? "history has later changes, which have not expired"
        : "history has yet to finish its next collection of files";
  }

  private ErasureRpcs.StatusResponse createResponse() {
    long nowMicros =
        context
            .findVerifiedTimeMicros()
            .orElseThrow(
                () ->
                    new RpcException(
                        RpcError.UNAVAILABLE, "no majority of clocks confirms the cluster time"));
    Retention retention = Retention.of(table);
    long deadlineMicros =
        Math.max(
            0, nowMicros - LongMath.saturatedAdd(retention.micros(), retention.erasureMicros()));
    bounds.sort(
        Comparator.comparingLong(ErasureBound::timestampMicros)
            .thenComparing(ErasureBound::reason));
    long erasedMicros = bounds.getFirst().timestampMicros();
    if (erasedMicros > nowMicros + ClockRpcs.MAX_SKEW_MICROS) {
      return new ErasureRpcs.StatusResponse(
          0,
          deadlineMicros,
          List.of("the last collection of history is from a clock that was ahead"),
          listExclusions());
    }
    List<String> obstacles =
        bounds.stream()
            .takeWhile(
                bound ->
                    bound.timestampMicros() == erasedMicros
                        || bound.timestampMicros() < deadlineMicros)
            .map(ErasureBound::reason)
            .distinct()
            .limit(MAX_OBSTACLE_COUNT)
            .toList();
    return new ErasureRpcs.StatusResponse(
        erasedMicros, deadlineMicros, obstacles, listExclusions());
  }

  private List<String> listExclusions() {
    ClusterMetadata metadata = context.getController().getMetadata();
    List<String> exclusions = new ArrayList<>();
    String source = table.options().get(TableInfo.RESTORED_OPTION);
    if (source != null) {
      exclusions.add("table " + source + ", from which this one was restored");
    }
    for (TableMetadata other : metadata.tables().values()) {
      if (table.uuid().toString().equals(other.info().options().get(TableInfo.RESTORED_OPTION))) {
        exclusions.add("table '" + other.info().name() + "', which was restored from this one");
      }
    }
    metadata.nodes().keySet().stream()
        .filter(metadata::hasNodeLeft)
        .forEach(
            nodeId ->
                exclusions.add("the disk of node " + nodeId + ", which has left the cluster"));
    return exclusions;
  }
}
