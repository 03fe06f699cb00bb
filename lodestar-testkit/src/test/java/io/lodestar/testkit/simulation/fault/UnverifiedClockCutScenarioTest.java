package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.lodestar.client.RestoreOptions;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.cut.PublishedCut;
import io.lodestar.history.metadata.Head;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cuts of a controller that knows only a lower bound of the cluster time. */
class UnverifiedClockCutScenarioTest extends BasketScenario {
  private Instant loadTime;

  @BeforeEach
  void restartWithDisagreeingClocksBeforeTheLastCut() {
    startCluster(Map.of());
    startLoad();
    runSeconds(3);
    loadTime = Timestamps.toInstant(simulation.getTrueTimeMicros());
    cluster.getBlobs().setFaultInjector((_, location) -> location.contains("/cuts/"));
    runSeconds(2);
    stopLoad();
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getHost().setClockOffset(Duration.ofMinutes(1 - node.getId()));
      node.start();
    }
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.awaitHealthy();
  }

  @Test
  void publishedCutIsNotEarlierThanItsChanges() {
    PublishedCut cut = awaitCutOfAllChanges(inventory, orders);

    Head head = getHead(orders.getInfo());
    assertThat(cut.getMaxTimestamp(head))
        .isBetween(getLastTimestamp(head), simulation.getTrueTimeMicros());
    cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ZERO));
    runSeconds(3);
    assertThat(sumTieredStock(cluster, restoreOrders(loadTime))).isBetween(1L, 3 * appliedCount);
  }

  @Test
  void restoredTableHasNoCutBeforeItsChanges() {
    TableInfo copy = restoreOrders(/* asOf= */ null);

    assertThat(Instant.parse(copy.options().get(TableInfo.RESTORED_CUT_OPTION)))
        .isAfterOrEqualTo(Timestamps.toInstant(getLastTimestamp(getHead(copy))));
  }

  private TableInfo restoreOrders(Instant asOf) {
    var options =
        new RestoreOptions(asOf, 0, /* tieredOnly= */ false, /* skipsOldHistory= */ false);
    return await(admin.restoreTableAsync("copy", "orders", options));
  }

  private Head getHead(TableInfo table) {
    return new BlobChecker(cluster, table).getHead();
  }

  private static long getLastTimestamp(Head head) {
    return Longs.max(head.tiered().timestamps());
  }
}
