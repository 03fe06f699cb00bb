package io.lodestar.testkit.simulation.cluster;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.version.Release;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no node of the old release meets a format of the new cluster version. Both simulated
 * releases run the same code, so it assumes that every format has changed: once a node knows that
 * the new version is active, whatever it stores or sends to a peer counts as new, and so does
 * whatever that peer stores or passes on. It also checks that the version becomes active only after
 * every member has stored that it is required.
 */
public final class VersionChecker implements SimulatedNetwork.FrameFilter {
  public static final Release OLD_RELEASE = Release.CURRENT;
  public static final Release NEW_RELEASE =
      new Release("next", OLD_RELEASE.maxVersion(), OLD_RELEASE.maxVersion() + 1);
  public static final int NEW_VERSION = NEW_RELEASE.maxVersion();

  /** Stands for the new data on a disk, so that copies of the disk have it too. */
  private static final Path MARKER_DIRECTORY = Path.of("/new-formats");

  private static final Path VERSION_FILE = Path.of("/data/cluster-version-" + NEW_VERSION);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(1);

  private final SimulatedCluster cluster;
  private final int initialNodeCount;
  private final Map<String, SimulatedNode> nodesByHost = new HashMap<>();
  private final Map<Integer, MemoryDisk> disksByNodeId = new HashMap<>();
  private final Set<Integer> preparedNodeIds = new HashSet<>();
  private long mixedFrameCount;
  private boolean wasActivated;

  /** Starts to check. */
  public VersionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    initialNodeCount = cluster.getNodes().size();
    cluster.getSimulation().getNetwork().setFrameFilter(this);
    checkNodes();
  }

  /** Returns the number of frames between nodes of different releases. */
  public long getMixedFrameCount() {
    return mixedFrameCount;
  }

  @Override
  public byte[] filterFrame(String sourceHost, String targetHost, byte[] frame) {
    SimulatedNode source = nodesByHost.get(sourceHost);
    SimulatedNode target = nodesByHost.get(targetHost);
    if (source == null || target == null || !source.isRunning()) {
      return frame;
    }
    if (isOld(source) != isOld(target)) {
      mixedFrameCount++;
    }
    // Calls are JSON, and are how a node learns the version.
    if (frame[0] > FrameType.RPC_RESPONSE && !isOld(source) && hasNewData(source)) {
      if (isOld(target)) {
        fail(
            "%s of the old release has received frame type %d from %s"
                .formatted(target, frame[0], source));
      }
      markDisk(target);
    }
    return frame;
  }

  private void checkNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      nodesByHost.put(node.getHostName(), node);
      // A node can store the version, and then lose its disk, between two checks.
      MemoryDisk previousDisk = disksByNodeId.put(node.getId(), node.getDisk());
      if (node.getDisk().exists(VERSION_FILE)
          || (previousDisk != null && previousDisk.exists(VERSION_FILE))) {
        preparedNodeIds.add(node.getId());
      }
    }
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isRunning()) {
        continue;
      }
      if (isActive(node)) {
        if (!wasActivated) {
          checkMembersArePrepared(node.findMetadata().orElseThrow());
        }
        wasActivated = true;
        markDisk(node);
      }
      if (isOld(node) && node.findMetadata().isPresent() && hasNewData(node)) {
        fail(node + " of the old release has opened a disk with new formats");
      }
    }
    cluster.getSimulation().schedule(CHECK_INTERVAL, this::checkNodes);
  }

  /** A node that joins with the new release gets the version with its first metadata. */
  private void checkMembersArePrepared(ClusterMetadata metadata) {
    for (NodeMetadata member : metadata.getMembers()) {
      int nodeId = member.info().id();
      if (!preparedNodeIds.contains(nodeId) && nodeId <= initialNodeCount) {
        fail("the new version is active, but node " + nodeId + " has never stored it");
      }
    }
  }

  /** Returns whether any node has ever known that the new version is active. */
  public boolean wasActivated() {
    return wasActivated;
  }

  private static boolean hasNewData(SimulatedNode node) {
    return isActive(node) || node.getDisk().exists(MARKER_DIRECTORY);
  }

  private static void markDisk(SimulatedNode node) {
    node.getDisk().createDirectories(MARKER_DIRECTORY);
  }

  private static boolean isActive(SimulatedNode node) {
    return node.findMetadata()
        .filter(metadata -> metadata.clusterVersion().active() == NEW_VERSION)
        .isPresent();
  }

  private static boolean isOld(SimulatedNode node) {
    return node.getProcess().getRelease().equals(OLD_RELEASE);
  }

  private void fail(String message) {
    cluster.getSimulation().fail(message, null);
  }
}
