package io.lodestar.client;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Refuses a shorter retention if changes that exist now are older than it. */
final class ExpiryCheck {
  private record Offsets(Map<Integer, Long> earliest, Map<Integer, Long> end) {}

  private ExpiryCheck() {}

  /** The result fails with {@link UnconfirmedExpiryException}, also if the amount is unknown. */
  static CompletableFuture<Empty> checkRetention(
      TableContext table, String text, long currentMicros) {
    long retentionMicros;
    try {
      retentionMicros = RetentionOption.parseMicros(text);
    } catch (IllegalArgumentException e) {
      throw new LodestarException(
          ErrorCode.INVALID_ARGUMENT,
          "table option '" + RetentionOption.NAME + "': " + e.getMessage(),
          e);
    }
    if (retentionMicros >= currentMicros) {
      return completedFuture(Empty.INSTANCE);
    }
    return table
        .getClient()
        .call(ClockRpcs.GET_CLUSTER_TIME, Empty.INSTANCE)
        .thenCompose(now -> describeExpiry(table, now.micros() - retentionMicros))
        .exceptionally(
            failure ->
                Optional.of(
                    "an unknown number of changes (" + unwrapFailure(failure).getMessage() + ")"))
        .thenApply(
            amount -> {
              if (amount.isPresent()) {
                throw new UnconfirmedExpiryException(
                    "retention=%s permanently deletes history of table '%s': %s"
                        .formatted(text, table.getInfo().name(), amount.get()));
              }
              return Empty.INSTANCE;
            });
  }

  private static CompletableFuture<Optional<String>> describeExpiry(
      TableContext table, long cutoffMicros) {
    var finder = new OffsetFinder(table);
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    return finder
        .findEarliestOffsets(buckets)
        .thenCombine(
            finder.findEndOffsets(buckets),
            (earliest, end) -> new Offsets(earliest.getOffsets(), end.getOffsets()))
        .thenCombine(
            finder.findOffsetsAt(buckets, cutoffMicros),
            (offsets, cutoffOffsets) -> {
              long expiredCount = countChanges(offsets.earliest(), cutoffOffsets.getOffsets());
              return expiredCount == 0
                  ? Optional.empty()
                  : Optional.of(
                      String.format(
                          Locale.ROOT,
                          "%d of its %d changes, those before %s",
                          expiredCount,
                          countChanges(offsets.earliest(), offsets.end()),
                          Timestamps.toInstant(cutoffMicros).truncatedTo(ChronoUnit.MILLIS)));
            });
  }

  private static long countChanges(Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets) {
    return endOffsets.entrySet().stream()
        .mapToLong(
            end -> Math.max(0, end.getValue() - requireNonNull(startOffsets.get(end.getKey()))))
        .sum();
  }
}
