package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import io.lodestar.core.admin.LossPlan.UncertainChange;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Values;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Permission;
import io.lodestar.raft.RaftLogSummary;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.transaction.AttemptId;
import io.lodestar.server.bucket.transaction.TransactionTable;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.shard.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** Serves the calls with which a declaration of lost nodes inspects and resets local replicas. */
final class ReplicaInspector {
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_KEY_TEXT_LENGTH = 256;

  record Groups(Set<Long> groupIds) {}

  record ReplicaLog(long groupId, RaftLogSummary summary) {}

  record NodeLogs(long startId, List<ReplicaLog> logs) {}

  record Transactions(List<String> ids) {}

  /** What a replica that has prepared a transaction knows of its transactions. */
  record TransactionLog(long groupId, long firstPrepareOffset, List<Integer> linkedTableIds) {}

  record TransactionLogs(List<TransactionLog> logs) {}

  record ReadTails(Set<Long> groupIds, int maxChangeCount) {}

  /** The changes of a log from {@code committedEndOffset} on, of which the first are listed. */
  record LogTail(
      long groupId, long committedEndOffset, long endOffset, List<UncertainChange> changes) {}

  record LogTails(List<LogTail> tails) {}

  /** The start id and the placements' versions keep a delayed call from replacing a later log. */
  record StartLogs(long startId, Map<Long, Long> placementVersions) {}

  static final RpcMethod<Groups, NodeLogs> SUMMARIZE_LOGS =
      RpcMethod.of("node.summarizeLogs", Groups.class, NodeLogs.class, Permission.NODE);

  static final RpcMethod<ReadTails, LogTails> READ_TAILS =
      RpcMethod.of("node.readLogTails", ReadTails.class, LogTails.class, Permission.NODE);

  /** Gives the unfinished transactions of any local bucket that involve one of the groups. */
  static final RpcMethod<Groups, Transactions> LIST_TRANSACTIONS =
      RpcMethod.of("node.listTransactions", Groups.class, Transactions.class, Permission.NODE);

  static final RpcMethod<Empty, TransactionLogs> LIST_TRANSACTION_LOGS =
      RpcMethod.of("node.listTransactionLogs", Empty.class, TransactionLogs.class, Permission.NODE);

  static final RpcMethod<StartLogs, Empty> START_LOGS =
      RpcMethod.of("node.startLogs", StartLogs.class, Empty.class, Permission.NODE);

  private final NodeContext node;
  private final long startId;
  private final List<Shard> shards;

  ReplicaInspector(NodeContext node, long startId, List<Shard> shards) {
    this.node = node;
    this.startId = startId;
    this.shards = shards;
  }

  void registerRpcs() {
    node.rpcServer().register(SUMMARIZE_LOGS, (request, _) -> summarizeLogs(request.groupIds()));
    node.rpcServer()
        .register(
            READ_TAILS,
            (request, _) ->
                mapBuckets(
                        request.groupIds()::contains,
                        bucket -> readTail(bucket, request.maxChangeCount()))
                    .thenApply(LogTails::new));
    node.rpcServer()
        .register(
            LIST_TRANSACTIONS,
            (request, _) ->
                mapBuckets(
                        _ -> true,
                        bucket -> completedFuture(listTransactions(bucket, request.groupIds())))
                    .thenApply(
                        ids -> new Transactions(ids.stream().flatMap(List::stream).toList())));
    node.rpcServer()
        .register(
            LIST_TRANSACTION_LOGS,
            (_, _) ->
                mapBuckets(_ -> true, bucket -> completedFuture(findTransactionLog(bucket)))
                    .thenApply(
                        logs ->
                            new TransactionLogs(logs.stream().flatMap(Optional::stream).toList())));
    node.rpcServer().register(START_LOGS, (request, _) -> startLogs(request));
  }

  private CompletableFuture<NodeLogs> summarizeLogs(Set<Long> groupIds) {
    return mapBuckets(
            groupIds::contains,
            bucket ->
                completedFuture(
                    new ReplicaLog(bucket.getGroupId(), bucket.getReplica().summarizeLog())))
        .thenApply(logs -> new NodeLogs(startId, logs));
  }

  /** Runs on the bucket's loop. It omits those that only unapplied entries have. */
  private static List<String> listTransactions(Bucket bucket, Set<Long> groupIds) {
    return bucket
        .getTransactionTable()
        .listAttempts(groupIds, groupIds.contains(bucket.getGroupId()))
        .stream()
        .map(AttemptId::toString)
        .toList();
  }

