package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.UpgradeStatus;
import io.lodestar.core.metadata.NodeInfo;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DrainWaitTest {
  @Test
  void onlyTheControllersStatusEndsTheWait() throws InterruptedException {
    var statuses =
        new ArrayDeque<>(
            List.of(createStatusWithoutNodes(NodeInfo.NO_NODE), createStatusWithoutNodes(1)));
    var progress = new ByteArrayOutputStream();

    NodeCommand.waitUntilDrained(
        statuses::remove, 4, new PrintStream(progress, true, StandardCharsets.UTF_8));

    assertThat(statuses).isEmpty();
    assertThat(progress.toString(StandardCharsets.UTF_8)).contains("an unknown number of replicas");
  }

  private static ClusterStatus createStatusWithoutNodes(int controllerLeaderId) {
    return new ClusterStatus(
        new UUID(0, 1),
        1,
        controllerLeaderId,
        List.of(),
        List.of(),
        ClusterHealth.HEALTHY,
        List.of(),
        List.of(),
        new UpgradeStatus(UpgradeStatus.State.CURRENT, 1, 1, ""));
  }
}
