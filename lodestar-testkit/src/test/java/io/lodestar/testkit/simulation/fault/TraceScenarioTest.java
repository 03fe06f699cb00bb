package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.TraceListener;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test slows one component, and expects the trace to name it. */
class TraceScenarioTest {
  private static final Duration DELAY = Duration.ofMillis(20);

  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void stopLoad() {
    scenario.stopLoad();
    scenario.runMillis(1000);
  }

  @Test
  void namesTheLeadersDisk() {
    scenario.awaitLeader().getHost().setIoLatency(DELAY);
    assertLongestStage(traceRequest(/* isWrite= */ true), RequestStage.FSYNC);
  }

  @Test
  void namesTheFollowersDisks() {
    scenario.listFollowers().forEach(node -> node.getHost().setIoLatency(DELAY));
    assertLongestStage(traceRequest(/* isWrite= */ true), RequestStage.PEERS);
  }

  @Test
  void namesTheConfirmationOfLeadership() {
    scenario.listFollowers().forEach(node -> node.getHost().setFrameDelay(_ -> DELAY.toNanos()));
    assertLongestStage(traceRequest(/* isWrite= */ false), RequestStage.CONFIRMATION);
  }

  @Test
  void namesTheClientsNetwork() {
    scenario
        .network
        .getHost(scenario.client.getClient().hostName())
        .setFrameDelay(_ -> DELAY.toNanos());
    assertLongestStage(traceRequest(/* isWrite= */ false), RequestStage.NETWORK);
    assertLongestStage(traceRequest(/* isWrite= */ true), RequestStage.NETWORK);
  }

  @Test
  void countsAnUnansweredTransmissionAsTheClients() {
    scenario.awaitLeader().getProcess().pause();
    assertLongestStage(traceRequest(/* isWrite= */ true), RequestStage.CLIENT);
  }

  private static void assertLongestStage(RequestTrace trace, RequestStage expected) {
    assertThat(Arrays.stream(RequestStage.values()).max(Comparator.comparingLong(trace::getNanos)))
        .as("%s", trace)
        .contains(expected);
    assertThat(trace.getNanos(expected)).isGreaterThan(DELAY.toNanos() / 10);
  }

  /** Also checks that the stages add up to the latency. */
  private RequestTrace traceRequest(boolean isWrite) {
    Table table = scenario.client.getTable();
    RowBuilder key = new RowBuilder(table.getSchema());
    key.set("shop", KEY.shop()).set("item", KEY.item());
    var callback = new TracedCallback();
    RequestBuffer requests = table.newRequestBuffer();
    if (isWrite) {
      requests.addDelete(key, List.of(), callback);
    } else {
      requests.addLookup(key, callback);
    }
    long startNanos = scenario.simulation.getNanoTime();
    requests.submit();
    long endNanos = scenario.await(callback.endNanos);

    assertThat(callback.traces).hasSize(1);
    // The trace ends with its own frame, which can arrive just before that of the outcome.
    assertThat(endNanos - startNanos - callback.traces.getFirst().getTotalNanos())
        .isBetween(0L, Duration.ofMillis(1).toNanos());
    return callback.traces.getFirst();
  }

  private final class TracedCallback implements WriteCallback, LookupCallback, TraceListener {
    final List<RequestTrace> traces = new ArrayList<>();
    final CompletableFuture<Long> endNanos = new CompletableFuture<>();

    @Override
    public void onTrace(RequestTrace trace) {
      assertThat(endNanos).isNotDone();
      traces.add(trace);
    }

    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      onNoRow(bucket);
    }

    @Override
    public void onRow(RowReader row, int bucket, long version) {
      onNoRow(bucket);
    }

    @Override
    public void onNoRow(int bucket) {
      endNanos.complete(scenario.simulation.getNanoTime());
    }

    @Override
    public void onFailure(LodestarException failure) {
      endNanos.completeExceptionally(failure);
    }
  }
}
