package io.lodestar.check.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.NodeProxies;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.event.Event.ClocksBehind;
import io.lodestar.testkit.event.Event.ClocksCorrected;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.Event.Fault;
import io.lodestar.testkit.event.Event.WrongClockMajority;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.process.ClockAgent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Injects one fault at a time into a local cluster, and stays within the documented fault model.
 */
public final class FaultInjector {

  /** Longer than an election, so that the awaited writes were made during the cut. */
  private static final Duration MIN_CUT_DURATION = Duration.ofSeconds(3);

  private final ProcessCluster cluster;
  private final EventLog log;
  private final Random random;
  private final ClusterOperator operator;
  private final Runnable waitForHistory;

  /** {@code waitForHistory} returns once all buckets have tiered their current changes. */
  public FaultInjector(ProcessCluster cluster, EventLog log, Runnable waitForHistory, long seed) {
    this.cluster = cluster;
    this.log = log;
    this.waitForHistory = waitForHistory;
    operator = new ClusterOperator(cluster, log);
    random = new Random(seed);
  }

  /**
   * Injects each of {@code kinds} in random order, and repeats that until {@code duration} has
   * passed.
   */
  public void injectFaults(List<FaultKind> kinds, Duration duration) {
    long deadlineNanos = log.getNanos() + duration.toNanos();
    List<FaultKind> order = new ArrayList<>(kinds);
    order.removeIf(kind -> kind == FaultKind.DRAIN && cluster.getNodes().size() <= 3);
    checkArgument(!order.isEmpty(), "none of %s fits a cluster of this size", kinds);
    boolean shiftsAllClocks = order.removeIf(FaultKind.SHIFT_ALL_CLOCKS::equals);
    for (int round = 0;
        !order.isEmpty() && (round == 0 || log.getNanos() < deadlineNanos);
        round++) {
      Collections.shuffle(order, random);
      // New idempotency keys have unknown outcomes after a loss, so it ends its round.
      order.sort(Comparator.comparing(FaultKind.LOSE_NODE::equals));
      for (FaultKind kind : order) {
        if (round == 0 || log.getNanos() < deadlineNanos) {
          injectFault(kind);
        }
      }
      order.removeIf(FaultKind.LOSE_NODE::equals);
    }
    sleepUninterruptibly(Duration.ofNanos(deadlineNanos - log.getNanos()));
    if (shiftsAllClocks) {
      injectFault(FaultKind.SHIFT_ALL_CLOCKS);
    }
    operator.waitUntilReady();
  }

