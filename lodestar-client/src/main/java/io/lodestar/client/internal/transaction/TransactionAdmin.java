package io.lodestar.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.TableStatus;
import io.lodestar.core.admin.TransactionRpcs;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.admin.TransactionRpcs.State;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the unfinished transactions of a cluster, and ends those that a declared loss has left. */
public final class TransactionAdmin {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ClientContext client;

  public TransactionAdmin(ClientContext client) {
    this.client = client;
  }

  /** Asks every shard of the live nodes. A bucket without a leader contributes nothing. */
  public CompletableFuture<List<PendingTransaction>> listTransactions(Duration minAge) {
    return fetchStatus()
        .thenCompose(
            status ->
                callShards(
                    status,
                    TransactionRpcs.LIST_TRANSACTIONS,
                    new TransactionRpcs.ListTransactions(minAge.toMillis(), List.of())))
        .thenApply(
            lists ->
                streamParts(lists).sorted(Comparator.comparing(PendingTransaction::id)).toList());
  }

  /**
   * Ends every transaction in doubt whose parts prove its outcome, and returns the ids of the
   * others that need an operator.
   */
  public CompletableFuture<List<String>> resolveTransactions() {
    return listTransactions(Duration.ofMillis(Long.MAX_VALUE))
        .thenCompose(
            parts -> {
              List<String> ids = parts.stream().map(PendingTransaction::id).distinct().toList();
              List<String> remainingIds = new ArrayList<>();
              CompletableFuture<Empty> progress = completedFuture(Empty.INSTANCE);
              for (List<String> batch : Lists.partition(ids, TransactionRpcs.MAX_ID_COUNT)) {
                progress = progress.thenCompose(unused -> resolveProven(batch, remainingIds));
              }
              return progress.thenApply(unused -> remainingIds);
            });
  }

  /** Commits or aborts transaction {@code id}, unless its parts prove the other outcome. */
  public CompletableFuture<Empty> resolveTransaction(String id, boolean isCommit) {
    List<String> ids = List.of(id);
    return fetchParts(ids)
        .thenCompose(
            parts -> {
              checkCondition(
                  hasState(parts, State.IN_DOUBT, State.APPLIED, State.INCOMPLETE)
                      && !hasState(parts, State.UNDECIDED, State.COMMITTING),
                  "transaction "
                      + id
                      + " is neither in doubt nor incomplete, or has not ended yet");
              checkCondition(
                  !hasState(parts, State.IN_DOUBT, State.PREPARED)
                      || findProvenOutcome(parts).orElse(isCommit) == isCommit,
                  "the parts of transaction "
                      + id
                      + " prove that it must be "
                      + (isCommit ? "aborted" : "committed"));
              return applyOutcomes(isCommit ? ids : List.of(), ids, parts);
            });
  }

  /**
   * Returns whether the parts that hold rows must be committed. With a part missing that is
   * unknown: it may be lost, or released after all parts had applied, and then they are delayed
   * copies.
   */
  private static Optional<Boolean> findProvenOutcome(List<PendingTransaction> parts) {
    if (!hasState(parts, State.APPLIED) || !hasState(parts, State.IN_DOUBT, State.PREPARED)) {
      return Optional.of(false);
    }
    // A deposed leader can repeat a part.
    long hashSum = parts.stream().mapToLong(PendingTransaction::voteHash).distinct().sum();
    return parts.stream().anyMatch(part -> part.voteDigest() == hashSum)
        ? Optional.of(true)
        : Optional.empty();
  }

  private CompletableFuture<Empty> resolveProven(List<String> ids, List<String> remainingIds) {
    return fetchParts(ids)
        .thenCompose(
            allParts -> {
              List<String> committedIds = new ArrayList<>();
              List<String> resolvedIds = new ArrayList<>();
              Multimaps.index(allParts, PendingTransaction::id)
                  .asMap()
                  .forEach(
                      (id, parts) -> {
                        Optional<Boolean> outcome =
                            hasState(parts, State.INCOMPLETE)
                                ? Optional.empty()
                                : findProvenOutcome(List.copyOf(parts));
                        (outcome.isPresent() ? resolvedIds : remainingIds).add(id);
                        if (outcome.orElse(false)) {
                          committedIds.add(id);
                        }
                      });
              return applyOutcomes(committedIds, resolvedIds, allParts);
            });
  }

