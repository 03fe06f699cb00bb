package io.lodestar.client.internal.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Fetches the routes of buckets at their first use, with one call at a time. On the event loop
 * only.
 */
final class RouteLoader {
  /**
   * A client that uses more than one in this many buckets gets all, which saves the others a round
   * trip each.
   */
  private static final int BUCKETS_PER_USED_BUCKET = 16;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Lets the callers check their own deadlines during a slow call. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientContext client;
  private final EventLoop loop;
  private final TableContext table;
  private final Set<Integer> requestedBuckets = new LinkedHashSet<>();
  private CompletableFuture<Empty> progress = completedFuture(Empty.INSTANCE);
  private boolean loading;

  RouteLoader(ClientContext client, TableContext table) {
    this.client = client;
    this.table = table;
    loop = client.getLoop();
  }

  /** See {@link TableContext#requestRoute}. */
  CompletableFuture<Empty> requestRoute(int bucket) {
    requestedBuckets.add(bucket);
    if (!loading) {
      loading = true;
      loop.execute(this::loadRoutes);
    }
    if (progress.isDone()) {
      var next = new CompletableFuture<Empty>();
      loop.schedule(MAX_WAIT_NANOS, () -> next.complete(Empty.INSTANCE));
      progress = next;
    }
    return progress;
  }

  private void loadRoutes() {
    RouteTable routes = table.getRoutes();
    List<Integer> buckets =
        requestedBuckets.stream().filter(bucket -> !routes.hasRoute(bucket)).toList();
    requestedBuckets.clear();
    if (buckets.isEmpty()) {
      loading = false;
      progress.complete(Empty.INSTANCE);
      return;
    }
    TableInfo info = table.getInfo();
    boolean loadsAll =
        (routes.getKnownBuckets().size() + buckets.size()) * BUCKETS_PER_USED_BUCKET
            > info.bucketCount();
    table
        .getRefresher()
        .fetchPlacement(new AdminRpcs.PlacementQuery(info.id(), 0, loadsAll ? null : buckets))
        .whenComplete(
            (unused, failure) -> {
              if (buckets.stream().allMatch(routes::hasRoute)) {
                finishLoad();
              } else {
                // The node that answered may reach no node that knows these buckets.
                client.getNodes().preferNextNode();
                loop.schedule(RETRY_DELAY_NANOS, this::finishLoad);
              }
            });
  }

  private void finishLoad() {
    progress.complete(Empty.INSTANCE);
    loadRoutes();
  }
}