  private void injectFault(FaultKind kind) {
    sleepRandomly(3000);
    List<Integer> nodeIds =
        new ArrayList<>(operator.getMembers().stream().map(LocalNode::getId).toList());
    Collections.shuffle(nodeIds, random);
    int nodeId = nodeIds.getFirst();
    NodeProxies proxies = cluster.getProxies();
    if (Set.of(
            FaultKind.DRAIN,
            FaultKind.CONFIRM_DISK,
            FaultKind.LOSE_NODE,
            FaultKind.CUT_NODE_LINKS,
            FaultKind.CUT_CONTROLLER_LINKS,
            FaultKind.CUT_BLOB_LINKS,
            FaultKind.DAMAGE_FILE,
            FaultKind.WIPE_DISK,
            FaultKind.RESTORE_DISK,
            FaultKind.RESTORE_BESIDE_STALE_NODE)
        .contains(kind)) {
      // At most one replica may have lost data, a drain needs running majorities, and a cut link
      // must be the only fault.
      operator.waitUntilReady();
    }
    log.addEvent(new Fault(log.getNanos(), kind + " " + nodeIds + " at " + Instant.now()));
    switch (kind) {
      case KILL -> restartNodes(List.of(nodeId), _ -> {});
      case STOP -> {
        cluster.stopNode(nodeId);
        restartNodes(List.of(nodeId), _ -> {});
      }
      case PAUSE -> pauseNode(nodeId);
      case ISOLATE -> {
        proxies.isolateFromNodes(nodeId);
        sleepRandomly(6000);
      }
      case ISOLATE_PAIR -> {
        for (int insideId : nodeIds.subList(0, 2)) {
          for (int outsideId : nodeIds.subList(2, nodeIds.size())) {
            proxies.blockTraffic(insideId, outsideId);
            proxies.blockTraffic(outsideId, insideId);
          }
        }
        // Long enough for the majority to drop a table and create it again.
        sleepRandomly(15_000);
      }
      case BLOCK_ONE_WAY -> {
        List<Integer> ends =
            new ArrayList<>(
                List.of(nodeId, random.nextBoolean() ? NodeProxies.CLIENTS : nodeIds.get(1)));
        Collections.shuffle(ends, random);
        proxies.blockTraffic(ends.get(0), ends.get(1));
        sleepRandomly(6000);
      }
      case PAUSE_AND_ISOLATE -> {
        proxies.isolateFromNodes(nodeId);
        pauseNode(nodeId);
        sleepRandomly(3000);
      }
      case REBOOT -> restartNodes(List.of(nodeId), cluster::deleteWitnesses);
      case KILL_MAJORITY -> restartNodes(nodeIds.subList(0, nodeIds.size() / 2 + 1), _ -> {});
      case KILL_ALL -> restartNodes(nodeIds, _ -> {});
      case REBOOT_ALL -> {
        restartNodes(nodeIds, cluster::deleteWitnesses);
        sleepRandomly(1500);
        restartNodes(nodeIds, cluster::deleteWitnesses);
      }
      case WIPE_DISK -> restartNodes(List.of(nodeId), cluster::wipeDisk);
      case RESTORE_DISK -> {
        Path copy = copyDisk(nodeId);
        restartNodes(List.of(nodeId), _ -> cluster.restoreDisk(nodeId, copy));
      }
      case RESTORE_BESIDE_STALE_NODE ->
          restoreBesideStaleNode(nodeId, nodeIds.get(1), nodeIds.get(2));
      case DAMAGE_FILE -> restartNodes(List.of(nodeId), this::damageFile);
      case DRAIN -> drainNode(nodeId, nodeIds.get(1));
      case STOP_BLOB_STORE -> {
        cluster.stopBlobStore();
        sleepRandomly(8000);
        cluster.startBlobStore();
      }
      case CUT_NODE_LINKS -> {
        for (int index = 0; index < nodeIds.size(); index++) {
          for (int otherId : nodeIds.subList(0, index)) {
            cutNodeLink(nodeIds.get(index), otherId);
          }
        }
      }
      case CUT_CONTROLLER_LINKS ->
          nodeIds.forEach(id -> cutNodeLink(id, operator.findControllerLeader()));
      case CUT_BLOB_LINKS -> nodeIds.forEach(this::cutBlobLink);
      case SHIFT_CLOCKS ->
          shiftClocks(nodeIds.subList(0, (nodeIds.size() - 1) / 2), random.nextBoolean());
      case SHIFT_ALL_CLOCKS -> {
        log.addEvent(new WrongClockMajority(log.getNanos()));
        shiftClocks(nodeIds, true);
        log.addEvent(new ClocksBehind(log.getNanos()));
        shiftClocks(nodeIds, false);
        log.addEvent(new ClocksCorrected(log.getNanos()));
      }
      case CONFIRM_DISK, LOSE_NODE -> {
        List<Integer> survivorIds = nodeIds.subList(1, nodeIds.size());
        cluster.killNode(nodeId);
        restartNodes(survivorIds, cluster::deleteWitnesses);
        if (kind == FaultKind.LOSE_NODE) {
          operator.replaceLostNode(nodeId);
          waitForHistory.run();
        } else {
          operator.confirmDisks(survivorIds);
          waitForHistory.run();
          cluster.startNode(nodeId);
        }
      }
    }
    proxies.healPartitions();
    operator.restartExitedNodes();
  }

  private void cutNodeLink(int nodeId, int otherId) {
    if (nodeId != otherId) {
      cluster.getProxies().blockTraffic(nodeId, otherId);
      cluster.getProxies().blockTraffic(otherId, nodeId);
      holdCut(nodeId + " to " + otherId);
      cluster.getProxies().healPartitions();
    }
  }

  private void cutBlobLink(int nodeId) {
    cluster.setBlobLink(nodeId, false);
    holdCut(nodeId + " to the blob store");
    cluster.setBlobLink(nodeId, true);
  }

