package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention has expired changes that the hot logs still have. */
class ExpiredStreamScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamsStartAtEarliestOffsetOrFail(boolean isBlobStoreDown) {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    TableInfo info = scenario.workload.getTable();
    Lodestar client = scenario.cluster.startClient(SimulatedCluster.TIMEOUT).client();
    Table table = scenario.await(client.openTableAsync(info.name()));
    scenario.await(
        scenario
            .workload
            .getAdminClient()
            .getAdmin()
            .setTableOptionsAndExpireHistoryAsync(info.name(), Map.of("retention", "1s")));
    scenario.runMillis(10_000);
    int bucket = GroupIds.getBucket(scenario.groupId);
    long earliestOffset =
        new BlobChecker(scenario.cluster, info).getHead().earliestOffsets()[bucket];
    assertThat(earliestOffset).isPositive();
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> isBlobStoreDown);

    for (StreamStart start :
        List.of(StreamStart.EARLIEST, new StreamStart.AtOffsets(Map.of(bucket, earliestOffset)))) {
      ChangeStream stream =
          scenario.await(table.openStreamAsync(StreamOptions.DEFAULT.withStart(start)));
      assertThat(stream.getPositions().getOffsets().get(bucket)).isEqualTo(earliestOffset);
    }
    for (StreamStart start :
        List.of(
            new StreamStart.AtTime(Instant.EPOCH),
            new StreamStart.AtOffsets(Map.of(bucket, earliestOffset - 1)))) {
      CompletableFuture<ChangeStream> stream =
          table.openStreamAsync(
              StreamOptions.DEFAULT.withStart(start).withBuckets(List.of(bucket)));
      scenario.cluster.pollUntil("the stream opens or fails", stream::isDone);
      assertThatThrownBy(stream::join)
          .hasMessageContaining("retention has removed its history below offset " + earliestOffset);
    }

    // The runbook's recovery from the loss of the blob store needs the expired changes.
    ChangeStream recovery =
        scenario.await(
            table.openStreamAsync(
                StreamOptions.DEFAULT
                    .withStart(new StreamStart.AtOffsets(Map.of(bucket, earliestOffset - 1)))
                    .withIncludeExpired(true)));
    assertThat(recovery.getPositions().getOffsets().get(bucket)).isEqualTo(earliestOffset - 1);
  }
}
