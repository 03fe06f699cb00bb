package io.lodestar.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.UpgradeStatus;
import io.lodestar.core.metadata.NodeInfo;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar node}. */
@Command(name = "node", description = "Lists, drains and removes nodes, and confirms their disks.")
public final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Command(
      name = "list",
      description = "Lists the nodes. Conditions that need an operator go to standard error.")
  int listNodes(@Mixin ClientOptions clientOptions, @Mixin OutputOptions output) {
    ClusterStatus status;
    try (Lodestar client = clientOptions.connect()) {
      status = client.getAdmin().getClusterStatus();
    }
    try (ResultPrinter printer =
        output.openPrinter(
            "id",
            "address",
            "rack",
            "state",
            "live",
            "slow",
            "controller",
            "replicas",
            "leaders",
            "recovering",
            "disk_free_bytes",
            "release",
            "cluster_version",
            "upgrade")) {
      for (NodeStatus node : status.nodes()) {
        printer.print(
            node.node().id(),
            node.node().address().toString(),
            node.node().rack(),
            node.state().name().toLowerCase(Locale.ROOT),
            node.live(),
            node.slow(),
            describeControllerRole(status, node),
            node.replicaCount(),
            node.leaderCount(),
            node.recoveringCount(),
            node.live() ? node.diskFreeBytes() : null,
            node.release() == null ? null : node.release().name(),
            status.upgrade().clusterVersion(),
            status.upgrade().state().name().toLowerCase(Locale.ROOT));
      }
    }
    PrintStream errors = output.getStreams().err();
    if (status.upgrade().state() != UpgradeStatus.State.CURRENT) {
      errors.println("upgrade: " + status.upgrade().message());
    }
    if (status.health() != ClusterHealth.HEALTHY) {
      errors.println("health: " + status.health().name().toLowerCase(Locale.ROOT));
      status.problems().forEach(problem -> errors.println("warning: " + problem.formatText()));
      status.advice().forEach(advice -> errors.println("advice: " + advice));
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "drain",
      description = "Moves all replicas off a node, and waits until it has none.")
  int drainNode(
      @Parameters(paramLabel = "ID") int nodeId,
      @Option(names = "--no-wait", description = "Returns once the drain has started.")
          boolean noWait,
      @Option(names = "--cancel", description = "Returns a draining node to service.")
          boolean cancel,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (Lodestar client = clientOptions.connect()) {
      if (cancel) {
        client.getAdmin().cancelDrain(nodeId);
      } else {
        client.getAdmin().drainNode(nodeId);
        if (!noWait) {
          waitUntilDrained(client.getAdmin()::getClusterStatus, nodeId, output.getStreams().err());
        }
      }
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "confirm-disk",
      description =
          "States that a rebooted node's disk is the original, so that its replicas stop waiting for nodes that are down. Never use it for a restored copy.")
  int confirmDisk(
      @Parameters(paramLabel = "ID") int nodeId,
      @Option(
              names = "--force",
              description =
                  "Also accepts an original that counts as old because a copy of it has run, and continues buckets that conflict with history from its end. Their untiered writes are lost.")
          boolean isForced,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOptions output) {
    try (Lodestar client = clientOptions.connect()) {
      boolean wasUnproven =
          isForced
              ? client.getAdmin().forceConfirmDisk(nodeId)
              : client.getAdmin().confirmDisk(nodeId);
      String outcome = wasUnproven ? "is confirmed" : "needs no confirmation";
      output.getStreams().err().println("The disk of node " + nodeId + " " + outcome + ".");
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "remove",
      description = "Drains a node and removes it from the cluster. Its process exits.")
  int removeNode(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "Several only with --lost.")
          List<Integer> nodeIds,
      @Option(
              names = "--lost",
              description =
                  "Declares that the nodes and their disks will never return, so that no bucket waits for them. If writes can be lost, it only prints a plan. If another node has only rebooted, use confirm-disk first.")
          boolean lost,
      @Option(
              names = "--confirm",
              paramLabel = "PLAN",
              description = "Applies the plan that --lost has printed, unless it has changed.")
          @Nullable String planId,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOptions output)
      throws InterruptedException {
    checkArgument(lost || planId == null, "--confirm needs --lost");
    checkArgument(lost || nodeIds.size() == 1, "only --lost takes several nodes, not %s", nodeIds);
    try (Lodestar client = clientOptions.connect()) {
      Admin admin = client.getAdmin();
      if (lost) {
        declareLost(admin, admin.planLoss(nodeIds), planId, output);
      } else {
        int nodeId = nodeIds.getFirst();
        admin.drainNode(nodeId);
        waitUntilDrained(admin::getClusterStatus, nodeId, output.getStreams().err());
        admin.removeNode(nodeId);
      }
    }
    nodeIds.forEach(nodeId -> output.getStreams().err().println("Removed node " + nodeId + "."));
    if (lost) {
      output
          .getStreams()
          .err()
          .println(
              "Once every bucket has a leader, run 'lodestar transaction list': transactions in doubt hold their rows.");
    }
    return ExitCodes.SUCCESS;
  }

  private static void declareLost(
      Admin admin, LossPlan plan, @Nullable String confirmedId, OutputOptions output) {
    LossPlanPrinter.printPlan(plan, output);
    if (plan.needsConfirmation() && !plan.id().equals(confirmedId)) {
      throw new CommandException(
          "%snothing was changed. Save this plan, and add --confirm %s to apply it"
              .formatted(
                  confirmedId == null ? "" : "the plan is no longer " + confirmedId + ", so ",
                  plan.id()));
    }
    int pendingCount = admin.applyLossPlan(plan);
    if (pendingCount > 0) {
      throw new CommandException(
          "the nodes are declared lost, but %d buckets are not reset yet; repeat the command once the controller has a leader and all other nodes run"
              .formatted(pendingCount));
    }
  }

  static void waitUntilDrained(Supplier<ClusterStatus> statuses, int nodeId, PrintStream progress)
      throws InterruptedException {
    String previousLine = "";
    while (true) {
      ClusterStatus status = statuses.get();
      NodeStatus node =
          status.nodes().stream()
              .filter(member -> member.node().id() == nodeId)
              .findAny()
              .orElse(null);
      int replicaCount = node == null ? 0 : node.replicaCount() + (node.controller() ? 1 : 0);
      // Without the controller, the status comes from metadata of any age.
      boolean isCurrent = status.controllerLeaderId() != NodeInfo.NO_NODE;
      if (isCurrent && replicaCount == 0) {
        return;
      }
      if (isCurrent && node != null && node.state() != NodeState.DRAINING) {
        throw new CommandException("the drain of node " + nodeId + " was cancelled");
      }
      String line =
          ("Node "
                  + nodeId
                  + " has "
                  + (isCurrent ? replicaCount : "an unknown number of")
                  + " replicas left. "
                  + String.join(" ", status.warnings()))
              .strip();
      if (!line.equals(previousLine)) {
        progress.println(line);
        previousLine = line;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static String describeControllerRole(ClusterStatus status, NodeStatus node) {
    if (node.node().id() == status.controllerLeaderId()) {
      return "leader";
    }
    return node.controller() ? "follower" : "none";
  }
}