  /** A cut that stops tiering thereby lasts until the lag exceeds its limit. */
  private void holdCut(String description) {
    log.addEvent(new Fault(log.getNanos(), "cut " + description + " at " + Instant.now()));
    sleepUninterruptibly(MIN_CUT_DURATION);
    waitForHistory.run();
  }

  private void shiftClocks(List<Integer> nodeIds, boolean ahead) {
    Duration offset = Duration.ofDays(random.nextLong(14, 60) * (ahead ? 1 : -1));
    log.addEvent(new Fault(log.getNanos(), "clock-offset " + offset + " on " + nodeIds));
    nodeIds.forEach(id -> ClockAgent.setClockOffset(cluster.getNode(id), offset));
    sleepRandomly(8000);
    if (random.nextBoolean()) {
      restartNodes(nodeIds.subList(0, 1), _ -> {});
    }
    sleepRandomly(12_000);
    nodeIds.forEach(id -> ClockAgent.setClockOffset(cluster.getNode(id), Duration.ZERO));
  }

  private void restoreBesideStaleNode(int restoredId, int staleId, int currentId) {
    Path copy = copyDisk(restoredId);
    cluster.getProxies().isolateFromNodes(staleId);
    sleepRandomly(5000);
    cluster.killNode(currentId);
    restartNodes(
        List.of(restoredId),
        _ -> {
          cluster.restoreDisk(restoredId, copy);
          if (random.nextBoolean()) {
            cluster.deleteWitnesses(restoredId);
          }
        });
    cluster.getProxies().healPartitions();
    sleepRandomly(6000);
    cluster.startNode(currentId);
  }

  /** Returns a backup of the node's disk, which is out of date by the time this returns. */
  private Path copyDisk(int nodeId) {
    cluster.killNode(nodeId);
    Path copy = cluster.copyDisk(nodeId);
    cluster.startNode(nodeId);
    operator.waitUntilReady();
    sleepRandomly(2000);
    return copy;
  }

  private void damageFile(int nodeId) {
    try (Stream<Path> paths = Files.walk(cluster.getNode(nodeId).getDataDirectory())) {
      Path dataDirectory = cluster.getNode(nodeId).getDataDirectory();
      List<Path> files =
          paths
              .filter(
                  path ->
                      !dataDirectory.equals(path.getParent())
                          && Files.isRegularFile(path)
                          && path.toFile().length() > 0)
              .sorted()
              .toList();
      Path path = files.get(random.nextInt(files.size()));
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        // Most positions are near the start, because the end of a WAL segment may be unused.
        long position = (long) (file.length() * Math.pow(random.nextDouble(), 3));
        boolean truncates = random.nextInt(3) == 0;
        log.addEvent(
            new Fault(
                log.getNanos(),
                (truncates ? "truncation " : "bit-flip ") + path + " at " + position));
        if (truncates) {
          file.setLength(position);
        } else {
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(value ^ (1 << random.nextInt(8)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void drainNode(int drainedId, int killedId) {
    try (var client = operator.connectToCluster()) {
      try {
        client.getAdmin().drainNode(drainedId);
      } catch (LodestarException e) {
        // The controller may not have learned yet that a node is back.
        log.addEvent(
            new Failure(
                "drain",
                log.getNanos(),
                e.getCode() == ErrorCode.FAILED_PRECONDITION,
                e.getMessage()));
        return;
      }
      sleepRandomly(2000);
      restartNodes(List.of(killedId), _ -> {});
      sleepRandomly(6000);
      client.getAdmin().cancelDrain(drainedId);
    }
  }

  private void pauseNode(int nodeId) {
    cluster.pauseNode(nodeId);
    sleepRandomly(5000);
    cluster.resumeNode(nodeId);
  }

  private void restartNodes(List<Integer> nodeIds, IntConsumer whileDown) {
    nodeIds.forEach(cluster::killNode);
    nodeIds.forEach(whileDown::accept);
    sleepRandomly(2500);
    nodeIds.parallelStream().forEach(cluster::startNode);
  }

  private void sleepRandomly(int maxMillis) {
    sleepUninterruptibly(Duration.ofMillis(random.nextInt(maxMillis / 10, maxMillis)));
  }
}
