package io.lodestar.client.internal.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a name to the table that holds it. A node without a controller may not know that the
 * name was reused. But a dropped table's name is free only after every bucket has stopped serving,
 * and a renaming returns only after every bucket has logged it. So any one leader can confirm that
 * node's answer.
 */
final class TableOpener {
  private static final int PROBED_BUCKET_COUNT = 4;
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClientContext client;
  private final EventLoop loop;
  private final String name;
  private final @Nullable UUID uuid;
  private final boolean isBoundToName;
  private final long deadlineNanos;

  TableOpener(ClientContext client, String name, @Nullable UUID uuid, boolean isBoundToName) {
    this.isBoundToName = isBoundToName;
    this.uuid = uuid;
    this.client = client;
    this.name = name;
    loop = client.getLoop();
    deadlineNanos = loop.getNanoTime() + client.getConfig().requestTimeout().toNanos();
  }

  CompletableFuture<TableContext> openTable() {
    return client.fetchRouting(name, uuid).thenComposeAsync(this::confirmRouting, loop);
  }

  private CompletableFuture<TableContext> confirmRouting(TableRouting routing) {
    TableContext table = client.adoptRouting(routing, isBoundToName);
    if (!routing.unconfirmed()) {
      return completedFuture(table);
    }
    return probeBuckets(table, routing.table().schema().getVersion())
        .thenCompose(
            isServing ->
                isServing
                    ? table.getRefresher().fetchUnconfirmedColumns().thenApply(unused -> table)
                    : retryOnNextNode());
  }

  private CompletableFuture<Boolean> probeBuckets(TableContext table, int schemaVersion) {
    List<Integer> buckets = table.getRoutes().getKnownBuckets();
    int firstIndex = loop.getRandom().nextInt(Math.max(1, buckets.size()));
    var isServing = new CompletableFuture<Boolean>();
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (int index = 0; index < Math.min(buckets.size(), PROBED_BUCKET_COUNT); index++) {
      int bucket = buckets.get((firstIndex + index) % buckets.size());
      var request =
          new AdminRpcs.ProbeBucket(
              table.getInfo().uuid(),
              table.getInfo().getGroupId(bucket),
              uuid == null ? schemaVersion : null);
      for (int nodeId : table.getReplicas(bucket)) {
        ShardAddress shard = table.getShard(bucket, nodeId);
        probes.add(
            client
                .getRpc()
                .call(
                    shard.address(),
                    shard.shard(),
                    AdminRpcs.PROBE_BUCKET,
                    request,
                    PROBE_TIMEOUT_NANOS)
                .thenRun(() -> isServing.complete(true)));
      }
    }
    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (unused, failure) -> loop.schedule(RETRY_DELAY_NANOS, () -> isServing.complete(false)));
    Runnable abort = () -> isServing.completeExceptionally(ClientContext.newClosedException());
    client.addCloseListener(abort);
    return isServing.whenComplete((unused, failure) -> client.removeCloseListener(abort));
  }

  private CompletableFuture<TableContext> retryOnNextNode() {
    if (loop.getNanoTime() - deadlineNanos >= 0) {
      throw new LodestarException(
          ErrorCode.UNAVAILABLE,
          "neither the controller nor a bucket's leader confirmed table '%s' within %d ms"
              .formatted(name, client.getConfig().requestTimeout().toMillis()));
    }
    client.getNodes().preferNextNode();
    return openTable();
  }
}
