package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Credentials;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.Machine;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.node.ServerMain;
import io.lodestar.server.node.StartupPhase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one process per node on the loopback interface, kept in one directory:
 *
 * <pre>
 * cluster.json   the {@link ClusterSpec}, the ports and the cluster's id
 * blob/          the default blob store
 * node-1/        lodestar.conf, server.log, pid and data/
 * </pre>
 */
public final class LocalCluster {
  /** Whether the nodes outlive the JVM that starts them. */
  public enum Lifetime {
    DETACHED,
    ATTACHED
  }

  private record NodePorts(int port, int httpPort) {}

  /** {@code clusterId} is null before the first start, and in a manifest of release 0.3.0. */
  private record Manifest(
      int formatVersion,
      ClusterSpec spec,
      List<NodePorts> ports,
      @Nullable UUID clusterId,
      boolean needsInit) {}

  private static final int FORMAT_VERSION = 1;
  private static final String MANIFEST_FILE = "cluster.json";
  private static final String HOST = "127.0.0.1";
  static final int MAX_SEED_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final long MIN_HEAP_BYTES = 512L << 20;
  private static final long MAX_HEAP_BYTES = 4L << 30;

  private final Path directory;
  private final Lifetime lifetime;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private ClusterSpec spec;
  private @Nullable UUID clusterId;
  private boolean needsInit;

