package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CommandException;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.HealthProblem.Kind;
import io.lodestar.core.admin.UpgradeStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ControllerReadinessTest {
  private static final UUID CLUSTER_ID = new UUID(0, 1);

  @Test
  void waitsForLeaderAndAllReplicasButNotForBlobStore() {
    var statuses =
        new ArrayDeque<>(
            List.of(
                createStatus(Kind.NO_CONTROLLER),
                createStatus(Kind.NODES_DOWN),
                createStatus(Kind.CONTROLLER_UNDER_REPLICATED),
                createStatus(Kind.BLOB_STORE_DOWN)));

    ControllerReadiness.waitUntilReady(statuses::remove, CLUSTER_ID, Duration.ofMinutes(5));

    assertThat(statuses).isEmpty();
  }

  @Test
  void timeoutNamesProblemAndClusterId() {
    assertTimeout(() -> createStatus(Kind.NODES_DOWN), "NODES_DOWN");
  }

  @Test
  void failedStatusRequestStillReportsClusterId() {
    assertTimeout(
        () -> {
          throw new LodestarException(ErrorCode.UNAVAILABLE, "no seed answers");
        },
        "no seed answers");
  }

  private static void assertTimeout(Supplier<ClusterStatus> statuses, String expectedProblem) {
    assertThatThrownBy(
            () -> ControllerReadiness.waitUntilReady(statuses, CLUSTER_ID, Duration.ofMillis(1)))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll("after 1 ms", expectedProblem, "cluster.id = " + CLUSTER_ID);
  }

  private static ClusterStatus createStatus(Kind kind) {
    var problem = new HealthProblem(kind, kind.name(), List.of());
    return new ClusterStatus(
        CLUSTER_ID,
        1,
        1,
        List.of(),
        List.of(),
        kind.getHealth(),
        List.of(problem),
        List.of(),
        new UpgradeStatus(UpgradeStatus.State.CURRENT, 1, 1, ""));
  }
}
