package io.lodestar.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import com.google.common.hash.Hashing;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossPlan.BucketLoss;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.node.LossSurvey.Verdict;
import io.lodestar.server.node.ReplicaInspector.LogTail;
import io.lodestar.server.node.ReplicaInspector.TransactionLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Describes what a declaration of lost nodes would give up. Runs on the control loop. */
final class LossPlanner {
  private static final int MAX_LISTED_CHANGE_COUNT = 10_000;
  private static final int PLAN_ID_LENGTH = 8;

  /**
   * The state from which a declaration starts.
   *
   * @param nodeIds the nodes to declare
   * @param lostNodeIds those, and the nodes that are already lost
   * @param metadata the newest that a running node has in full
   * @param runningVersions the metadata version of each running node
   */
  record Declaration(
      List<Integer> nodeIds,
      Set<Integer> lostNodeIds,
      ClusterMetadata metadata,
      Map<Integer, Long> runningVersions,
      List<Verdict> verdicts) {
    Set<Long> listGroupIds() {
      return verdicts.stream().map(Verdict::groupId).collect(toCollection(TreeSet::new));
    }

    long countDiscardedVersions() {
      return runningVersions.values().stream().reduce(metadata.version(), Math::max)
          - metadata.version();
    }
  }

  private final NodeContext node;
  private final HistoryService history;

  LossPlanner(NodeContext node, HistoryService history) {
    this.node = node;
    this.history = history;
  }

  CompletableFuture<LossPlan> createPlan(Declaration declaration) {
    var tails = readTails(declaration);
    var heads = readHeads(declaration);
    var transactions = listTransactions(declaration);
    var logs = listTransactionLogs(declaration);
    var cut = readLatestCut(declaration);
    return CompletableFuture.allOf(tails, heads, transactions, logs, cut)
        .thenApply(
            _ -> {
              var ranges =
                  new TransactionRanges(
                      declaration.metadata(),
                      declaration.listGroupIds(),
                      tails.join(),
                      heads.join(),
                      logs.join(),
                      cut.join());
              return assemblePlan(
                  declaration,
                  tails.join(),
                  heads.join(),
                  transactions.join(),
                  ranges.listRanges());
            });
  }

  private static LossPlan assemblePlan(
      Declaration declaration,
      Map<Long, LogTail> tails,
      Map<Integer, Head> heads,
      List<String> transactionIds,
      List<LossPlan.TransactionRange> transactionRanges) {
    ClusterMetadata metadata = declaration.metadata();
    List<BucketLoss> buckets =
        declaration.verdicts().stream()
            .map(
                verdict ->
                    describeBucket(
                        metadata,
                        verdict,
                        tails.get(verdict.groupId()),
                        heads.get(GroupIds.getTableId(verdict.groupId()))))
            .toList();
    List<Integer> unreachableIds =
        metadata.getMembers().stream()
            .map(member -> member.info().id())
            .filter(nodeId -> !declaration.runningVersions().containsKey(nodeId))
            .filter(nodeId -> !declaration.lostNodeIds().contains(nodeId))
            .toList();
    List<Integer> controllers = metadata.controller().replicas();
    boolean losesController =
        controllers.stream().filter(declaration.lostNodeIds()::contains).count()
                > controllers.size() / 2
            && !declaration.nodeIds().stream().allMatch(metadata::hasNodeLeft);
    // The commit offsets and history can only make the loss smaller, so the id omits them.
    String decisions =
        List.of(
                declaration.nodeIds(),
                unreachableIds,
                losesController,
                declaration.countDiscardedVersions(),
                declaration.verdicts(),
                buckets.stream().map(BucketLoss::logEndOffset).toList())
            .toString();
    return new LossPlan(
        Hashing.sha256().hashString(decisions, UTF_8).toString().substring(0, PLAN_ID_LENGTH),
        declaration.nodeIds(),
        unreachableIds,
        losesController,
        declaration.countDiscardedVersions(),
        buckets,
        transactionIds,
        transactionRanges);
  }

  private static BucketLoss describeBucket(
      ClusterMetadata metadata, Verdict verdict, @Nullable LogTail tail, @Nullable Head head) {
    int bucket = GroupIds.getBucket(verdict.groupId());
    Long historyEnd = head == null ? null : head.tiered().offsets()[bucket];
    return new BucketLoss(
        getTable(metadata, verdict).name(),
        bucket,
        verdict.action(),
        verdict.sourceNodeId(),
        historyEnd,
        head == null || head.tiered().offsets()[bucket] == 0
            ? null
            : head.tiered().timestamps()[bucket],
        tail == null ? null : tail.committedEndOffset(),
        tail == null ? null : tail.endOffset(),
        tail == null
            ? List.of()
            : tail.changes().stream()
                .filter(change -> historyEnd == null || change.offset() >= historyEnd)
                .toList());
  }

