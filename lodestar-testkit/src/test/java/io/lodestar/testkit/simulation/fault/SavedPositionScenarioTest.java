package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Table;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Positions that were saved before a bucket started new epochs. */
class SavedPositionScenarioTest {
  private static final String EPOCH_FAILURE = "may differ from those already read";

  private Scenario scenario;
  private int bucket;
  private Table table;

  @Test
  void positionBeyondTheStartOfALaterEpochNeedsItsTerm() {
    startCluster();

    TablePosition tiered = writeChanges(3);
    TablePosition survived = writeUntieredChangesAndStartEpoch(/* rebootsFollowers= */ true);
    // Only its term shows that the survivors have its changes.
    TablePosition lost = survived.withTerms(Map.of());
    assertInvalid(lost);
    TablePosition laterTiered = writeChanges(10);
    assertInvalid(lost);
    assertReaches(tiered, laterTiered);
    assertReaches(survived, laterTiered);
    TablePosition laterLost =
        writeUntieredChangesAndStartEpoch(/* rebootsFollowers= */ true).withTerms(Map.of());
    TablePosition end = writeChanges(10);

    assertThat(end.getEpochs().get(bucket)).isGreaterThan(laterTiered.getEpochs().get(bucket));
    assertReaches(tiered, end);
    assertReaches(laterTiered, end);
    assertReaches(survived, end);
    assertInvalid(survived.withTerms(laterTiered.getTerms()));
    assertInvalid(lost);
    assertInvalid(laterLost);
    assertReaches(TablePosition.ofBareOffsets(tiered.getOffsets()), end);
    assertInvalid(TablePosition.ofBareOffsets(laterTiered.getOffsets()));
    assertInvalid(TablePosition.ofBareOffsets(lost.getOffsets()));
    assertReaches(TablePosition.of(end.getTableUuid(), lost.getOffsets(), Map.of()), end);

    scenario.await(table.getReaders().commitOffsetsAsync("job", lost));
    var committed = new StreamStart.Committed("job", StreamStart.EARLIEST);
    assertThatThrownBy(() -> readStream(StreamOptions.DEFAULT.withStart(committed)))
        .hasStackTraceContaining(EPOCH_FAILURE);
    assertThatThrownBy(() -> readStream(startAt(tiered).withEnd(new StreamEnd.AtOffsets(lost))))
        .hasStackTraceContaining(EPOCH_FAILURE);
    var future = end.withEpochs(Map.of(bucket, 1_000_000));
    assertThatThrownBy(() -> readStream(startAt(future))).hasStackTraceContaining("only in epoch");
  }

