package io.lodestar.client.internal.stream;

import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.core.stream.StreamRpcs.BucketOffsets;
import io.lodestar.core.stream.StreamRpcs.OffsetKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Asks the leader of each of several buckets for an offset, with one call per shard and retries.
 */
final class OffsetQuery {
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final TableContext table;
  private final EventLoop loop;
  private final OffsetKind kind;
  private final long timestampMicros;
  private final long deadlineNanos;
  private final SortedMap<Integer, BucketOffsets> answers = new TreeMap<>();
  private final CompletableFuture<SortedMap<Integer, BucketOffsets>> result =
      new CompletableFuture<>();
  private final Map<Integer, Long> termOffsets;
  private IntConsumer linkListener = unused -> {};
  private int activeCallCount;

  private OffsetQuery(
      TableContext table,
      OffsetKind kind,
      long timestampMicros,
      Map<Integer, Long> termOffsets,
      Duration timeout) {
    this.table = table;
    this.termOffsets = termOffsets;
    this.kind = kind;
    this.timestampMicros = timestampMicros;
    loop = table.getClient().getLoop();
    deadlineNanos = loop.getNanoTime() + timeout.toNanos();
  }

  /** Returns the answers of the leaders that were reached within {@code timeout}. */
  static CompletableFuture<SortedMap<Integer, BucketOffsets>> run(
      TableContext table,
      List<Integer> buckets,
      OffsetKind kind,
      long timestampMicros,
      Duration timeout) {
    return start(new OffsetQuery(table, kind, timestampMicros, Map.of(), timeout), buckets);
  }

  /** Like {@link #run} for a cut, and passes the ids of linked tables to {@code linkListener}. */
  static CompletableFuture<SortedMap<Integer, BucketOffsets>> findCutOffsets(
      TableContext table,
      List<Integer> buckets,
      long cutNumber,
      Duration timeout,
      IntConsumer linkListener) {
    var query = new OffsetQuery(table, OffsetKind.CUT, cutNumber, Map.of(), timeout);
    query.linkListener = linkListener;
    return start(query, buckets);
  }

  /** Finds the ends of the buckets of {@code position}, with the terms at its own offsets. */
  static CompletableFuture<SortedMap<Integer, BucketOffsets>> findEndsAndTerms(
      TableContext table, TablePosition position, Duration timeout) {
    return start(
        new OffsetQuery(table, OffsetKind.END, 0, position.getOffsets(), timeout),
        position.getBuckets());
  }

  private static CompletableFuture<SortedMap<Integer, BucketOffsets>> start(
      OffsetQuery query, List<Integer> buckets) {
    ClientContext client = query.table.getClient();
    Runnable abort = () -> query.result.completeExceptionally(ClientContext.newClosedException());
    client.addCloseListener(abort);
    query.result.whenComplete((unused, failure) -> client.removeCloseListener(abort));
    if (client.isClosed()) {
      abort.run();
    } else {
      query.activeCallCount++;
      query.loop.execute(() -> query.replaceCall(buckets, 0));
    }
    return query.result;
  }

  /** Ends one active call, and starts those that {@code buckets} still need. */
  private void replaceCall(List<Integer> buckets, int attemptCount) {
    LodestarException failure = table.getFailure();
    if (failure != null) {
      result.completeExceptionally(failure);
    }
    if (!result.isDone() && deadlineNanos - loop.getNanoTime() > 0) {
      Map<ShardAddress, List<Integer>> bucketsByLeader = new LinkedHashMap<>();
      List<Integer> unroutedBuckets = new ArrayList<>();
      for (int bucket : buckets) {
        if (table.hasRoute(bucket)) {
          bucketsByLeader
              .computeIfAbsent(table.getLeader(bucket), unused -> new ArrayList<>())
              .add(bucket);
        } else {
          unroutedBuckets.add(bucket);
        }
      }
      if (!unroutedBuckets.isEmpty()) {
        activeCallCount++;
        CompletableFuture.allOf(
                unroutedBuckets.stream()
                    .map(table::requestRoute)
                    .distinct()
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> replaceCall(unroutedBuckets, attemptCount));
      }
      bucketsByLeader.forEach((leader, group) -> callLeader(leader, group, attemptCount + 1));
    }
    if (--activeCallCount == 0) {
      result.complete(answers);
    }
  }

  private void callLeader(ShardAddress leader, List<Integer> buckets, int attemptCount) {
    activeCallCount++;
    Map<Integer, Long> requestedTerms = new TreeMap<>();
    buckets.forEach(bucket -> requestedTerms.computeIfAbsent(bucket, termOffsets::get));
    var request =
        new StreamRpcs.OffsetRequest(
            HistoryRpcs.TableReference.of(table.getInfo()),
            buckets,
            kind,
            timestampMicros,
            requestedTerms);
    table
        .getClient()
        .getRpc()
        .call(
            leader.address(),
            leader.shard(),
            StreamRpcs.FIND_OFFSETS,
            request,
            ATTEMPT_TIMEOUT_NANOS)
        .whenComplete(
            (response, failure) -> {
              List<Integer> remaining =
                  failure == null
                      ? handleResponse(leader, response)
                      : handleFailure(leader, buckets, RpcException.from(failure));
              if (remaining.isEmpty() || attemptCount == 1) {
                replaceCall(remaining, attemptCount);
              } else {
                loop.schedule(RETRY_DELAY_NANOS, () -> replaceCall(remaining, attemptCount));
              }
            });
  }

  private List<Integer> handleResponse(ShardAddress leader, StreamRpcs.OffsetResponse response) {
    response.linkedTableIds().forEach(linkListener::accept);
    List<Integer> remaining = new ArrayList<>();
    for (BucketOffsets answer : response.buckets()) {
      switch (answer.outcome()) {
        case FOUND, IN_HISTORY, IN_FUTURE, CUT_INVALID -> answers.put(answer.bucket(), answer);
        case UNVERIFIED, CUT_BLOCKED -> {
          answers.put(answer.bucket(), answer);
          remaining.add(answer.bucket());
        }
        case NOT_LEADER, UNKNOWN_BUCKET -> {
          if (answer.outcome() == StreamRpcs.Outcome.UNKNOWN_BUCKET) {
            table.requestRoutingRefresh();
          }
          table.reportNotLeader(answer.bucket(), leader.nodeId(), answer.leaderId());
          remaining.add(answer.bucket());
        }
      }
    }
    return remaining;
  }

  private List<Integer> handleFailure(
      ShardAddress leader, List<Integer> buckets, RpcException failure) {
    if (!failure.getError().isRetriable()) {
      result.completeExceptionally(ClientContext.convertFailure(failure));
      return List.of();
    }
    table.getClient().recordConnectionFailure(failure);
    buckets.forEach(bucket -> table.reportNotLeader(bucket, leader.nodeId(), NodeInfo.NO_NODE));
    table.requestRoutingRefresh();
    return buckets;
  }
}
