package io.lodestar.client;

import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.AdminRpcs.Generation;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a name as of the start of an administration call. A paused node can hold the request
 * while the name is reused, so after a slow response a second request states the elapsed time.
 */
final class GenerationResolver {
  private static final long SLOW_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The client's and the controller's monotonic clocks may each be off by 0.1%. */
  private static final double MIN_CLOCK_RATIO = 0.998;

  private final ClientContext context;

  GenerationResolver(ClientContext context) {
    this.context = context;
  }

  CompletableFuture<Generation> resolveName(String table) {
    long startNanos = context.getLoop().getNanoTime();
    return fetchGeneration(table, 0)
        .thenCompose(
            first -> {
              long elapsedNanos = context.getLoop().getNanoTime() - startNanos;
              return elapsedNanos < SLOW_RESPONSE_NANOS
                  ? CompletableFuture.completedFuture(first)
                  : fetchGeneration(table, (long) (elapsedNanos * MIN_CLOCK_RATIO))
                      .thenApply(second -> mergeResponses(first, second));
            });
  }

  private CompletableFuture<Generation> fetchGeneration(String table, long elapsedNanos) {
    return context.call(AdminRpcs.GET_GENERATION, new AdminRpcs.GetGeneration(table, elapsedNanos));
  }

  /** The second request may be delayed too, so it can only move the generation back. */
  private static Generation mergeResponses(Generation first, Generation second) {
    return new Generation(
        Math.min(first.version(), second.version()),
        first.tableUuid(),
        second.createdDuringCall() && Objects.equals(first.tableUuid(), second.tableUuid()),
        first.retentionMicros());
  }
}
