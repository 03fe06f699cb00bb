package io.lodestar.check.fault;

import io.lodestar.client.Admin;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.event.Event.DeclaredLoss;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.EventLog;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Does what an operator does for a local cluster: monitors, restarts and replaces its nodes. */
final class ClusterOperator {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final ProcessCluster cluster;
  private final EventLog log;
  private final Set<Integer> lostNodeIds = new HashSet<>();
  private final HttpClient httpClient =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();

  ClusterOperator(ProcessCluster cluster, EventLog log) {
    this.cluster = cluster;
    this.log = log;
  }

  /** Returns the nodes that have not been declared lost. */
  List<LocalNode> getMembers() {
    return cluster.getNodes().stream().filter(node -> !lostNodeIds.contains(node.getId())).toList();
  }

  Lodestar connectToCluster() {
    return Lodestar.connectToCluster(
        ClientConfig.of(cluster.getServers()).withRequestTimeout(READY_TIMEOUT));
  }

  int findControllerLeader() {
    var leaderId = new AtomicInteger();
    try (var client = connectToCluster()) {
      Polling.waitUntil(
          "the controller has a leader",
          READY_TIMEOUT,
          () -> {
            leaderId.set(client.getAdmin().getClusterStatus().controllerLeaderId());
            return leaderId.get() != NodeInfo.NO_NODE;
          });
    }
    return leaderId.get();
  }

  void confirmDisks(List<Integer> nodeIds) {
    try (var client = connectToCluster()) {
      waitUntilLive(client.getAdmin(), nodeIds);
      nodeIds.forEach(nodeId -> confirmDisk(client.getAdmin(), nodeId));
    }
  }

  /** Follows the runbook for a node that is down and never returns. */
  void replaceLostNode(int nodeId) {
    lostNodeIds.add(nodeId);
    log.addEvent(new DeclaredLoss(log.getNanos()));
    try (var client = connectToCluster()) {
      waitUntilLive(client.getAdmin(), getMembers().stream().map(LocalNode::getId).toList());
      client.getAdmin().removeLostNode(nodeId);
    }
    cluster.replaceSeed(nodeId, cluster.addNode());
  }

  void restartExitedNodes() {
    for (LocalNode node : getMembers()) {
      if (!node.isRunning()) {
        log.addEvent(
            new Failure(
                "node " + node.getId(), log.getNanos(), false, "exited:\n" + node.readLogTail()));
        cluster.startNode(node.getId());
      }
    }
  }

  /** The load's new tables make a node unready for a moment, so each must be ready only once. */
  void waitUntilReady() {
    List<LocalNode> unreadyNodes = new ArrayList<>(getMembers());
    Polling.waitUntil(
        "all nodes are ready",
        READY_TIMEOUT,
        () -> {
          restartExitedNodes();
          unreadyNodes.removeIf(this::isReady);
          return unreadyNodes.isEmpty();
        });
  }

  private boolean isReady(LocalNode node) {
    var request =
        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + "/ready"))
            .timeout(Duration.ofSeconds(5))
            .build();
    return httpClient
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }

  private void confirmDisk(Admin admin, int nodeId) {
    try {
      admin.confirmDisk(nodeId);
    } catch (LodestarException e) {
      log.addEvent(new Failure("confirm-disk", log.getNanos(), false, e.toString()));
    }
  }

  private static void waitUntilLive(Admin admin, List<Integer> nodeIds) {
    Polling.waitUntil(
        "exactly the nodes " + nodeIds + " are listed as up",
        READY_TIMEOUT,
        () ->
            admin.getClusterStatus().nodes().stream()
                .filter(NodeStatus::live)
                .map(status -> status.node().id())
                .collect(Collectors.toSet())
                .equals(Set.copyOf(nodeIds)));
  }
}
