package io.lodestar.check.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.lodestar.check.event.Event.Failure;
import io.lodestar.check.event.Event.Fault;
import io.lodestar.check.event.EventLog;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.testkit.process.LocalNode;
import io.lodestar.testkit.process.NodeProxies;
import io.lodestar.testkit.process.Polling;
import io.lodestar.testkit.process.ProcessCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Injects one fault at a time into a local cluster, and stays within the documented fault model.
 */
public final class FaultInjector {
  /** The faults. Each is undone before the next starts. */
  public enum Kind {
    KILL,
    STOP,
    PAUSE,
    /** No traffic to or from other nodes; clients still reach the node. */
    ISOLATE,
    /** Two nodes reach only each other and the clients. */
    ISOLATE_PAIR,
    /** One direction of one link, between nodes or with the clients. */
    BLOCK_ONE_WAY,
    /** A paused node resumes while it is isolated, and gets the requests that waited. */
    PAUSE_AND_ISOLATE,
    /** A kill that also deletes the witnesses. */
    REBOOT,
    KILL_MAJORITY,
    KILL_ALL,
    /** All nodes reboot, and again during their recovery. */
    REBOOT_ALL,
    WIPE_DISK,
    RESTORE_DISK,
    /** A node with an old disk and a node that missed the same writes run without the third. */
    RESTORE_BESIDE_STALE_NODE,
    /** A bit is flipped in a WAL or index file, or the file is shortened. */
    DAMAGE_FILE,
    /** Replicas move off a node while another is killed. It needs more than three nodes. */
    DRAIN,
    STOP_BLOB_STORE
  }

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final ProcessCluster cluster;
  private final EventLog log;
  private final Random random;
  private final HttpClient httpClient =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();

  public FaultInjector(ProcessCluster cluster, EventLog log, long seed) {
    this.cluster = cluster;
    this.log = log;
    random = new Random(seed);
  }

  /**
   * Injects each of {@code kinds} in random order, and repeats that until {@code duration} has
   * passed.
   */
  public void injectFaults(List<Kind> kinds, Duration duration) {
    long deadlineNanos = log.getNanos() + duration.toNanos();
    List<Kind> order = new ArrayList<>(kinds);
    order.removeIf(kind -> kind == Kind.DRAIN && cluster.getNodes().size() <= 3);
    checkArgument(!order.isEmpty(), "none of %s fits a cluster of this size", kinds);
    for (int index = 0; index < order.size() || log.getNanos() < deadlineNanos; index++) {
      if (index % order.size() == 0) {
        Collections.shuffle(order, random);
      }
      sleepRandomly(3000);
      injectFault(order.get(index % order.size()));
      restartExitedNodes();
    }
    waitUntilReady();
  }

  private void injectFault(Kind kind) {
    List<Integer> nodeIds =
        new ArrayList<>(cluster.getNodes().stream().map(LocalNode::getId).toList());
    Collections.shuffle(nodeIds, random);
    int nodeId = nodeIds.getFirst();
    NodeProxies proxies = cluster.getProxies();
    if (Set.of(
            Kind.DRAIN,
            Kind.DAMAGE_FILE,
            Kind.WIPE_DISK,
            Kind.RESTORE_DISK,
            Kind.RESTORE_BESIDE_STALE_NODE)
        .contains(kind)) {
      // At most one replica may have lost data, and a drain needs running majorities.
      waitUntilReady();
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
        sleepRandomly(8000);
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
    }
    proxies.healPartitions();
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
    waitUntilReady();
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
    try (var client =
        Lodestar.connectToCluster(
            ClientConfig.of(cluster.getServers()).withRequestTimeout(READY_TIMEOUT))) {
      try {
        client.getAdmin().drainNode(drainedId);
      } catch (LodestarException e) {
        // The controller may not have heard yet that a node is back.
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

  private void restartExitedNodes() {
    for (LocalNode node : cluster.getNodes()) {
      if (!node.isRunning()) {
        log.addEvent(
            new Failure(
                "node " + node.getId(), log.getNanos(), false, "exited:\n" + node.readLogTail()));
        cluster.startNode(node.getId());
      }
    }
  }

  private void waitUntilReady() {
    Polling.waitUntil(
        "all nodes are ready",
        READY_TIMEOUT,
        () -> {
          restartExitedNodes();
          return cluster.getNodes().stream().allMatch(this::isReady);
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

  private void sleepRandomly(int maxMillis) {
    sleepUninterruptibly(Duration.ofMillis(random.nextInt(maxMillis / 10, maxMillis)));
  }
}
