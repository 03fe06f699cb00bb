package io.lodestar.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.version.Release;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.config.Machine;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.node.Node;
import io.lodestar.server.node.NodeRemovedException;
import io.lodestar.server.node.NodeResources;
import io.lodestar.server.node.UnsupportedVersionException;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.wal.Witness;
import io.lodestar.testkit.simulation.SimulatedHost;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine with a disk, on which a production {@link Node} can be started and broken. */
public final class SimulatedNode {
  private static final Machine DEFAULT_MACHINE = new Machine(2, 64 << 20, 32 << 20);

  /**
   * A real process gives up on its last flush after this long. Here it does so only on a disk that
   * can be full, so that any other stop that hangs fails the test.
   */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(40);

  /** Unwinds the task during which a process died. */
  private static final class ProcessDeath extends Error {
    private static final long serialVersionUID = 1L;
  }

  private final int id;
  private final Simulation simulation;
  private final SimulatedMount blobs;

  /** The cluster's settings, which each start reads again. */
  private final Map<String, String> settings;

  private Machine machine = DEFAULT_MACHINE;
  private MemoryDisk disk = new MemoryDisk();
  private MemoryDisk witnessDisk = new MemoryDisk();
  private String mountPoint = "";
  private Release release;
  private @Nullable String versionRefusal;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;
  private MemoryDisk.FaultInjector diskFault = MemoryDisk.FaultInjector.NONE;
  private Duration exitDelay = Duration.ZERO;
  private boolean haltAllowed;
  private boolean powerLossPending;
  private boolean removed;

  SimulatedNode(
      int id,
      Simulation simulation,
      MemoryFileIO blobs,
      Map<String, String> settings,
      Release release) {
    this.id = id;
    this.release = release;
    this.simulation = simulation;
    this.blobs = new SimulatedMount(simulation, blobs);
    this.settings = settings;
  }

  static Address getAddress(int id) {
    return new Address("node" + id, Settings.DEFAULT_PORT);
  }

  public int getId() {
    return id;
  }

  public String getHostName() {
    return getAddress(id).host();
  }

  public SimulatedHost getHost() {
    return simulation.getNetwork().getHost(getHostName());
  }

  public SimulatedProcess getProcess() {
    return requireNonNull(process, "the node has never been started");
  }

  public Node getNode() {
    return requireNonNull(node, "the node has never been started");
  }

  public boolean isRunning() {
    return process != null && process.isRunning();
  }

  /** Returns true once the node has stopped because it was removed from the cluster. */
  public boolean isRemoved() {
    return removed;
  }

  public MemoryDisk getDisk() {
    applyPowerLoss();
    return disk;
  }

  /** Starts the node unless it runs or was removed. */
  public void start() {
    if (isRunning() || removed) {
      return;
    }
    applyPowerLoss();
    SimulatedProcess started = simulation.startProcess(getHostName(), release);
    versionRefusal = null;
    process = started;
    started.setHaltHandler(this::onHalt);
    disk.setFaultInjector(
        (operation, path) -> {
          if (started.isRunning()) {
            diskFault.beforeOperation(operation, path);
          }
          checkAlive(started);
        });
    witnessDisk.setFaultInjector((_, _) -> checkAlive(started));
    MemoryDisk witnesses = witnessDisk;
    String witnessPrefix = mountPoint;
    Map<String, String> allSettings = new TreeMap<>(settings);
    allSettings.put("node.id", Integer.toString(id));
    allSettings.put("address", getAddress(id).toString());
    // A list of racks is assigned to the nodes in turn.
    allSettings.computeIfPresent(
        "rack",
        (_, names) -> {
          List<String> racks = Splitter.on(',').splitToList(names);
          return racks.get((id - 1) % racks.size());
        });
    node =
        new Node(
            new ServerConfig(allSettings, machine),
            new NodeResources(
                started,
                new DiskScheduler(started, disk),
                path ->
                    new Witness(witnesses, path.resolveSibling(witnessPrefix + path.getFileName())),
                blobs.openStore()),
            cause -> {
              if (cause instanceof NodeRemovedException) {
                removed = true;
                if (exitDelay.isZero()) {
                  started.kill();
                } else {
                  simulation.schedule(exitDelay, started::kill);
                }
              } else if (cause instanceof UnsupportedVersionException) {
                versionRefusal = cause.getMessage();
                started.kill();
              } else {
                started.halt("the node failed: " + cause, cause);
              }
            });
    node.start();
  }

  /** Ends the process like SIGKILL. Unsynced writes and the witness survive. */
  public void kill() {
    getProcess().kill();
  }