  private static Optional<TransactionLog> findTransactionLog(Bucket bucket) {
    TransactionTable table = bucket.getTransactionTable();
    return table.hasEverPrepared()
        ? Optional.of(
            new TransactionLog(
                bucket.getGroupId(),
                table.getFirstPrepareOffset(),
                List.copyOf(table.getLinkedTableIds())))
        : Optional.empty();
  }

  private CompletableFuture<Empty> startLogs(StartLogs request) {
    if (request.startId() != startId) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "node " + node.self().id() + " has restarted during the reset");
    }
    Map<Long, Long> versions = request.placementVersions();
    return mapBuckets(
            versions::containsKey,
            bucket -> {
              bucket
                  .getReplica()
                  .startNewLog(Objects.requireNonNull(versions.get(bucket.getGroupId())));
              return completedFuture(Empty.INSTANCE);
            })
        .thenApply(_ -> Empty.INSTANCE);
  }

  /** Runs {@code function} for each selected, open bucket on its shard's loop. */
  private <T> CompletableFuture<List<T>> mapBuckets(
      LongPredicate isSelected, Function<Bucket, CompletableFuture<T>> function) {
    return Futures.collectAll(
            shards.stream()
                .map(
                    shard ->
                        completedFuture(shard)
                            .thenComposeAsync(
                                _ ->
                                    Futures.collectAll(
                                        shard.getBuckets().stream()
                                            .filter(bucket -> isSelected.test(bucket.getGroupId()))
                                            .map(function)
                                            .toList()),
                                shard.getLoop()))
                .toList())
        .thenApplyAsync(lists -> lists.stream().flatMap(List::stream).toList(), node.controlLoop());
  }

  private static CompletableFuture<LogTail> readTail(Bucket bucket, int maxChangeCount) {
    var reader = new TailReader(bucket, maxChangeCount);
    reader.readFrom(bucket.getReplica().getAppliedIndex() + 1);
    return reader.result;
  }

  /** Reads the unapplied entries of one replica, on its shard's loop. */
  private static final class TailReader {
    final CompletableFuture<LogTail> result = new CompletableFuture<>();
    private final Bucket bucket;
    private final int maxChangeCount;
    private final long commitIndex;
    private final List<UncertainChange> changes = new ArrayList<>();
    private long committedEndOffset;
    private long endOffset;

    TailReader(Bucket bucket, int maxChangeCount) {
      this.bucket = bucket;
      this.maxChangeCount = maxChangeCount;
      commitIndex = bucket.getReplica().getCommitIndex();
      committedEndOffset = bucket.getEndOffset();
      endOffset = committedEndOffset;
    }

    void readFrom(long index) {
      Replica replica = bucket.getReplica();
      if (index > replica.getLastIndex()) {
        result.complete(new LogTail(bucket.getGroupId(), committedEndOffset, endOffset, changes));
        return;
      }
      replica.readEntries(
          index,
          replica.getLastIndex(),
          MAX_READ_BYTES,
          batch -> {
            if (batch == null) {
              result.completeExceptionally(
                  new RpcException(RpcError.UNAVAILABLE, "the log of " + bucket + " has changed"));
            } else {
              batch.commands().forEach(this::addEntry);
              readFrom(batch.nextIndex());
            }
          });
    }

    private void addEntry(Replica.Command command) {
      ChangeBatch batch = Entries.getChanges(bucket.getBucket(), command.payload());
      endOffset = batch.getEndOffset();
      if (command.index() <= commitIndex) {
        committedEndOffset = endOffset;
        return;
      }
      ChangeReader reader = new ChangeReader().wrap(batch);
      while (changes.size() < maxChangeCount && reader.next()) {
        changes.add(
            new UncertainChange(
                reader.getOffset(),
                reader.getType().name().toLowerCase(Locale.ROOT),
                formatKey(reader)));
      }
    }

    private Map<String, String> formatKey(ChangeReader change) {
      Schema schema = bucket.getTable().schema();
      var row = new RowReader(schema);
      row.wrapKey(change.getArray(), change.getKeyOffset(), change.getKeyLength());
      Map<String, String> key = new LinkedHashMap<>();
      for (String column : schema.getPrimaryKey()) {
        Object value = Objects.requireNonNull(row.getObject(schema.getColumnIndex(column)));
        key.put(column, Ascii.truncate(Values.format(value), MAX_KEY_TEXT_LENGTH, "..."));
      }
      return key;
    }
  }
}
