package io.lodestar.testkit.simulation.fuzz;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.lodestar.client.Table;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.SimulatedNetwork.FrameFilter;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages the frames of a running cluster, so that every decoder gets invalid input in the states
 * in which it really runs. {@code -Dseeds=N} runs more seeds.
 */
class WireFuzzTest {
  private static final Duration FUZZ_DURATION = Duration.ofSeconds(6);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Table table;
  private UncheckedLoad load;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 4));
  }

  /** No request stops a node, or stores a row that breaks the stream or history for others. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void damagedRequestsAffectOnlyTheirClient(long seed) {
    startCluster(seed);
    String host = load.getClient().hostName();
    var mutator = new FrameMutator(simulation.getRandom().split(), 0.1);
    runWithFilter((source, _, frame) -> source.equals(host) ? mutator.mutateFrame(frame) : frame);

    assertThat(mutator.getMutationCounts())
        .containsKeys(FrameType.RPC_REQUEST, FrameType.WRITE, FrameType.LOOKUP);
    verifyFuzzedTable();
    var workload = Workload.createOnHealthyCluster(cluster, 2, 3);
    var checkedLoad = new RandomLoad(simulation, workload, RandomLoad.Shape.DEFAULT);
    simulation.runFor(Duration.ofSeconds(1));
    checkedLoad.stop();
    workload.verify();
  }

  /** The client's loop raises no exception, and its calls fail only with the documented type. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void damagedResponsesFailOnlyTheirRequests(long seed) {
    startCluster(seed);
    String host = load.getClient().hostName();
    var mutator = new FrameMutator(simulation.getRandom().split(), 0.1);
    runWithFilter((_, target, frame) -> target.equals(host) ? mutator.mutateFrame(frame) : frame);

    assertThat(mutator.getMutationCounts())
        .containsKeys(FrameType.RPC_RESPONSE, FrameType.RESPONSE);
    verifyFuzzedTable();
  }

  /**
   * Nodes trust each other, so a damaged frame that still decodes may violate an invariant and stop
   * a node. Its cause must be an explicit check, not an index, an allocation or a null.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void damagedPeerFramesAreRefusedOrStopTheNodeAtAnExplicitCheck(long seed) {
    startCluster(seed);
    simulation.runFor(Duration.ofSeconds(3));
    // Without a blob store, the wiped node copies the index of a peer.
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    cluster.getNode(3).replaceDisk(new MemoryDisk());
    cluster.getNode(3).start();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().setHaltHandler(this::checkHalt);
    }
    var mutator = new FrameMutator(simulation.getRandom().split(), 0.005);
    runWithFilter(
        (source, target, frame) ->
            source.startsWith("node") && target.startsWith("node")
                ? mutator.mutateFrame(frame)
                : frame);

    assertThat(mutator.getMutationCounts()).isNotEmpty();
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation, 3, Map.of("wal.retained-size", "0", "tiering.interval", "700ms"));
    table =
        await(
            cluster
                .startClient(SimulatedCluster.TIMEOUT)
                .client()
                .createTableAsync(UncheckedLoad.SPEC));
    load = new UncheckedLoad(cluster);
  }

  private void runWithFilter(FrameFilter filter) {
    simulation.getNetwork().setFrameFilter(filter);
    simulation.runFor(FUZZ_DURATION);
    simulation.getNetwork().setFrameFilter(FrameFilter.NONE);
    load.getClient().process().kill();
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void checkHalt(String reason, Throwable cause) {
    Throwable root = Throwables.getRootCause(cause);
    if (!(Throwables.getCausalChain(cause).stream()
            .anyMatch(MalformedDataException.class::isInstance)
        || root instanceof IllegalStateException
        || root instanceof IllegalArgumentException)) {
      simulation.fail(reason, cause);
    }
  }

  /** Checks that every change reaches history, and that another client decodes all of them. */
  private void verifyFuzzedTable() {
    cluster.awaitHealthy();
    Map<Integer, Long> endOffsets =
        await(new OffsetFinder(getContext(table)).findEndOffsets(List.of(0, 1))).getOffsets();
    var reference = HistoryRpcs.TableReference.of(table.getInfo());
    cluster.pollUntil(
        "history holds " + endOffsets,
        () -> {
          long[] tieredOffsets =
              await(getContext(table).getClient().call(HistoryRpcs.GET_OFFSETS, reference))
                  .tieredOffsets();
          return tieredOffsets[0] >= endOffsets.get(0) && tieredOffsets[1] >= endOffsets.get(1);
        });
    long[] remainingCount = {endOffsets.get(0) + endOffsets.get(1)};
    try (ChangeStream stream =
        await(table.openStreamAsync(StreamOptions.DEFAULT.withStart(StreamStart.EARLIEST)))) {
      cluster.pollUntil(
          "the stream reaches " + endOffsets,
          () -> {
            for (var change = stream.nextChange(Duration.ZERO);
                change != null;
                change = stream.nextChange(Duration.ZERO)) {
              // The text form decodes every value of both images.
              assertThat(change.toString()).isNotEmpty();
              remainingCount[0]--;
            }
            return remainingCount[0] <= 0;
          });
    }
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a call completes", SimulatedCluster.TIMEOUT, future);
  }
}
