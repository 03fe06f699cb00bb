package io.lodestar.server.audit;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.rebuild.ColdHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a bucket's views, for a sample of its keys. Each replica digests its index at
 * whatever offset it has reached, and one replay of the stream yields a digest at each of those
 * offsets. Writes therefore never wait.
 */
final class AuditPass {
  private static final long LOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A replica's index, or history if {@code nodeId} is none. It has a digest or an error. */
  record View(int nodeId, long endOffset, @Nullable Digest digest, @Nullable String error) {
    static View ofFailure(int nodeId, Throwable failure) {
      return new View(nodeId, 0, null, RpcException.from(failure).getMessage());
    }
  }

  /** The views, and the stream's digests by end offset. */
  record Result(List<View> views, Map<Long, Digest> streamDigests) {}

  private final NodeContext node;
  private final ColdHistory history;
  private final Changelog changelog;
  private final KeySample sample;
  private final boolean fromNewestBase;
  private final Digester digester;
  private final int epoch;
  private final int dropVersion;

  AuditPass(
      NodeContext node,
      ColdHistory history,
      Changelog changelog,
      KeySample sample,
      boolean fromNewestBase) {
    this.node = node;
    this.history = history;
    this.changelog = changelog;
    this.sample = sample;
    this.fromNewestBase = fromNewestBase;
    digester = new Digester(history, changelog, sample);
    epoch = changelog.getEpoch().number();
    dropVersion = Digester.getDropVersion(changelog.getTable());
  }

  CompletableFuture<Result> run() {
    ClusterMetadata metadata = node.metadata().get();
    BucketPlacement placement = metadata.findPlacement(changelog.getGroupId());
    if (placement == null) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcError.NOT_FOUND, "bucket " + changelog + " was dropped"));
    }
    return Futures.collectAll(
            placement.replicas().stream()
                .sorted()
                .map(metadata::getNode)
                .map(this::fetchIndexView)
                .toList())
        .thenComposeAsync(this::compareViews, history.loop());
  }

  private CompletableFuture<View> fetchIndexView(NodeInfo replica) {
    long groupId = changelog.getGroupId();
    return AuditRpcs.callWhileAlive(
            node.rpcClient(),
            history.loop(),
            replica.address(),
            GroupIds.getShard(groupId, replica.shardCount()),
            AuditRpcs.DIGEST_INDEX,
            new AuditRpcs.DigestRequest(groupId, sample, dropVersion))
        .thenApply(
            index -> {
              checkState(
                  index.epoch() == epoch,
                  "the replica is in epoch %s, not %s",
                  index.epoch(),
                  epoch);
              checkState(
                  index.dropVersion() == dropVersion,
                  "the replica has dropped the columns up to schema version %s, not %s",
                  index.dropVersion(),
                  dropVersion);
              return new View(replica.id(), index.endOffset(), index.digest(), null);
            })
        .exceptionally(failure -> View.ofFailure(replica.id(), failure));
  }

  private CompletableFuture<Result> compareViews(List<View> indexViews) {
    TreeSet<Long> endOffsets = new TreeSet<>(List.of(changelog.getEndOffset()));
    indexViews.stream()
        .filter(view -> view.digest() != null)
        .forEach(view -> endOffsets.add(view.endOffset()));
    return Futures.pollUntil(
            history.loop(), LOG_TIMEOUT_NANOS, () -> changelog.getEndOffset() >= endOffsets.last())
        .thenCompose(
            hasCaughtUp -> {
              if (!hasCaughtUp) {
                throw new RpcException(
                    RpcError.UNAVAILABLE, "the log has not reached offset " + endOffsets.last());
              }
              return findHistoryRange(endOffsets.first());
            })
        .thenCompose(
            range -> {
              var historyAudit =
                  new HistoryAudit(
                      history, changelog, digester, range, endOffsets.last(), !fromNewestBase);
              endOffsets.addAll(historyAudit.listEndOffsets());
              return digester
                  .digestStream(range.index(), range.startOffset(), endOffsets)
                  .thenCombine(
                      historyAudit.readParts(),
                      (digests, _) ->
                          createResult(indexViews, historyAudit.selectView(digests), digests));
            });
  }

  private CompletableFuture<HistoryAudit.Range> findHistoryRange(long minEndOffset) {
    TableInfo table = changelog.getTable();
    int bucket = changelog.getBucket();
    return history.callBlocking(
        () -> {
          RangeIndex index = history.reader().openIndex(table);
          long startOffset = index.getHead().earliestOffsets()[bucket];
          if (startOffset > minEndOffset) {
            throw new RpcException(
                RpcError.UNAVAILABLE, "a replica is at the expired offset " + minEndOffset);
          }
          Base base = fromNewestBase ? index.findBase(bucket, minEndOffset) : null;
          return new HistoryAudit.Range(
              index,
              base == null ? startOffset : base.endOffset(),
              index
                  .getStore()
                  .readBasePage(index.getHead(), BasePage.getPageNumber(bucket))
                  .getBases(bucket)
                  .stream()
                  .map(Base::endOffset)
                  .filter(offset -> offset > startOffset)
                  .toList());
        });
  }

  private Result createResult(List<View> indexViews, View historyView, Map<Long, Digest> digests) {
    if (changelog.getEpoch().number() != epoch) {
      throw new RpcException(RpcError.UNAVAILABLE, "epoch " + epoch + " ended during the audit");
    }
    if (Digester.getDropVersion(changelog.getTable()) != dropVersion) {
      throw new RpcException(RpcError.UNAVAILABLE, "a column was dropped during the audit");
    }
    List<View> views = new ArrayList<>(indexViews);
    views.add(historyView);
    return new Result(views, digests);
  }
}
