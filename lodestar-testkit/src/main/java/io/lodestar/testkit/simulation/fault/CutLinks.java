package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Column;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.Marker;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts one link at a time, between two nodes or from a node to the blob store. While it stays cut,
 * history must advance, an added column must not stall writes, and no node may be reported as down.
 */
final class CutLinks {
  private static final Logger logger = LoggerFactory.getLogger(CutLinks.class);

  /** The timeouts after which the nodes have found other routes and leaders. */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(6);

  /** A call that was in progress when the link was cut ends with its timeout. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** With the default interval, the lag then stays below the five minutes that are promised. */
  private static final int MAX_LAG_INTERVAL_COUNT = 6;

  private static final Duration MAX_WRITE_TIME = Duration.ofSeconds(1);

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** Measures the time from its creation to the last refusal of a write because of overload. */
  private final class OverloadTimer {
    private final long startNanos = simulation.getNanoTime();
    private long lastRefusalNanos = startNanos;
    private long refusalCount = countOverloadRefusals();
    private boolean stopped;

    OverloadTimer() {
      sampleRefusals();
    }

    Duration stopAndGetDuration() {
      sampleRefusals();
      stopped = true;
      return Duration.ofNanos(lastRefusalNanos - startNanos);
    }

    private void sampleRefusals() {
      if (stopped) {
        return;
      }
      long newCount = countOverloadRefusals();
      if (newCount != refusalCount) {
        refusalCount = newCount;
        lastRefusalNanos = simulation.getNanoTime();
      }
      simulation.schedule(SAMPLE_INTERVAL, this::sampleRefusals);
    }
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Workload workload;
  private int addedColumnCount;

  CutLinks(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    simulation = cluster.getSimulation();
  }

  /** Cuts three random links in turn, under load. */
  void run(RandomLoad.Shape shape) {
    SplittableRandom random = simulation.getRandom();
    var load = new RandomLoad(simulation, workload, shape);
    for (int round = 0; round < 3; round++) {
      simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
      List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
      Collections.shuffle(nodes, random);
      if (random.nextBoolean()) {
        cluster
            .findLeader(GroupIds.CONTROLLER)
            .ifPresent(leader -> Collections.swap(nodes, nodes.indexOf(leader), random.nextInt(2)));
      }
      if (random.nextInt(3) == 0) {
        checkWithoutBlobLink(nodes.get(0));
      } else {
        checkWithoutNodeLink(nodes.get(0), nodes.get(1), /* isOneWay= */ random.nextInt(3) == 0);
      }
    }
    load.stop();
  }

  void checkWithoutNodeLink(SimulatedNode source, SimulatedNode target, boolean isOneWay) {
    simulation.getNetwork().block(source.getHostName(), target.getHostName());
    if (!isOneWay) {
      simulation.getNetwork().block(target.getHostName(), source.getHostName());
    }
    checkService("the link from " + source + " to " + target + (isOneWay ? " (one way)" : ""));
    simulation.getNetwork().heal();
    cluster.awaitHealthy();
  }

  void checkWithoutBlobLink(SimulatedNode node) {
    checkWithoutBlobLinks(List.of(node));
  }

  void checkWithoutBlobLinks(List<SimulatedNode> nodes) {
    var unreachable = new MemoryFileIO();
    unreachable.setFaultInjector((_, _) -> true);
    nodes.forEach(node -> node.mountBlobs(unreachable));
    checkService("the link from " + nodes + " to the blob store");
    nodes.forEach(node -> node.mountBlobs(cluster.getBlobs()));
    cluster.awaitHealthy();
  }

  private void checkService(String link) {
    logger.info("Cut {}", link);
    simulation.runFor(DETECTION_TIME);
    checkAddedColumn(link);
    checkHistoryLag(link);
    cluster.getNodes().forEach(node -> checkStatus(link, node));
  }

  private void checkAddedColumn(String link) {
    RecordingClient client = workload.addClient(SimulatedCluster.TIMEOUT);
    Column column = Column.parse("added" + ++addedColumnCount + " INT");
    workload.await(
        "a column is added",
        client.getClient().client().getAdmin().addColumnAsync(workload.getTable().name(), column));
    var overload = new OverloadTimer();
    Duration longest = workload.writeToEveryBucket(client);
    // Some seeds have a WAL that fills within one tiering interval, which delays writes by design.
    Duration limit = MAX_WRITE_TIME.plus(overload.stopAndGetDuration());
    if (longest.compareTo(limit) > 0) {
      throw new PromiseViolation(
          "liveness: a write took %s without %s; the limit is %s", longest, link, limit);
    }
  }

  private long countOverloadRefusals() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.getNode().getShards().stream())
        .mapToLong(Shard::getOverloadRefusalCount)
        .sum();
  }

  private void checkHistoryLag(String link) {
    long[] endOffsets = new long[workload.getTable().bucketCount()];
    for (SimulatedNode node : cluster.getNodes()) {
      for (Bucket bucket : node.listBuckets()) {
        if (bucket.getTable().id() == workload.getTable().id()) {
          endOffsets[bucket.getBucket()] =
              Math.max(endOffsets[bucket.getBucket()], bucket.getEndOffset());
        }
      }
    }
    Duration interval = getNodeContext(cluster.getNode(1)).config().get(Settings.TIERING_INTERVAL);
    Duration maxLag = interval.multipliedBy(MAX_LAG_INTERVAL_COUNT).plus(CALL_TIMEOUT);
    long deadlineNanos = simulation.getNanoTime() + maxLag.toNanos();
    while (!isTiered(endOffsets)) {
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new PromiseViolation(
            "P4: offsets %s are not tiered after %s without %s",
            Arrays.toString(endOffsets), maxLag, link);
      }
      simulation.runFor(interval.dividedBy(4));
    }
  }

  private boolean isTiered(long[] endOffsets) {
    Marker marker =
        new BlobChecker(cluster, workload.getTable())
            .getReader()
            .findMarker(workload.getTable().uuid());
    return marker != null
        && IntStream.range(0, endOffsets.length)
            .allMatch(bucket -> marker.tieredOffsets()[bucket] >= endOffsets[bucket]);
  }

  private void checkStatus(String link, SimulatedNode node) {
    ClusterStatus status =
        workload.await(
            "the status is known",
            getContext(workload.getAdminClient())
                .getRpc()
                .call(
                    getNodeContext(node).self().address(),
                    AdminRpcs.GET_CLUSTER_STATUS,
                    Empty.INSTANCE,
                    SimulatedCluster.TIMEOUT.toNanos()));
    if (!status.warnings().isEmpty() || !status.nodes().stream().allMatch(NodeStatus::live)) {
      throw new PromiseViolation("liveness: without %s, %s reports %s", link, node, status);
    }
  }

  private static NodeContext getNodeContext(SimulatedNode node) {
    return node.getNode().findContext().orElseThrow();
  }
}
