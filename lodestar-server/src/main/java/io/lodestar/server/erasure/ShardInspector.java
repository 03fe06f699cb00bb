package io.lodestar.server.erasure;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.disk.Disk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Tells the controller which replaced values of a table a shard may hold. Used on its loop. */
public final class ShardInspector {
  public static final RpcMethod<InspectionRequest, ShardReport> INSPECT_SHARD =
      RpcMethod.of(
          "erasure.inspectShard", InspectionRequest.class, ShardReport.class, Permission.NODE);

  /**
   * History's state of a table. The arrays are by bucket. History still has the changes from {@code
   * earliestOffsets} on, so a shard need not report those.
   */
  public record InspectionRequest(
      int tableId, int dropVersion, long[] earliestOffsets, int[] epochs) {
    public boolean hasExpiredChanges() {
      return Arrays.stream(earliestOffsets).anyMatch(offset -> offset > 0);
    }
  }

  /**
   * {@code bounds} also cover the untiered changes of {@code ledBuckets}, up to their confirmed
   * ends.
   */
  public record ShardReport(List<ErasureBound> bounds, List<Integer> ledBuckets) {}

  private final Shard shard;
  private final ShardEraser eraser;
  private final Disk disk;
  private final Path directory;
  private final Executor executor;

  private ShardInspector(NodeContext node, Shard shard, ShardEraser eraser, Executor executor) {
    this.shard = shard;
    this.eraser = eraser;
    this.executor = executor;
    disk = node.diskScheduler().getDisk();
    directory =
        node.config().get(Settings.DATA_DIRECTORY).resolve("shard-" + shard.getShardIndex());
  }

  /** Registers the call. {@code executor} lists a directory. */
  public static void attachShard(
      NodeContext node, Shard shard, ShardEraser eraser, Executor executor) {
    var inspector = new ShardInspector(node, shard, eraser, executor);
    shard.getRpcServer().register(INSPECT_SHARD, (request, _) -> inspector.inspectShard(request));
  }

  private CompletableFuture<ShardReport> inspectShard(InspectionRequest request) {
    var report = new ShardReport(new ArrayList<>(), new ArrayList<>());
    List<CompletableFuture<Empty>> parts = new ArrayList<>();
    if (request.hasExpiredChanges()) {
      eraser.findBound(request).ifPresent(report.bounds()::add);
      parts.add(reportUnreadableWals(report));
    }
    for (Bucket bucket : List.copyOf(shard.getBuckets())) {
      if (bucket.getTable().id() == request.tableId() && bucket.isLeader()) {
        parts.add(reportUntieredChanges(bucket.getChangelog(), report));
      }
    }
    return Futures.collectAll(parts).thenApply(_ -> report);
  }

  private CompletableFuture<Empty> reportUnreadableWals(ShardReport report) {
    return Futures.callBlocking(executor, shard.getLoop(), () -> disk.listDirectory(directory))
        .thenApply(
            names -> {
              names.stream()
                  .filter(name -> name.contains(".unreadable-"))
                  .forEach(
                      name ->
                          report
                              .bounds()
                              .add(
                                  new ErasureBound(
                                      0,
                                      "cannot erase "
                                          + directory.resolve(name)
                                          + ", which you must delete")));
              return Empty.INSTANCE;
            });
  }

  private static CompletableFuture<Empty> reportUntieredChanges(
      Changelog changelog, ShardReport report) {
    var endOffset = new CompletableFuture<Long>();
    changelog.confirmEndOffset(endOffset::complete);
    return endOffset.thenCompose(
        offset ->
            offset == Changelog.NOT_LEADER
                ? CompletableFuture.completedFuture(Empty.INSTANCE)
                : reportFirstChange(changelog, offset, report));
  }

  private static CompletableFuture<Empty> reportFirstChange(
      Changelog changelog, long endOffset, ShardReport report) {
    var batches = new CompletableFuture<List<ChangeBatch>>();
    long tieredOffset = changelog.getTieredOffset();
    changelog.readChanges(tieredOffset, /* maxBytes= */ 1, batches::complete);
    return batches.thenApply(
        untiered -> {
          if (!untiered.isEmpty()) {
            report
                .bounds()
                .add(
                    new ErasureBound(
                        untiered.getFirst().timestampMicros(),
                        "has yet to tier bucket " + changelog.getBucket()));
          }
          if (!untiered.isEmpty() || tieredOffset >= endOffset) {
            report.ledBuckets().add(changelog.getBucket());
          }
          return Empty.INSTANCE;
        });
  }
}
