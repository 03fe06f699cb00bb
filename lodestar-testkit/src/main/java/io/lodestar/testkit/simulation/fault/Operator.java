package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.rpc.Empty;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows "Confirm a disk" and "Declare a node lost" in {@code docs/operations/runbook.md}. It
 * knows which machines are destroyed, and learns everything else from the status, as {@code
 * lodestar node list} shows it.
 */
final class Operator {
  private static final Logger logger = LoggerFactory.getLogger(Operator.class);

  /** How long a leader takes to notice that it has no quorum, and to report that. */
  private static final Duration STATUS_DELAY = Duration.ofSeconds(4);

  private static final Pattern RESET_ADVICE = Pattern.compile("of the lost nodes \\[(\\d+)");

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Lodestar client;
  private final List<LossPlan> plans = new ArrayList<>();

  Operator(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    client = cluster.startClient(SimulatedCluster.TIMEOUT).client();
  }

  /** Returns the plans that this operator has tried to apply. */
  List<LossPlan> getPlans() {
    return plans;
  }

  /** Waits until the status shows every running node that has joined the cluster as live. */
  void awaitSurvivors() {
    cluster.pollUntil(
        "the status lists every survivor",
        () -> {
          List<Integer> liveIds =
              fetchStatus().nodes().stream()
                  .filter(NodeStatus::live)
                  .map(listed -> listed.node().id())
                  .toList();
          return cluster.getNodes().stream()
              .filter(node -> node.findMetadata().isPresent())
              .allMatch(node -> liveIds.contains(node.getId()));
        });
  }

  /**
   * Declares each listed node lost whose machine is destroyed, and adds nodes until {@code
   * replicaCount} can take replicas. A later status may call for more of both.
   */
  void repairCluster(int replicaCount) {
    List<NodeStatus> listedNodes = fetchStatus().nodes();
    List<SimulatedNode> usableNodes = new ArrayList<>(cluster.getNodes());
    usableNodes.removeIf(SimulatedNode::isRemoved);
    for (NodeStatus listed : listedNodes) {
      SimulatedNode node = cluster.getNode(listed.node().id());
      if (node.isRemoved()) {
        declareLost(node);
        cluster.makeAllNodesSeeds();
      } else if (listed.state() == NodeState.DRAINING) {
        usableNodes.remove(node);
      }
    }
    for (int nodeCount = usableNodes.size(); nodeCount < replicaCount; nodeCount++) {
      cluster.addNode();
    }
  }

  /** Repeats {@link #repairCluster} until every group has {@code replicaCount} replicas. */
  void restoreReplication(int replicaCount) {
    cluster.pollUntil(
        "every group has " + replicaCount + " replicas again",
        () -> {
          repairCluster(replicaCount);
          repeatDeclarationIfAdvised();
          return cluster.isFullyReplicated(replicaCount);
        });
  }

  /** Confirms the disks that the status suggests, until it has no warning. */
  void confirmDisks() {
    cluster.pollUntil(
        "confirmed disks end the outage",
        () -> {
          cluster.getSimulation().runFor(STATUS_DELAY);
          List<String> warnings = fetchStatus().warnings();
          for (SimulatedNode node : cluster.getNodes()) {
            if (warnings.toString().contains("confirm-disk " + node.getId() + "'")) {
              logger.info("Confirming the disk of {}", node);
              workload.await(
                  "the disk is confirmed", client.getAdmin().confirmDiskAsync(node.getId()));
            }
          }
          return warnings.isEmpty();
        });
  }

  /** Confirms the plan for {@code node}, and plans again if that has changed meanwhile. */
  void declareLost(SimulatedNode node) {
    logger.info("Declaring {} lost", node);
    List<Integer> nodeIds = List.of(node.getId());
    cluster.pollUntil(
        node + " is declared lost",
        () -> {
          LossPlan plan =
              workload.await(
                  "the loss is planned",
                  getContext(client).call(LossRpcs.PLAN_LOSS, new LossRpcs.PlanLoss(nodeIds)));
          plans.add(plan);
          var request = new LossRpcs.ApplyPlan(nodeIds, plan.id());
          try {
            workload.await(
                "the plan is applied",
                getContext(client).callMutation(LossRpcs.APPLY_PLAN, _ -> request));
            return true;
          } catch (CompletionException e) {
            if (e.toString().contains("review it again")) {
              return false;
            }
            throw e;
          }
        });
  }

  /** A reset is left over if a node was down during the declaration. */
  void repeatDeclarationIfAdvised() {
    Matcher advice = RESET_ADVICE.matcher(fetchStatus().advice().toString());
    if (advice.find()) {
      declareLost(cluster.getNode(Integer.parseInt(advice.group(1))));
    }
  }

  private ClusterStatus fetchStatus() {
    return workload.await(
        "the status is known",
        getContext(client).call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
  }
}