  @Test
  void survivorThatMissedAnEpochDoesNotReuseItsNumber() {
    var cluster = new SimulatedCluster(new Simulation(4), 5, Map.of("controller.replicas", "5"));
    scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 5));
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    bucket = GroupIds.getBucket(scenario.groupId);
    scenario.runMillis(10_000);
    SimulatedNode survivor = scenario.listFollowers().getLast();
    survivor.kill();
    writeUntieredChangesAndStartEpoch(/* rebootsFollowers= */ false);
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    TablePosition lost = writeChanges(3);

    List<SimulatedNode> victims =
        cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    victims.forEach(SimulatedNode::destroy);
    scenario.workload.discardClients();
    survivor.start();
    victims.stream().filter(node -> node.getId() <= 5).forEach(scenario::declareLost);
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.runMillis(15_000);

    assertThat(writeChanges(10).getEpochs().get(bucket))
        .isGreaterThan(lost.getEpochs().get(bucket));
    assertInvalid(lost);
  }

  @Test
  void untieredPositionSurvivesEpochsThatLoseNothing() {
    startCluster();

    TablePosition first = writeUntieredChangesAndStartEpoch(/* rebootsFollowers= */ false);
    TablePosition second = writeUntieredChangesAndStartEpoch(/* rebootsFollowers= */ false);
    TablePosition end = writeChanges(10);

    assertThat(end.getEpochs().get(bucket)).isGreaterThan(1);
    assertReaches(first, end);
    assertReaches(second, end);
  }

  @Test
  void openStreamOutlivesAnEpochThatKeepsItsChanges() {
    startCluster();
    TablePosition start = writeChanges(3);
    try (ChangeStream stream = scenario.await(table.openStreamAsync(startAt(start)))) {
      writeUntieredChangesAndStartEpoch(/* rebootsFollowers= */ true);
      TablePosition end = writeChanges(2);

      scenario.cluster.pollUntil(
          "the stream reaches the end",
          () -> !stream.poll(Duration.ZERO).next() && stream.getPositions().equals(end));
    }
  }

  @Test
  void positionNamesTheTermOfItsLastChangeAcrossElections() {
    startCluster();
    List<TablePosition> ends = new ArrayList<>(List.of(writeChanges(3)));
    try (ChangeStream stream = scenario.await(table.openStreamAsync(startAt(ends.getFirst())))) {
      for (int count = 0; count < 3; count++) {
        scenario.makeLeader(scenario.listFollowers().getFirst());
        ends.add(writeChanges(2));
      }
      scenario.runMillis(1000);

      for (TablePosition expected : ends) {
        while (stream.getPositions().getOffset(bucket) < expected.getOffset(bucket)) {
          assertThat(stream.nextChange(Duration.ZERO)).isNotNull();
        }
        assertThat(stream.getPositions()).isEqualTo(expected);
      }
    }

    assertThat(ends).extracting(TablePosition::getTerms).doesNotHaveDuplicates();
    ends.forEach(start -> assertReaches(start, ends.getLast()));
    assertInvalid(ends.get(1).withTerms(ends.get(2).getTerms()));
    assertInvalid(ends.getLast().withTerms(ends.get(2).getTerms()));
  }

  private void startCluster() {
    var cluster =
        new SimulatedCluster(
            new Simulation(3), 3, Map.of("repair.delay", "1s", "balance.enabled", "false"));
    scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 3, 3));
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    bucket = GroupIds.getBucket(scenario.groupId);
  }

  /** Returns the end position after the writes. */
  private TablePosition writeChanges(int changeCount) {
    RecordingClient client = scenario.workload.addClient(SimulatedCluster.TIMEOUT);
    table = client.getTable();
    for (int index = 0; index < changeCount; index++) {
      scenario.await(client.write(Scenario.setStock(KEY, index)));
    }
    return scenario.await(new OffsetFinder(getContext(table)).findEndOffsets(List.of(bucket)));
  }

  /** Returns the end position of the old epoch. */
  @CanIgnoreReturnValue
  private TablePosition writeUntieredChangesAndStartEpoch(boolean rebootsFollowers) {
    scenario.runMillis(8000);
    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    List<SimulatedNode> followers =
        scenario.listFollowers().stream()
            .filter(node -> rebootsFollowers && node.isRunning())
            .toList();
    TablePosition end = writeChanges(3);
    SimulatedNode leader = scenario.awaitLeader();
    leader.destroy();
    // Rebooted survivors cannot prove that their logs are complete.
    followers.forEach(node -> node.cutPower(/* keepsWitness= */ false));
    followers.forEach(SimulatedNode::start);
    scenario.declareLost(leader);
    scenario.cluster.addNode();
    scenario.runMillis(15_000);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario.runMillis(30_000);
    return end;
  }

  private void assertReaches(TablePosition start, TablePosition expected) {
    for (boolean prefersHistory : List.of(false, true)) {
      assertThat(
              readStream(
                  startAt(start).withEnd(StreamEnd.CURRENT).withPreferHistory(prefersHistory)))
          .hasToString(expected.toString());
    }
  }

  private void assertInvalid(TablePosition position) {
    StreamOptions options = startAt(TablePosition.parse(position.toString()));
    for (StreamOptions variant :
        List.of(options, options.withEnd(StreamEnd.CURRENT), options.withPreferHistory(true))) {
      assertThatThrownBy(() -> readStream(variant)).hasStackTraceContaining(EPOCH_FAILURE);
    }
  }

  private static StreamOptions startAt(TablePosition offsets) {
    return StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(offsets));
  }

  /** Returns the position at the stream's end. */
  private TablePosition readStream(StreamOptions options) {
    try (ChangeStream stream = scenario.await(table.openStreamAsync(options))) {
      scenario.cluster.pollUntil(
          "the stream ends", () -> !stream.poll(Duration.ZERO).next() && stream.isFinished());
      return stream.getPositions();
    }
  }
}