  private LocalCluster(Path directory, ClusterSpec spec, Lifetime lifetime) {
    this.directory = directory;
    this.spec = spec;
    this.lifetime = lifetime;
    PrivateFiles.restrictDirectory(
        directory, "cluster\\.json(\\.tmp)?|blob|kafka|node-\\d+", Runnable::run);
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(MANIFEST_FILE));
  }

  /** Defines a cluster in {@code directory}, without starting it. */
  public static LocalCluster create(Path directory, ClusterSpec spec, Lifetime lifetime) {
    checkArgument(!exists(directory), "%s already holds a cluster", directory);
    try {
      var cluster =
          new LocalCluster(PrivateFiles.createDirectory(directory).toRealPath(), spec, lifetime);
      cluster.updateSpec(spec);
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create directory " + directory + ": " + e, e);
    }
  }

  /** Opens the cluster in {@code directory}, whether or not its nodes run. */
  public static LocalCluster open(Path directory, Lifetime lifetime) {
    checkArgument(exists(directory), "%s holds no cluster: it has no %s", directory, MANIFEST_FILE);
    try {
      Manifest manifest =
          Json.decode(Files.readAllBytes(directory.resolve(MANIFEST_FILE)), Manifest.class);
      checkArgument(
          manifest.formatVersion() == FORMAT_VERSION,
          "%s has format version %s; expected %s",
          MANIFEST_FILE,
          manifest.formatVersion(),
          FORMAT_VERSION);
      var cluster = new LocalCluster(directory.toRealPath(), manifest.spec(), lifetime);
      cluster.clusterId = manifest.clusterId();
      cluster.needsInit = manifest.needsInit();
      manifest
          .ports()
          .forEach(ports -> cluster.nodes.add(cluster.createNode(cluster.nodes.size() + 1, ports)));
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the cluster in " + directory + ": " + e, e);
    }
  }

  /** Adds nodes or changes settings. A running node uses new settings from its next start. */
  public void updateSpec(ClusterSpec newSpec) {
    checkArgument(
        newSpec.nodeCount() >= nodes.size(),
        "the cluster has %s nodes and cannot shrink to %s; use 'lodestar node remove'",
        nodes.size(),
        newSpec.nodeCount());
    checkArgument(
        newSpec.firstPort() == spec.firstPort(),
        "the cluster uses port %s, which cannot change to %s",
        spec.firstPort(),
        newSpec.firstPort());
    spec = newSpec;
    for (int id = nodes.size() + 1; id <= spec.nodeCount(); id++) {
      nodes.add(createNode(id, choosePorts(id)));
    }
    // Invalid settings must fail here, before they are stored.
    nodes.forEach(node -> new ServerConfig(getSettings(node), Machine.detect()));
    writeManifest();
  }

  private void writeManifest() {
    List<NodePorts> ports =
        nodes.stream()
            .map(node -> new NodePorts(node.getAddress().port(), node.getHttpAddress().port()))
            .toList();
    try {
      Path temporaryFile = directory.resolve(MANIFEST_FILE + ".tmp");
      Files.write(
          PrivateFiles.createSecretFile(temporaryFile),
          Json.encode(new Manifest(FORMAT_VERSION, spec, ports, clusterId, needsInit)));
      Files.move(temporaryFile, directory.resolve(MANIFEST_FILE), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + directory + ": " + e, e);
    }
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public Path getDirectory() {
    return directory;
  }

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  public LocalNode getNode(int nodeId) {
    checkArgument(
        nodeId >= 1 && nodeId <= nodes.size(), "node %s is outside 1..%s", nodeId, nodes.size());
    return nodes.get(nodeId - 1);
  }

  /**
   * Starts the nodes that are down, and waits until every member has reached the controller and
   * knows a leader for each of its buckets.
   */
  public void start() {
    chooseClusterId();
    nodes.forEach(this::launchIfDown);
    initializeIfNew();
    waitForPhase(nodes, StartupPhase.READY);
  }

  /** Starts one node if it is down, and waits only until it listens. */
  public void startNode(int nodeId) {
    LocalNode node = getNode(nodeId);
    chooseClusterId();
    launchIfDown(node);
    waitForPhase(List.of(node), StartupPhase.LISTENING);
    initializeIfNew();
  }

  /** Stops all nodes gracefully. */
  public void stop() {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    nodes.forEach(LocalNode::stop);
  }

  /** Returns the distinct cluster ids in the nodes' data directories. */
  List<UUID> listStoredClusterIds() {
    return nodes.stream().flatMap(node -> node.readClusterId().stream()).distinct().toList();
  }

  /** This directory holds all members, so no cluster exists if none of them runs or has data. */
  private void chooseClusterId() {
    if (spec.settings().containsKey(Settings.CLUSTER_ID.name())) {
      return;
    }
    Optional<UUID> storedId = listStoredClusterIds().stream().findFirst();
    if (storedId.isEmpty() && nodes.stream().noneMatch(LocalNode::isRunning)) {
      createBlobDirectory();
      clusterId = UUID.randomUUID();
      needsInit = true;
      writeManifest();
    } else if (storedId.isPresent() && (clusterId == null || needsInit)) {
      clusterId = storedId.get();
      needsInit = false;
      writeManifest();
    }
  }

  /** A node that has a {@code cluster.id} takes a missing directory for an outage. */
  private void createBlobDirectory() {
    String location = spec.settings().get(Settings.BLOB_LOCATION.name());
    if (location != null && location.contains("://")) {
      return;
    }
    Path path = location == null ? directory.resolve("blob") : Path.of(location);
    try {
      if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
        PrivateFiles.createDirectory(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the blob directory " + path + ": " + e, e);
    }
  }

  /** Does what {@code lodestar cluster init} does, once all seeds run. */
  private void initializeIfNew() {
    if (!needsInit) {
      return;
    }
    var config = new ServerConfig(getSettings(nodes.getFirst()), Machine.detect());
    List<LocalNode> seeds = nodes.stream().limit(config.get(Settings.SEEDS).size()).toList();
    if (!seeds.stream().allMatch(LocalNode::isRunning)) {
      return;
    }
    waitForPhase(seeds, StartupPhase.LISTENING);
    try {
      var _ =
          ClusterInitClient.initializeCluster(
              TransportConfig.DEFAULT.withCredentials(
                  config.get(Settings.CREDENTIALS).map(Credentials::load).orElse(null)),
              List.of(config.get(Settings.LISTEN_ADDRESS)),
              requireNonNull(clusterId),
              START_TIMEOUT);
    } catch (RpcException e) {
      seeds.forEach(seed -> checkPhase(seed, StartupPhase.LISTENING));
      throw new IllegalStateException("cannot create the cluster: " + e.getMessage(), e);
    }
    needsInit = false;
    writeManifest();
  }

  private void waitForPhase(List<LocalNode> expectedNodes, StartupPhase phase) {
    List<LocalNode> pendingNodes = new ArrayList<>(expectedNodes);
    boolean reached =
        Polling.pollUntil(
            START_TIMEOUT,
            () -> {
              pendingNodes.removeIf(node -> checkPhase(node, phase));
              return pendingNodes.isEmpty();
            });
    if (!reached) {
      LocalNode node = pendingNodes.getFirst();
      throw new IllegalStateException(
          "node %d is not %s after %d s; %s ends with:%n%s"
              .formatted(
                  node.getId(),
                  phase.name().toLowerCase(Locale.ROOT),
                  START_TIMEOUT.toSeconds(),
                  node.getLogFile(),
                  node.readLogTail()));
    }
  }

  private static boolean checkPhase(LocalNode node, StartupPhase phase) {
    if (!node.isRunning() && !node.hasReached(StartupPhase.REMOVED)) {
      throw new IllegalStateException(
          "node %d exited during startup; %s ends with:%n%s"
              .formatted(node.getId(), node.getLogFile(), node.readLogTail()));
    }
    return node.hasReached(phase);
  }

  private void launchIfDown(LocalNode node) {
    if (node.readPhase().equals(Optional.of(StartupPhase.STOPPING))) {
      node.stop();
    }
    if (node.isRunning()) {
      return;
    }
    List<String> commandPrefix = new ArrayList<>();
    List<String> jvmOptions = new ArrayList<>();
    if (lifetime == Lifetime.DETACHED) {
      // A session of its own keeps the terminal's SIGINT and SIGHUP away from the node.
      commandPrefix.add("setsid");
    } else {
      jvmOptions.add("-D" + ServerMain.PARENT_PID_PROPERTY + "=" + ProcessHandle.current().pid());
    }
    Machine machine = Machine.detect();
    String cpuList = spec.cpuLists().get(node.getId());
    if (cpuList != null) {
      commandPrefix.addAll(List.of("taskset", "-c", cpuList));
    } else {
      // Each node sizes its thread pools and caches for its share of the machine.
      jvmOptions.add("-XX:ActiveProcessorCount=" + Math.max(2, machine.coreCount() / nodes.size()));
    }
    jvmOptions.add(
        "-Xmx"
            + Math.clamp(machine.memoryBytes() / 4 / nodes.size(), MIN_HEAP_BYTES, MAX_HEAP_BYTES));
    jvmOptions.addAll(spec.jvmOptions());
    try {
      node.launch(getSettings(node), commandPrefix, jvmOptions);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot start node " + node.getId() + ": " + e.getMessage(), e);
    }
  }

  private Map<String, String> getSettings(LocalNode node) {
    Map<String, String> settings = new TreeMap<>();
    settings.put(Settings.NODE_ID.name(), String.valueOf(node.getId()));
    settings.put(Settings.ADDRESS.name(), node.getAddress().toString());
    settings.put(Settings.HTTP_PORT.name(), String.valueOf(node.getHttpAddress().port()));
    settings.put(Settings.DATA_DIRECTORY.name(), node.getDataDirectory().toString());
    for (String name : spec.settings().keySet()) {
      if (settings.containsKey(name)) {
        throw new ConfigException(
            "setting '" + name + "' differs per node; a local cluster assigns it");
      }
    }
    settings.put(
        Settings.SEEDS.name(),
        formatAddresses(nodes.subList(0, Math.min(MAX_SEED_COUNT, nodes.size()))));
    settings.put(Settings.BLOB_LOCATION.name(), directory.resolve("blob").toString());
    settings.put(
        Settings.SHARDS_PINNED.name(), String.valueOf(spec.cpuLists().containsKey(node.getId())));
    if (clusterId != null) {
      settings.put(Settings.CLUSTER_ID.name(), clusterId.toString());
    }
    settings.putAll(spec.settings());
    settings.putAll(spec.nodeSettings().getOrDefault(node.getId(), Map.of()));
    return settings;
  }

  private NodePorts choosePorts(int nodeId) {
    int port = spec.firstPort() == 0 ? Ports.allocatePort() : spec.firstPort() + nodeId - 1;
    // In a larger cluster, that offset would give the port of another node.
    boolean derivesHttpPort =
        spec.firstPort() != 0 && spec.nodeCount() <= Settings.HTTP_PORT_OFFSET;
    return new NodePorts(
        port, derivesHttpPort ? port + Settings.HTTP_PORT_OFFSET : Ports.allocatePort());
  }

  private LocalNode createNode(int nodeId, NodePorts ports) {
    return new LocalNode(
        nodeId,
        directory.resolve("node-" + nodeId),
        new Address(HOST, ports.port()),
        new Address(HOST, ports.httpPort()));
  }

  private static String formatAddresses(List<LocalNode> nodes) {
    return nodes.stream()
        .map(node -> node.getAddress().toString())
        .collect(Collectors.joining(","));
  }
}
