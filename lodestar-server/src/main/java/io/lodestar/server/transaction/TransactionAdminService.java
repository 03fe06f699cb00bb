package io.lodestar.server.transaction;

import io.lodestar.core.admin.TransactionRpcs;
import io.lodestar.core.admin.TransactionRpcs.ListTransactions;
import io.lodestar.core.admin.TransactionRpcs.ResolveTransaction;
import io.lodestar.core.admin.TransactionRpcs.TransactionList;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.transaction.AttemptId;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.transaction.TransactionSummary;
import io.lodestar.server.shard.Shard;
import java.util.stream.Stream;

/** Serves {@link TransactionRpcs} on a shard's loop. */
public final class TransactionAdminService {
  /** Keeps a response within a frame. */
  private static final int MAX_LISTED_COUNT = 10_000;

  private final Shard shard;

  private TransactionAdminService(Shard shard) {
    this.shard = shard;
  }

  public static void attachShard(Shard shard) {
    var service = new TransactionAdminService(shard);
    shard
        .getRpcServer()
        .registerImmediate(
            TransactionRpcs.LIST_TRANSACTIONS, (request, _) -> service.listTransactions(request));
    shard
        .getRpcServer()
        .registerImmediate(
            TransactionRpcs.RESOLVE_TRANSACTION,
            (request, _) -> service.resolveTransaction(request));
  }

  /** Sums up the buckets that {@code shard} leads. Runs on its loop. */
  public static TransactionSummary summarizeShard(Shard shard) {
    return streamLeaders(shard)
        .map(leader -> leader.getInspector().summarizeTransactions())
        .reduce(TransactionSummary.EMPTY, TransactionSummary::add);
  }

  private static Stream<LeaderTransactions> streamLeaders(Shard shard) {
    return shard.getBuckets().stream()
        .flatMap(bucket -> Stream.ofNullable(bucket.findTransactions()));
  }

  private TransactionList listTransactions(ListTransactions request) {
    return new TransactionList(
        streamLeaders(shard)
            .flatMap(
                leader -> leader.getInspector().listTransactions(request.minAgeMillis()).stream())
            .limit(MAX_LISTED_COUNT)
            .toList());
  }

  private Empty resolveTransaction(ResolveTransaction request) {
    AttemptId attempt = AttemptId.parse(String.valueOf(request.id()));
    streamLeaders(shard).forEach(leader -> leader.forceOutcome(attempt, request.isCommit()));
    return Empty.INSTANCE;
  }
}
