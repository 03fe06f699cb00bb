package io.lodestar.server.history.commit;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Permission;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.rebuild.ChangeFeed;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.shard.Shard;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Writes tiered changes from a shard's hot logs to the blob store again, for a {@link
 * ChangelogRepairer}.
 */
public final class RangeRewriter {
  /**
   * Asks for a file with {@code stamp}, from a replica whose epoch is at least {@code minEpoch}.
   * The file ends with the first UTC day of {@code range}.
   */
  public record Request(
      UUID tableUuid, long groupId, OffsetRange range, int minEpoch, long stamp) {}

  static final RpcMethod<Request, ChangelogFile> REWRITE_RANGE =
      RpcMethod.of("history.rewriteRange", Request.class, ChangelogFile.class, Permission.NODE);

  private final Shard shard;
  private final ColdHistory history;

  private RangeRewriter(Shard shard, ColdHistory history) {
    this.shard = shard;
    this.history = history;
  }

  public static void attachShard(Shard shard, ColdHistory history) {
    var rewriter = new RangeRewriter(shard, history);
    shard.getRpcServer().register(REWRITE_RANGE, (request, _) -> rewriter.rewriteRange(request));
  }

  private CompletableFuture<ChangelogFile> rewriteRange(Request request) {
    Changelog changelog = getChangelog(request);
    Schema schema = changelog.getTable().schema();
    var logs =
        ImmutableSortedMap.of(
            changelog.getBucket(),
            new LogSummary(
                0,
                changelog.getUnreliableTimes(),
                changelog.getTerms().selectPublished(request.range().endOffset()),
                changelog.getFirstPrepareOffset(),
                List.copyOf(changelog.getLinkedTableIds())));
    TableStore store = history.reader().getStore().getTable(request.tableUuid());
    String name =
        new ObjectNames(request.stamp(), history.loop().getRandom().nextLong()).newChangelogName();
    return history
        .callBlocking(() -> new ChangelogFileWriter(store, schema, name))
        .thenCompose(
            writer ->
                copyChanges(changelog, request.range(), writer)
                    .thenCompose(_ -> history.callBlocking(() -> writer.finish().withLogs(logs)))
                    .whenComplete((_, _) -> history.closeReader(writer::close)));
  }

  /** After a declared loss, a log can have other changes than history at the same offsets. */
  private Changelog getChangelog(Request request) {
    Bucket bucket = shard.findBucket(request.groupId());
    if (bucket == null
        || !bucket.getTable().uuid().equals(request.tableUuid())
        || !bucket.isReady()
        || bucket.isAwaitingEpoch()
        || bucket.getEpoch().number() < request.minEpoch()
        || bucket.getChangelog().getHotStartOffset() > request.range().startOffset()
        || bucket.getEndOffset() < request.range().endOffset()) {
      throw new RpcException(RpcError.FAILED_PRECONDITION, "the hot log lacks " + request.range());
    }
    return bucket.getChangelog();
  }

  private CompletableFuture<Empty> copyChanges(
      Changelog changelog, OffsetRange range, ChangelogFileWriter writer) {
    var feed = new ChangeFeed(changelog, history, range.startOffset());
    var appender = new DayAppender(writer, range.endOffset());
    return Futures.repeatWhile(
            history.loop(),
            () -> feed.getNextOffset() < appender.endOffset,
            () ->
                feed.readBatches()
                    .thenCompose(
                        batches -> history.callBlocking(() -> appender.appendBatches(batches))))
        .whenComplete((_, _) -> feed.close());
  }

  /** Appends changes up to {@link #endOffset}, which it lowers to the end of their first day. */
  private static final class DayAppender {
    private final ChangelogFileWriter writer;
    private long endOffset;
    private int firstDay = Integer.MAX_VALUE;

    DayAppender(ChangelogFileWriter writer, long endOffset) {
      this.writer = writer;
      this.endOffset = endOffset;
    }

    Empty appendBatches(List<ChangeBatch> batches) throws IOException {
      for (ChangeBatch batch : batches) {
        int day = ChangelogFile.getDay(batch.timestampMicros());
        firstDay = Math.min(firstDay, day);
        if (day > firstDay) {
          endOffset = Math.min(endOffset, batch.baseOffset());
        }
        if (batch.baseOffset() < endOffset) {
          writer.append(batch.slice(batch.baseOffset(), endOffset));
        }
      }
      return Empty.INSTANCE;
    }
  }
}