  private CompletableFuture<Map<Long, LogTail>> readTails(Declaration declaration) {
    Map<Integer, Set<Long>> groupsBySource =
        declaration.verdicts().stream()
            .filter(verdict -> verdict.sourceNodeId() != null)
            .collect(
                groupingBy(
                    verdict -> requireNonNull(verdict.sourceNodeId()),
                    TreeMap::new,
                    mapping(Verdict::groupId, toCollection(TreeSet::new))));
    int maxChangeCount =
        Math.ceilDiv(MAX_LISTED_CHANGE_COUNT, Math.max(1, declaration.verdicts().size()));
    Map<Long, LogTail> tails = new HashMap<>();
    return Futures.collectAll(
            groupsBySource.entrySet().stream()
                .map(
                    source ->
                        node.rpcClient()
                            .call(
                                declaration.metadata().getNode(source.getKey()).address(),
                                ReplicaInspector.READ_TAILS,
                                new ReplicaInspector.ReadTails(source.getValue(), maxChangeCount),
                                LossSurvey.CALL_TIMEOUT_NANOS)
                            .thenAccept(
                                answer ->
                                    answer
                                        .tails()
                                        .forEach(tail -> tails.put(tail.groupId(), tail))))
                .toList())
        .thenApply(_ -> tails);
  }

  private CompletableFuture<List<String>> listTransactions(Declaration declaration) {
    var groups = new ReplicaInspector.Groups(declaration.listGroupIds());
    return callRunningNodes(declaration, ReplicaInspector.LIST_TRANSACTIONS, groups)
        .thenApply(
            answers ->
                answers.stream()
                    .flatMap(answer -> answer.ids().stream())
                    .distinct()
                    .sorted()
                    .toList());
  }

  private CompletableFuture<List<TransactionLog>> listTransactionLogs(Declaration declaration) {
    return declaration.verdicts().isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : callRunningNodes(declaration, ReplicaInspector.LIST_TRANSACTION_LOGS, Empty.INSTANCE)
            .thenApply(
                answers -> answers.stream().flatMap(answer -> answer.logs().stream()).toList());
  }

  private <Q, R> CompletableFuture<List<R>> callRunningNodes(
      Declaration declaration, RpcMethod<Q, R> method, Q request) {
    return Futures.collectAll(
        declaration.metadata().getMembers().stream()
            .map(member -> member.info())
            .filter(info -> declaration.runningVersions().containsKey(info.id()))
            .map(
                info ->
                    node.rpcClient()
                        .call(info.address(), method, request, LossSurvey.CALL_TIMEOUT_NANOS))
            .toList());
  }

  /** Without a readable cut, the ranges start at the first transactions. */
  private CompletableFuture<PublishedCut> readLatestCut(Declaration declaration) {
    if (declaration.verdicts().isEmpty()) {
      return CompletableFuture.completedFuture(PublishedCut.INITIAL);
    }
    var read =
        history.readBlobStore(
            () ->
                new CutLog(history.getReader().getStore(), declaration.metadata().clusterId())
                    .readLatestCut());
    return Futures.withTimeout(node.controlLoop(), LossSurvey.CALL_TIMEOUT_NANOS, read)
        .exceptionally(_ -> PublishedCut.INITIAL);
  }

  /** Omits the tables whose history is empty or cannot be read in time. */
  private CompletableFuture<Map<Integer, Head>> readHeads(Declaration declaration) {
    Map<Integer, Head> heads = new HashMap<>();
    List<CompletableFuture<Void>> reads =
        declaration.verdicts().stream()
            .map(verdict -> getTable(declaration.metadata(), verdict))
            .distinct()
            .map(
                table ->
                    history
                        .readBlobStore(() -> findHead(table))
                        .thenAccept(head -> head.ifPresent(found -> heads.put(table.id(), found))))
            .toList();
    return Futures.withTimeout(
            node.controlLoop(), LossSurvey.CALL_TIMEOUT_NANOS, Futures.collectSuccessful(reads))
        .handle((_, _) -> Map.copyOf(heads));
  }

  private Optional<Head> findHead(TableInfo table) {
    return Optional.ofNullable(
        history.getReader().getStore().getTable(table.uuid()).withPrivateCache(0).findLatestHead());
  }

  private static TableInfo getTable(ClusterMetadata metadata, Verdict verdict) {
    return requireNonNull(metadata.tables().get(GroupIds.getTableId(verdict.groupId()))).info();
  }
}
