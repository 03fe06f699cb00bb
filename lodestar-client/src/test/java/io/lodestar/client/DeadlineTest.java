package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.FakeCluster.NodeState;
import io.lodestar.core.protocol.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How the client bounds its queues by time and by bucket. All durations are virtual. */
class DeadlineTest {
  private static final ClientConfig CONFIG =
      ClientConfig.of("node:1,node:2,node:3")
          .withRequestTimeout(Duration.ofSeconds(5))
          .withBufferBytes(8 << 20);

  private final FakeCluster cluster = new FakeCluster(1);
  private final Table table =
      await(Lodestar.connectToCluster(CONFIG, cluster, cluster).openTableAsync("items"));

  @Test
  void unsentWritesFailInTheirReserveAndLeaveNoGap() {
    await(write(table, 0));
    cluster.setNodeState(1, NodeState.PAUSED);
    Table handle = table.withRequestTimeout(Duration.ofSeconds(1));
    var results = LongStream.range(1, 20_000).mapToObj(id -> write(handle, id)).toList();
    var last = write(table, 20_000);

    assertThat(cluster.runUntil(results.get(19_998)::isDone))
        .isBetween(Duration.ofMillis(500), Duration.ofMillis(600));
    cluster.setNodeState(1, NodeState.UP);
    await(last);

    int sentCount = cluster.appliedIds.size() - 2;
    assertThat(sentCount).isBetween(1000, 10_000);
    assertThat(cluster.appliedIds).isSorted().endsWith((long) sentCount, 20_000L);
    assertThat(results.subList(0, sentCount)).allMatch(result -> result.join().isApplied());
    assertThat(results.subList(sentCount, results.size()))
        .allMatch(result -> awaitFailure(result).getCode() == ErrorCode.UNAVAILABLE);
    assertThat(awaitFailure(results.get(sentCount)))
        .hasMessageContaining("cannot serve the request within its timeout of 1000 ms");
  }

  @Test
  void unsentLookupsFailInTheirReserve() {
    await(table.lookupRowAsync(Row.of("id", 0)));
    cluster.setNodeState(1, NodeState.PAUSED);
    Table handle = table.withRequestTimeout(Duration.ofSeconds(1));
    var results =
        LongStream.range(0, 3000).mapToObj(id -> handle.lookupRowAsync(Row.of("id", id))).toList();

    cluster.runFor(Duration.ofMillis(700));
    assertThat(awaitFailure(results.get(2999)).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.setNodeState(1, NodeState.UP);
    assertThat(await(results.get(0))).isPresent();
  }

  @Test
  void writeUsesItsWholeTimeoutToFindALeader() {
    cluster.leaderId = 0;
    var result = write(table.withRequestTimeout(Duration.ofSeconds(1)), 0);
    cluster.runFor(Duration.ofMillis(800));
    cluster.leaderId = 2;
    assertThat(await(result).isApplied()).isTrue();
  }

  @Test
  void refusedWriteWithAShortTimeoutFailsBehindOthersAndNeverApplies() {
    cluster.writeRefusals = () -> Refusal.NOT_READY;
    var first = write(table, 0);
    var middle = write(table.withRequestTimeout(Duration.ofMillis(200)), 1);
    var last = write(table, 2);

    assertThat(cluster.runUntil(middle::isDone)).isLessThanOrEqualTo(Duration.ofMillis(300));
    assertThat(awaitFailure(middle).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.writeRefusals = () -> null;
    assertThat(List.of(await(first), await(last))).allMatch(WriteResult::isApplied);
    assertThat(cluster.appliedIds).containsExactly(0L, 2L);
  }

  @Test
  void timeoutOfAHandleIsAtMostThatOfItsClient() {
    assertThatThrownBy(() -> table.withRequestTimeout(Duration.ofSeconds(6)))
        .hasMessageContaining("timeout=PT6S is outside 1 ms..PT5S");
  }

  @Test
  void refusedWritesLeaveBufferSpaceForLookups() {
    cluster.writeRefusals = () -> Refusal.OVERLOADED;
    var results = LongStream.range(0, 60_000).mapToObj(id -> write(table, id)).toList();
    assertThat(awaitFailure(results.get(59_999))).hasMessageContaining("buffer");

    assertThat(await(table.lookupRowAsync(Row.of("id", 1)))).isPresent();
    assertThat(results.get(0)).isNotDone();
  }

  @Test
  void refusedKeyedWritesAreSentAboutOnceAndResumeTogether() {
    cluster.writeRefusals = () -> Refusal.OVERLOADED;
    var results =
        LongStream.range(0, 2000)
            .mapToObj(id -> table.writeAsync(Write.upsert(Row.of("id", id)), "order-" + id))
            .toList();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.writeCountsPerFrame.stream().mapToInt(count -> count).sum())
        .as("transmissions")
        .isBetween(2000, 2500);

    cluster.writeRefusals = () -> null;
    assertThat(cluster.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone)))
        .isLessThan(Duration.ofMillis(300));
    assertThat(cluster.appliedIds).hasSize(2000).doesNotHaveDuplicates();
  }

  @Test
  void queueWithoutAReachableReplicaResumesAsSoonAsOneAnswers() {
    await(write(table, 0));
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.setNodeState(nodeId, NodeState.PAUSED));
    var result = write(table, 1);
    cluster.runFor(Duration.ofMillis(4500));

    cluster.leaderId = 2;
    cluster.setNodeState(2, NodeState.UP);
    assertThat(cluster.runUntil(result::isDone)).isLessThan(Duration.ofMillis(1));
    assertThat(result.join().isApplied()).isTrue();
  }

  private static CompletableFuture<WriteResult> write(Table target, long id) {
    return target.writeAsync(Write.upsert(Row.of("id", id)));
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.runUntil(future::isDone);
    return future.join();
  }

  private LodestarException awaitFailure(CompletableFuture<?> future) {
    return (LodestarException) await(future.handle((result, cause) -> cause));
  }
}