  /** Ends the process like SIGTERM. */
  public void stopGracefully() {
    SimulatedProcess stopping = getProcess();
    if (stopping.isRunning()) {
      getNode().stop().whenComplete((_, _) -> simulation.schedule(Duration.ZERO, stopping::kill));
      simulation.schedule(
          STOP_TIMEOUT,
          () -> {
            if (disk.hasCapacityLimit()) {
              stopping.kill();
            }
          });
    }
  }

  /** Ends the process silently, and drops or tears its unsynced writes. */
  public void cutPower(boolean keepsWitness) {
    getProcess().cutPower();
    powerLossPending = true;
    if (!keepsWitness) {
      witnessDisk = new MemoryDisk();
    }
  }

  /** Kills the process and gives the node another disk: an empty one, or an earlier copy. */
  public void replaceDisk(MemoryDisk replacement) {
    kill();
    powerLossPending = false;
    disk = replacement;
  }

  /** Sets the release of the starts from now on. */
  public void setRelease(Release newRelease) {
    release = newRelease;
  }

  public Release getRelease() {
    return release;
  }

  /** Returns why the last process has exited, if its release lacks the cluster's version. */
  public Optional<String> findVersionRefusal() {
    return Optional.ofNullable(versionRefusal);
  }

  /** Sets the heap, which limits the node's replicas, from its next start. */
  public void setHeapBytes(long heapBytes) {
    machine = new Machine(machine.coreCount(), 2 * heapBytes, heapBytes);
  }

  /** From the next start on, names the witnesses as if the data directory had another path. */
  public void setMountPoint(String name) {
    mountPoint = name;
  }

  /** Makes the node see {@code volume} at its blob location, at once and after restarts. */
  public void mountBlobs(MemoryFileIO volume) {
    blobs.setVolume(volume);
  }

  /** Uses the tmpfs of {@code other} from the next start on, like a container on its machine. */
  public void shareWitnessDisk(SimulatedNode other) {
    witnessDisk = other.witnessDisk;
  }

  /** Kills the process permanently. */
  public void destroy() {
    cutPower(false);
    removed = true;
  }

  /** Runs {@code fault} before each disk operation. It may fail it, or end the process. */
  public void setDiskFault(MemoryDisk.FaultInjector fault) {
    diskFault = fault;
  }

  /** Keeps the event loops running for {@code delay} after a removal, as a real process does. */
  public void setExitDelay(Duration delay) {
    exitDelay = delay;
  }

  /** Decides whether the node may stop itself, which otherwise fails the simulation. */
  public void setHaltAllowed(boolean allowed) {
    haltAllowed = allowed;
  }

  /** Returns the node's open buckets, or none if it is not running. */
  public List<Bucket> listBuckets() {
    return isRunning()
        ? getNode().getShards().stream().flatMap(shard -> shard.getBuckets().stream()).toList()
        : List.of();
  }

  /** Returns this node's replica of a bucket or of the controller, if it is open. */
  public Optional<Replica> findReplica(long groupId) {
    if (!isRunning()) {
      return Optional.empty();
    }
    return groupId == GroupIds.CONTROLLER
        ? getNode().findController().flatMap(Controller::findReplica)
        : listBuckets().stream()
            .map(Bucket::getReplica)
            .filter(replica -> replica.getGroupId() == groupId)
            .findFirst();
  }

  /** Returns whether the node runs and has a complete index of the bucket. */
  public boolean hasIndex(long groupId) {
    return listBuckets().stream()
        .anyMatch(bucket -> bucket.getGroupId() == groupId && bucket.isReady());
  }

  public Optional<ClusterMetadata> findMetadata() {
    return isRunning()
        ? getNode().findContext().map(context -> context.metadata().get())
        : Optional.empty();
  }

  @Override
  public String toString() {
    return getHostName();
  }

  /** Waits until the interrupted task has unwound, since power can fail inside a disk operation. */
  private void applyPowerLoss() {
    if (powerLossPending) {
      powerLossPending = false;
      disk.losePower(simulation.getRandom());
    }
    if (!isRunning()) {
      disk.setFaultInjector(MemoryDisk.FaultInjector.NONE);
    }
  }

  private void onHalt(String reason, Throwable cause) {
    boolean isDiskFailure =
        Throwables.getCausalChain(cause).stream().anyMatch(IOException.class::isInstance);
    if (!haltAllowed || !isDiskFailure) {
      simulation.fail(this + " halted: " + reason, cause);
    }
  }

  private static void checkAlive(SimulatedProcess process) {
    if (!process.isRunning()) {
      throw new ProcessDeath();
    }
  }
}
