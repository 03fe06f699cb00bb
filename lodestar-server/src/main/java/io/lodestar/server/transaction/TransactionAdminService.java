package io.lodestar.server.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.admin.TransactionRpcs;
import io.lodestar.core.admin.TransactionRpcs.ListTransactions;
import io.lodestar.core.admin.TransactionRpcs.ResolveTransactions;
import io.lodestar.core.admin.TransactionRpcs.TransactionList;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.AttemptId;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.transaction.TransactionInspector;
import io.lodestar.server.bucket.transaction.TransactionSummary;
import io.lodestar.server.shard.Shard;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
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
            TransactionRpcs.RESOLVE_TRANSACTIONS,
            (request, _) -> service.resolveTransactions(request));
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
    Set<AttemptId> attempts = parseIds(request.ids());
    Stream<TransactionInspector> inspectors =
        streamLeaders(shard).map(LeaderTransactions::getInspector);
    return new TransactionList(
        attempts.isEmpty()
            ? inspectors
                .flatMap(inspector -> inspector.listTransactions(request.minAgeMillis()).stream())
                .limit(MAX_LISTED_COUNT)
                .toList()
            : inspectors.flatMap(inspector -> inspector.listAttempts(attempts).stream()).toList(),
        shard.getBuckets().stream().filter(Bucket::isLeader).map(Bucket::getGroupId).toList());
  }

  private Empty resolveTransactions(ResolveTransactions request) {
    for (AttemptId attempt : parseIds(request.cutNumbers().keySet())) {
      long cutNumber = request.cutNumbers().getOrDefault(attempt.toString(), 0L);
      streamLeaders(shard)
          .forEach(leader -> leader.forceOutcome(attempt, request.isCommit(), cutNumber));
    }
    return Empty.INSTANCE;
  }

  private static Set<AttemptId> parseIds(Collection<String> ids) {
    checkArgument(
        ids.size() <= TransactionRpcs.MAX_ID_COUNT,
        "%s ids exceed the limit of %s",
        ids.size(),
        TransactionRpcs.MAX_ID_COUNT);
    return ids.stream().map(AttemptId::parse).collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
