package io.lodestar.cli.cluster;

import io.lodestar.cli.CommandException;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.HealthProblem.Kind;
import io.lodestar.launcher.Polling;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Waits until a new cluster tolerates the loss of a seed. Seeds that have only joined cannot elect
 * a controller without the others, because an empty replica needs an answer from every member.
 */
final class ControllerReadiness {
  private static final Set<Kind> BLOCKING_KINDS =
      Set.of(Kind.NO_CONTROLLER, Kind.CONTROLLER_UNDER_REPLICATED, Kind.NODES_DOWN);

  private ControllerReadiness() {}

  /**
   * Returns once the controller has a leader, and all nodes are live with a caught-up replica.
   *
   * @throws CommandException after {@code timeout}, with {@code clusterId} and the last problems
   */
  static void waitUntilReady(Supplier<ClusterStatus> statuses, UUID clusterId, Duration timeout) {
    var problems = new AtomicReference<>("");
    boolean isReady =
        Polling.pollUntil(
            timeout,
            () -> {
              problems.set(describeProblems(statuses));
              return "".equals(problems.get());
            });
    if (!isReady) {
      throw new CommandException(
          ("the cluster exists, but its controller is not ready on all seeds after %d ms. %s"
                  + " Add 'cluster.id = %s' to the settings of every node, start the seeds that"
                  + " are down, and check 'lodestar node list'.")
              .formatted(timeout.toMillis(), problems.get(), clusterId));
    }
  }

  /** Returns an empty string if the controller is ready. */
  private static String describeProblems(Supplier<ClusterStatus> statuses) {
    try {
      return statuses.get().problems().stream()
          .filter(problem -> BLOCKING_KINDS.contains(problem.kind()))
          .map(HealthProblem::message)
          .collect(Collectors.joining(" "));
    } catch (LodestarException e) {
      return "The status request failed: " + e.getMessage() + ".";
    }
  }
}
