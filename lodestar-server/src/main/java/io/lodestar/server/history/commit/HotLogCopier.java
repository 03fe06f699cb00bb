package io.lodestar.server.history.commit;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.audit.AuditRpcs;
import io.lodestar.server.concurrent.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has replicas write changes of {@code head} from their hot logs again, with its sequence as the
 * stamp.
 */
public record HotLogCopier(LeaderContext context, TableInfo table, Head head) {
  /** Returns files in the order of {@code ranges}: one for each UTC day of each range. */
  public CompletableFuture<List<ChangelogFile>> rewriteRanges(List<OffsetRange> ranges) {
    var remaining = new ArrayDeque<>(ranges);
    List<ChangelogFile> files = new ArrayList<>();
    return Futures.repeatWhile(
            context.getLoop(),
            () -> !remaining.isEmpty(),
            () ->
                rewriteRange(remaining.element())
                    .thenAccept(
                        file -> {
                          files.add(file);
                          OffsetRange range = remaining.remove();
                          long endOffset = file.ranges().getLast().endOffset();
                          if (endOffset < range.endOffset()) {
                            remaining.addFirst(
                                new OffsetRange(range.bucket(), endOffset, range.endOffset()));
                          }
                        }))
        .thenApply(_ -> files);
  }

  /** Asks one replica after the other. */
  private CompletableFuture<ChangelogFile> rewriteRange(OffsetRange range) {
    long groupId = table.getGroupId(range.bucket());
    var request =
        new RangeRewriter.Request(
            table.uuid(),
            groupId,
            range,
            head.listEpochs().getLastEpoch(range.bucket()),
            head.sequence());
    ClusterMetadata metadata = context.getController().getMetadata();
    BucketPlacement placement = metadata.findPlacement(groupId);
    CompletableFuture<ChangelogFile> result =
        CompletableFuture.failedFuture(
            new RpcException(RpcError.NOT_FOUND, "table " + table.uuid() + " was dropped"));
    for (int nodeId : placement == null ? List.<Integer>of() : placement.replicas()) {
      NodeInfo node = metadata.getNode(nodeId);
      result =
          result.exceptionallyCompose(
              _ ->
                  AuditRpcs.callWhileAlive(
                      context.getService().getNode().rpcClient(),
                      context.getLoop(),
                      node.address(),
                      GroupIds.getShard(groupId, node.shardCount()),
                      RangeRewriter.REWRITE_RANGE,
                      request));
    }
    return result;
  }
}