  /** The applied parts are the proof of a commit, so they are forgotten last. */
  private CompletableFuture<Empty> applyOutcomes(
      List<String> committedIds, List<String> allIds, List<PendingTransaction> parts) {
    long deadlineNanos =
        client.getLoop().getNanoTime() + client.getConfig().requestTimeout().toNanos();
    return repeatRequest(
            new TransactionRpcs.ResolveTransactions(findCutNumbers(committedIds, parts), true),
            deadlineNanos)
        .thenCompose(
            unused ->
                repeatRequest(
                    new TransactionRpcs.ResolveTransactions(findCutNumbers(allIds, parts), false),
                    deadlineNanos));
  }

  /** The number of a decision is the greatest of its prepares. */
  private static Map<String, Long> findCutNumbers(
      List<String> ids, List<PendingTransaction> parts) {
    Map<String, Long> cutNumbers = new TreeMap<>();
    parts.stream()
        .filter(part -> ids.contains(part.id()))
        .forEach(part -> cutNumbers.merge(part.id(), part.cutNumber(), Math::max));
    return cutNumbers;
  }

  private CompletableFuture<Empty> repeatRequest(
      TransactionRpcs.ResolveTransactions request, long deadlineNanos) {
    if (request.cutNumbers().isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    var pause = new CompletableFuture<Empty>();
    return fetchStatus()
        .thenCompose(status -> callShards(status, TransactionRpcs.RESOLVE_TRANSACTIONS, request))
        .thenComposeAsync(
            unused -> {
              client.getLoop().schedule(POLL_INTERVAL_NANOS, () -> pause.complete(Empty.INSTANCE));
              return pause;
            },
            client.getLoop())
        .thenCompose(unused -> fetchParts(List.copyOf(request.cutNumbers().keySet())))
        .thenCompose(
            parts -> {
              if (request.isCommit()
                  ? !hasState(parts, State.IN_DOUBT, State.PREPARED)
                  : parts.isEmpty()) {
                return completedFuture(Empty.INSTANCE);
              }
              checkCondition(
                  deadlineNanos - client.getLoop().getNanoTime() > 0,
                  "transaction "
                      + parts.get(0).id()
                      + " has not ended yet; repeat the same command");
              return repeatRequest(request, deadlineNanos);
            });
  }

  /** Fails unless a leader of every bucket answers, because any of them may have a part. */
  private CompletableFuture<List<PendingTransaction>> fetchParts(List<String> ids) {
    var request = new TransactionRpcs.ListTransactions(0, ids);
    return fetchStatus()
        .thenCompose(
            status ->
                callShards(status, TransactionRpcs.LIST_TRANSACTIONS, request)
                    .thenApply(
                        lists -> {
                          checkLeaders(status, lists);
                          return streamParts(lists).toList();
                        }));
  }

  private static void checkLeaders(
      ClusterStatus status, List<TransactionRpcs.TransactionList> lists) {
    Set<Long> groupIds =
        lists.stream().flatMap(list -> list.groupIds().stream()).collect(Collectors.toSet());
    for (TableStatus table : status.tables()) {
      for (int bucket = 0; bucket < table.leaders().size(); bucket++) {
        if (!groupIds.contains(GroupIds.of(table.id(), bucket))) {
          throw new LodestarException(
              ErrorCode.UNAVAILABLE,
              String.format(
                  "bucket %d of table '%s' has no leader, and may have a part; repeat the command once it has",
                  bucket, table.name()));
        }
      }
    }
  }

  private static Stream<PendingTransaction> streamParts(
      List<TransactionRpcs.TransactionList> lists) {
    return lists.stream().flatMap(list -> list.transactions().stream());
  }

  private static boolean hasState(Collection<PendingTransaction> parts, State... states) {
    return parts.stream().map(PendingTransaction::state).anyMatch(Arrays.asList(states)::contains);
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
