package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a route to the controller's leader. If no controller node answers directly, it asks them
 * through one other node after another, so that a broken link does not isolate this node.
 */
final class LeaderLocator {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderLocator.class);
  private static final int SEARCHES_PER_HEARTBEAT = 5;

  private final int selfId;
  private final EventLoop loop;
  private final Supplier<ClusterMetadata> metadata;
  private final Consumer<LeaderRoute> pingSender;
  private final Consumer<LeaderRoute> replacementListener;
  private IntSupplier localLeaderId = () -> NodeInfo.NO_NODE;
  private LeaderRoute lastRoute = LeaderRoute.createDirect(NodeInfo.NO_NODE);
  private boolean isLastRouteValid;
  private boolean searching;
  private boolean isSearchAnswered;

  /** Starts at the node's id, so that the nodes behind one broken link use different relays. */
  private int relayIndex;

  /**
   * Creates a locator that knows no route yet.
   *
   * @param pingSender calls {@link #confirmRoute} if a leader answers on the given route
   * @param replacementListener gets a route that was adopted because the others no longer work
   */
  LeaderLocator(
      int selfId,
      EventLoop loop,
      Supplier<ClusterMetadata> metadata,
      Consumer<LeaderRoute> pingSender,
      Consumer<LeaderRoute> replacementListener) {
    this.replacementListener = replacementListener;
    this.selfId = selfId;
    this.loop = loop;
    this.metadata = metadata;
    this.pingSender = pingSender;
    relayIndex = selfId;
  }

  void setLocalLeaderId(IntSupplier source) {
    localLeaderId = source;
  }

  /** Returns the best known route or null, and searches unless that is a proven direct one. */
  @Nullable LeaderRoute findRoute() {
    int followedId = localLeaderId.getAsInt();
    LeaderRoute route = isLastRouteValid ? lastRoute : null;
    if (followedId != NodeInfo.NO_NODE && (route == null || route.leaderId() != followedId)) {
      route = LeaderRoute.createDirect(followedId);
    }
    if (route != null && metadata.get().findNode(route.getFirstHopId()) == null) {
      isLastRouteValid = false;
      route = null;
    }
    if (!searching
        && (route == null
            || route.isRelayed()
            || (!isLastRouteValid && route.leaderId() != selfId))) {
      startSearch();
    }
    return route;
  }

  /** Records that the leader answered on {@code route}. A direct route is preferred. */
  void confirmRoute(LeaderRoute route) {
    isSearchAnswered = true;
    if (isLastRouteValid && route.leaderId() == lastRoute.leaderId() && route.isRelayed()) {
      return;
    }
    if (route.isRelayed() && !route.equals(lastRoute)) {
      LOG.warn(
          "The controller's leader, node {}, answers only through node {}",
          route.leaderId(),
          route.relayId());
    } else if (lastRoute.isRelayed() && !route.isRelayed()) {
      LOG.info("The controller's leader, node {}, answers directly", route.leaderId());
    }
    LeaderRoute previous = lastRoute;
    lastRoute = route;
    isLastRouteValid = true;
    if (route.leaderId() != previous.leaderId() || (route.isRelayed() && !route.equals(previous))) {
      replacementListener.accept(route);
    }
  }

  void invalidateRoute(LeaderRoute route) {
    isLastRouteValid &= !route.equals(lastRoute);
  }

  private void startSearch() {
    searching = true;
    isSearchAnswered = false;
    pingControllerNodes(NodeInfo.NO_NODE);
    if (!isLastRouteValid
        && lastRoute.isRelayed()
        && metadata.get().findNode(lastRoute.relayId()) != null) {
      pingSender.accept(lastRoute);
    }
    loop.schedule(
        ControllerRpcs.getHeartbeatInterval(metadata.get()).toNanos() / SEARCHES_PER_HEARTBEAT,
        () -> {
          searching = false;
          if (!isLastRouteValid && !isSearchAnswered) {
            tryNextRelay();
          }
        });
  }

  private void tryNextRelay() {
    List<NodeMetadata> members = metadata.get().getMembers();
    for (int remaining = members.size(); remaining > 0; remaining--) {
      int relayId = members.get(Math.floorMod(relayIndex++, members.size())).info().id();
      if (relayId != selfId) {
        pingControllerNodes(relayId);
        return;
      }
    }
  }

  /** Asks all replicas at once, so that a silent one delays nothing. */
  private void pingControllerNodes(int relayId) {
    for (int nodeId : metadata.get().controller().getHosts()) {
      if (relayId == NodeInfo.NO_NODE || (nodeId != relayId && nodeId != selfId)) {
        pingSender.accept(new LeaderRoute(nodeId, relayId));
      }
    }
  }
}
