package io.lodestar.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.TransactionRpcs;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.admin.TransactionRpcs.State;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Lists the unfinished transactions of a cluster, and ends those that a declared loss has left. */
public final class TransactionAdmin {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ClientContext client;

  public TransactionAdmin(ClientContext client) {
    this.client = client;
  }

  /** Asks every shard of the live nodes. A bucket without a leader contributes nothing. */
  public CompletableFuture<List<PendingTransaction>> listTransactions(Duration minAge) {
    return fetchStatus().thenCompose(status -> listTransactions(status, minAge));
  }

  /**
   * Commits or aborts the parts of transaction {@code id} that are in doubt, and removes it from
   * the list. It refuses to abort one of which a bucket has applied its part.
   */
  public CompletableFuture<Empty> resolveTransaction(String id, boolean isCommit) {
    long deadlineNanos =
        client.getLoop().getNanoTime() + client.getConfig().requestTimeout().toNanos();
    return fetchStatus()
        .thenCompose(
            status -> {
              checkCondition(
                  status.problems().stream()
                      .noneMatch(problem -> problem.kind() == HealthProblem.Kind.NO_LEADER),
                  "some bucket has no leader, and may have applied its part; see 'lodestar node list'");
              return listParts(status, id)
                  .thenCompose(
                      parts -> {
                        checkParts(id, parts, isCommit);
                        var request = new TransactionRpcs.ResolveTransaction(id, isCommit);
                        return resolveParts(status, request, deadlineNanos);
                      });
            });
  }

  private static void checkParts(String id, List<PendingTransaction> parts, boolean isCommit) {
    Set<State> states = parts.stream().map(PendingTransaction::state).collect(Collectors.toSet());
    checkCondition(
        !Collections.disjoint(states, Set.of(State.IN_DOUBT, State.APPLIED, State.INCOMPLETE)),
        "transaction " + id + " is neither in doubt nor incomplete");
    checkCondition(
        isCommit || !states.contains(State.APPLIED),
        "a bucket has applied its part of transaction " + id + ", so it can only be committed");
  }

  private CompletableFuture<Empty> resolveParts(
      ClusterStatus status, TransactionRpcs.ResolveTransaction request, long deadlineNanos) {
    var pause = new CompletableFuture<Empty>();
    return callShards(status, TransactionRpcs.RESOLVE_TRANSACTION, request)
        .thenComposeAsync(
            unused -> {
              client.getLoop().schedule(POLL_INTERVAL_NANOS, () -> pause.complete(Empty.INSTANCE));
              return pause;
            },
            client.getLoop())
        .thenCompose(unused -> listParts(status, request.id()))
        .thenCompose(
            parts -> {
              if (parts.isEmpty()) {
                return completedFuture(Empty.INSTANCE);
              }
              checkCondition(
                  deadlineNanos - client.getLoop().getNanoTime() > 0,
                  "these parts remain; repeat the same command: " + parts);
              return resolveParts(status, request, deadlineNanos);
            });
  }

  private CompletableFuture<List<PendingTransaction>> listParts(ClusterStatus status, String id) {
    return listTransactions(status, Duration.ZERO)
        .thenApply(all -> all.stream().filter(part -> part.id().equals(id)).toList());
  }

  private CompletableFuture<List<PendingTransaction>> listTransactions(
      ClusterStatus status, Duration minAge) {
    var request = new TransactionRpcs.ListTransactions(minAge.toMillis());
    return callShards(status, TransactionRpcs.LIST_TRANSACTIONS, request)
        .thenApply(
            lists ->
                lists.stream()
                    .flatMap(list -> list.transactions().stream())
                    .sorted(Comparator.comparing(PendingTransaction::id))
                    .toList());
  }

  private CompletableFuture<ClusterStatus> fetchStatus() {
    return client.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE);
  }

  private <Q, R> CompletableFuture<List<R>> callShards(
      ClusterStatus status, RpcMethod<Q, R> method, Q request) {
    long timeoutNanos = client.getConfig().requestTimeout().toNanos();
    List<CompletableFuture<R>> calls = new ArrayList<>();
    for (NodeStatus member : status.nodes()) {
      for (int shard = 0; member.live() && shard < member.node().shardCount(); shard++) {
        calls.add(
            client.getRpc().call(member.node().address(), shard, method, request, timeoutNanos));
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> calls.stream().map(CompletableFuture::join).toList());
  }

  private static void checkCondition(boolean isMet, String message) {
    if (!isMet) {
      throw new LodestarException(ErrorCode.FAILED_PRECONDITION, message);
    }
  }
}
