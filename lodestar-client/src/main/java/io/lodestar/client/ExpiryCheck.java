package io.lodestar.client;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.TtlOptions;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses a shorter retention or TTL that would delete what a table has now. */
final class ExpiryCheck {
  private record Offsets(Map<Integer, Long> earliest, Map<Integer, Long> end) {}

  private ExpiryCheck() {}

  /** The result fails with {@link UnconfirmedExpiryException}, also if the amount is unknown. */
  static CompletableFuture<Empty> checkOptions(
      TableContext table, Map<String, String> options, long currentRetentionMicros) {
    return describeRetention(
            table, options.getOrDefault(RetentionOption.NAME, ""), currentRetentionMicros)
        .thenCombine(
            describeTtl(table, options.getOrDefault(TtlOptions.TTL, "")),
            (history, rows) -> {
              if (history.isPresent() || rows.isPresent()) {
                throw new UnconfirmedExpiryException(
                    Stream.concat(history.stream(), rows.stream())
                        .collect(Collectors.joining("; ")));
              }
              return Empty.INSTANCE;
            });
  }

  private static long parseOption(String name, String text, ToLongFunction<String> parser) {
    try {
      return parser.applyAsLong(text);
    } catch (IllegalArgumentException e) {
      throw new LodestarException(
          ErrorCode.INVALID_ARGUMENT, "table option '" + name + "': " + e.getMessage(), e);
    }
  }

  private static CompletableFuture<Optional<String>> describeTtl(TableContext table, String text) {
    TableInfo info = table.getInfo();
    long millis = parseOption(TtlOptions.TTL, text, TtlOptions::parseMillis);
    long currentMillis = info.schema().getTtlMillis();
    if (millis == 0 || (currentMillis != 0 && millis >= currentMillis)) {
      return completedFuture(Optional.empty());
    }
    return new OffsetFinder(table)
        .findEndOffsets(IntStream.range(0, info.bucketCount()).boxed().toList())
        .handle(
            (end, failure) ->
                failure == null
                        && end.getOffsets().values().stream().allMatch(offset -> offset == 0)
                    ? Optional.empty()
                    : Optional.of(
                        (currentMillis == 0
                                ? "ttl=%1$s deletes every row of table '%2$s' that is not written again within %1$s"
                                : "ttl=%1$s at once deletes the rows of table '%2$s' that were last written more than %1$s ago")
                            .formatted(text, info.name())));
  }

  private static CompletableFuture<Optional<String>> describeRetention(
      TableContext table, String text, long currentMicros) {
    long retentionMicros =
        text == null || text.isEmpty()
            ? RetentionOption.FOREVER_MICROS
            : parseOption(RetentionOption.NAME, text, RetentionOption::parseMicros);
    if (retentionMicros >= currentMicros) {
      return completedFuture(Optional.empty());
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
            amount ->
                amount.map(
                    changes ->
                        "retention=%s permanently deletes history of table '%s': %s"
                            .formatted(text, table.getInfo().name(), changes)));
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
