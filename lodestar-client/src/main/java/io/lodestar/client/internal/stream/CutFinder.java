package io.lodestar.client.internal.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.core.stream.StreamRpcs.BucketOffsets;
import io.lodestar.core.stream.StreamRpcs.OffsetKind;
import io.lodestar.core.stream.StreamRpcs.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a cut: a position in each of some tables that has every transaction whole or not at all,
 * and every write that was acknowledged before the call. See
 * docs/reference/formats/transactions.md.
 */
public final class CutFinder {
  /**
   * The result of {@link #findLinkedCut}.
   *
   * @param linkedTableIds if all of these are among the cut's tables, so are all tables of its
   *     transactions
   */
  public record LinkedCut(List<TablePosition> positions, Set<Integer> linkedTableIds) {}

  private final List<TableContext> tables;
  private final boolean needsLinks;
  private final Set<Integer> linkedTableIds = new TreeSet<>();
  private final EventLoop loop;
  private final Duration timeout;
  private final long deadlineNanos;

  private CutFinder(List<TableContext> tables, boolean needsLinks) {
    this.needsLinks = needsLinks;
    this.tables = List.copyOf(tables);
    loop = tables.get(0).getClient().getLoop();
    timeout = tables.get(0).getClient().getConfig().requestTimeout();
    deadlineNanos = loop.getNanoTime() + timeout.toNanos();
  }

  /**
   * Returns the exclusive end offsets of each of {@code tables}, which one client has opened. It
   * may be called from any thread, and its future fails with {@link LodestarException}.
   */
  public static CompletableFuture<List<TablePosition>> findCut(List<TableContext> tables) {
    return tables.isEmpty()
        ? completedFuture(List.of())
        : new CutFinder(tables, /* needsLinks= */ false).startAttempt();
  }

  /** Like {@link #findCut}, for at least one table. */
  public static CompletableFuture<LinkedCut> findLinkedCut(List<TableContext> tables) {
    var finder = new CutFinder(tables, /* needsLinks= */ true);
    return finder
        .startAttempt()
        .thenApply(positions -> new LinkedCut(positions, finder.linkedTableIds));
  }

  private CompletableFuture<List<TablePosition>> startAttempt() {
    return queryTables(OffsetKind.END, 0)
        .thenCompose(
            ends -> {
              long cutNumber =
                  streamAnswers(ends).mapToLong(BucketOffsets::cutNumber).max().orElseThrow();
              // A bucket applies its part of a transaction in one entry.
              return cutNumber == StreamRpcs.NO_CUT_NUMBER
                      || (!needsLinks && streamAnswers(ends).count() == 1)
                  ? completedFuture(toPositions(ends))
                  : queryTables(OffsetKind.CUT, cutNumber).thenCompose(this::finishAttempt);
            });
  }

  private CompletableFuture<List<TablePosition>> finishAttempt(
      List<SortedMap<Integer, BucketOffsets>> answers) {
    if (streamAnswers(answers).allMatch(answer -> answer.outcome() == Outcome.FOUND)) {
      return completedFuture(toPositions(answers));
    } else if (deadlineNanos - loop.getNanoTime() > 0) {
      return startAttempt();
    }
    throw newTimeoutException("slow transactions have invalidated each attempt");
  }

  private CompletableFuture<List<SortedMap<Integer, BucketOffsets>>> queryTables(
      OffsetKind kind, long cutNumber) {
    Duration remaining = Duration.ofNanos(deadlineNanos - loop.getNanoTime());
    List<CompletableFuture<SortedMap<Integer, BucketOffsets>>> queries = new ArrayList<>();
    for (TableContext table : tables) {
      List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
      var query =
          kind == OffsetKind.CUT
              ? OffsetQuery.findCutOffsets(
                  table, buckets, cutNumber, remaining, linkedTableIds::add)
              : OffsetQuery.run(table, buckets, kind, 0, remaining);
      queries.add(query.thenApply(answers -> checkAnswers(table, buckets, answers)));
    }
    return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> queries.stream().map(CompletableFuture::join).toList());
  }

  private SortedMap<Integer, BucketOffsets> checkAnswers(
      TableContext table, List<Integer> buckets, SortedMap<Integer, BucketOffsets> answers) {
    for (int bucket : buckets) {
      BucketOffsets answer = answers.get(bucket);
      if (answer == null) {
        throw OffsetFinder.newNoLeaderException(table, bucket, timeout.toMillis());
      } else if (answer.outcome() == Outcome.CUT_BLOCKED) {
        throw newTimeoutException(
            String.format(
                "bucket %d of table '%s' waits for %s",
                bucket, table.getInfo().name(), answer.blocker()));
      }
    }
    return answers;
  }

  private LodestarException newTimeoutException(String reason) {
    return new LodestarException(
        ErrorCode.UNAVAILABLE, "no cut was found within " + timeout.toMillis() + " ms: " + reason);
  }

  private List<TablePosition> toPositions(List<SortedMap<Integer, BucketOffsets>> answers) {
    return IntStream.range(0, tables.size())
        .mapToObj(
            index ->
                new OffsetFinder(tables.get(index))
                    .toPosition(answers.get(index), BucketOffsets::offset))
        .toList();
  }

  private static Stream<BucketOffsets> streamAnswers(
      List<SortedMap<Integer, BucketOffsets>> answers) {
    return answers.stream().flatMap(table -> table.values().stream());
  }
}
