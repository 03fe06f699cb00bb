package io.lodestar.testkit.simulation.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.stream.NamedReaders;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A named reader's commit applies, but its response is lost. */
class ReaderCommitScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAppliesNoSecondTime(boolean hasLaterCommit) {
    var scenario = new Scenario(1);
    scenario.workload.writeToEveryBucket();
    NamedReaders readers = scenario.client.getTable().getReaders();
    NamedReaders otherReaders = scenario.otherClient.getTable().getReaders();
    String host = scenario.client.getClient().hostName();
    var isSent = new AtomicBoolean();
    scenario
        .network
        .getHost(host)
        .setFrameDelay(
            frame -> {
              isSent.compareAndSet(false, new String(frame, ISO_8859_1).contains("readers.commit"));
              return 0;
            });
    CompletableFuture<?> first = readers.commitOffsetsAsync("job", Map.of(0, 0L));
    scenario.simulation.runUntil("the commit is sent", Duration.ofSeconds(5), isSent::get);
    scenario.cluster.getNodes().forEach(node -> scenario.network.block(node.getHostName(), host));
    scenario.runMillis(100);
    assertThat(scenario.await(otherReaders.findOffsetsAsync("job")).getOffsets().get(0)).isZero();
    if (hasLaterCommit) {
      scenario.await(otherReaders.commitOffsetsAsync("job", Map.of(0, 1L)));
    }

    scenario.network.resetConnections(host, 1);
    scenario.network.heal();
    scenario.cluster.pollUntil("the first commit ends", first::isDone);

    assertThat(scenario.await(otherReaders.findOffsetsAsync("job")).getOffsets().get(0))
        .isEqualTo(hasLaterCommit ? 1 : 0);
    assertThat(first.isCompletedExceptionally()).isEqualTo(hasLaterCommit);
  }
}
