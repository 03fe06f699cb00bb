package io.lodestar.server.audit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.audit.ReplicaAudit.Agreement;
import io.lodestar.server.audit.ReplicaAudit.IndexChecksum;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.rebuild.ColdHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Compares the checksum of a replica's index with that of cold history at the same offset: a base
 * plus the changes after it. The replicas of a bucket share one read of the base. Each continues
 * from a peer's agreement if that derives from a later read than its own last one, and otherwise
 * reads the base itself.
 */
final class HistoryComparison {
  private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Each step opens the newest commit, since compaction replaces files during a long replay. */
  private static final long MAX_STEP_CHANGE_COUNT = 500_000;

  private record NewestBase(RangeIndex index, long endOffset) {}

  private final NodeContext node;
  private final ColdHistory history;
  private final Digester digester;
  private final TableInfo table;
  private final int bucket;
  private final IndexChecksum expected;

  HistoryComparison(
      NodeContext node,
      ColdHistory history,
      Digester digester,
      Changelog changelog,
      IndexChecksum expected) {
    this.node = node;
    this.history = history;
    this.digester = digester;
    this.expected = expected;
    table = changelog.getTable();
    bucket = changelog.getBucket();
  }

  /**
   * Completes with the agreement, or with nothing if history differs. With {@code readsBase}, it
   * continues from no peer.
   */
  CompletableFuture<Optional<Agreement>> run(ReplicaAudit audit, boolean readsBase) {
    long ownGeneration = audit.agreement() == null ? 0 : audit.agreement().generation();
    return fetchPeerAgreements()
        .thenCompose(
            peers -> {
              long nextGeneration =
                  peers.stream().mapToLong(Agreement::generation).reduce(ownGeneration, Math::max)
                      + 1;
              Optional<Agreement> shared =
                  peers.stream()
                      .filter(peer -> !readsBase && peer.generation() > ownGeneration)
                      .filter(peer -> peer.index().endOffset() <= expected.endOffset())
                      .filter(peer -> peer.index().dropVersion() == expected.dropVersion())
                      .max(Comparator.comparingLong(peer -> peer.index().endOffset()));
              return shared
                  .map(this::compareFromPeer)
                  .orElse(completedFuture(Optional.empty()))
                  .thenCompose(
                      agreement ->
                          agreement.isPresent()
                              ? completedFuture(agreement)
                              : compareFromBase(nextGeneration));
            });
  }

  private CompletableFuture<Optional<Agreement>> compareFromPeer(Agreement peer) {
    IndexChecksum start = peer.index();
    return findNewestBase()
        .thenCompose(
            base ->
                base.endOffset() > start.endOffset()
                    ? completedFuture(Optional.empty())
                    : replayChanges(start.endOffset(), start.checksum())
                        .thenApply(actual -> findAgreement(actual, peer.generation())));
  }

  private CompletableFuture<Optional<Agreement>> compareFromBase(long generation) {
    return findNewestBase()
        .thenCompose(
            base ->
                digester
                    .digestHistory(base.index(), base.endOffset())
                    .thenCompose(rows -> replayChanges(base.endOffset(), Checksum.of(rows))))
        .thenApply(actual -> findAgreement(actual, generation));
  }

  private Optional<Agreement> findAgreement(Checksum actual, long generation) {
    return actual.equals(expected.checksum())
        ? Optional.of(new Agreement(expected, generation))
        : Optional.empty();
  }

  private CompletableFuture<NewestBase> findNewestBase() {
    return history.callBlocking(
        () -> {
          RangeIndex index = history.reader().openIndex(table);
          index.checkReadable(bucket, expected.endOffset());
          // A replica that is cut off does not know that its changes were declared lost.
          checkState(
              expected.endOffset()
                  <= index.getHead().listEpochs().getCommonEndOffset(bucket, expected.epoch()),
              "history has other changes below offset %s than epoch %s",
              expected.endOffset(),
              expected.epoch());
          Base base = index.findBase(bucket, expected.endOffset());
          return new NewestBase(index, base == null ? 0 : base.endOffset());
        });
  }

  private CompletableFuture<Checksum> replayChanges(long startOffset, Checksum start) {
    if (startOffset == expected.endOffset()) {
      return completedFuture(start);
    }
    long endOffset = Math.min(startOffset + MAX_STEP_CHANGE_COUNT, expected.endOffset());
    return digester
        .digestColdChanges(startOffset, endOffset)
        .thenCompose(changes -> replayChanges(endOffset, start.add(Checksum.of(changes))));
  }

  private CompletableFuture<List<Agreement>> fetchPeerAgreements() {
    ClusterMetadata metadata = node.metadata().get();
    BucketPlacement placement = metadata.findPlacement(table.getGroupId(bucket));
    List<Integer> nodeIds = placement == null ? List.of() : placement.replicas();
    return Futures.collectSuccessful(
            nodeIds.stream()
                .filter(nodeId -> nodeId != node.self().id())
                .map(metadata::getNode)
                .map(this::fetchAgreement)
                .toList())
        .thenApplyAsync(
            responses ->
                responses.stream()
                    .map(AuditRpcs.AgreementResponse::agreement)
                    .filter(Objects::nonNull)
                    .toList(),
            history.loop());
  }

  private CompletableFuture<AuditRpcs.AgreementResponse> fetchAgreement(NodeInfo peer) {
    long groupId = table.getGroupId(bucket);
    return node.rpcClient()
        .call(
            peer.address(),
            GroupIds.getShard(groupId, peer.shardCount()),
            AuditRpcs.GET_AGREEMENT,
            new AuditRpcs.AgreementRequest(AuditFile.FORMAT_VERSION, table.uuid(), groupId),
            PEER_TIMEOUT_NANOS);
  }
}
