package io.lodestar.testkit.simulation.fault;

import static io.lodestar.core.protocol.WriterCommands.NO_CHECKPOINT;
import static io.lodestar.core.protocol.WriterToken.NO_GENERATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.client.internal.BucketCommands.Result;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/** A bucket rejects the writes of a replaced writer, and those of no other. */
class WriterFenceScenarioTest {
  private static final String FENCED = "the writer is fenced";
  private static final int MAX_WRITER_COUNT = 256;
  private static final long GENERATION = WriterToken.MAX_GENERATION;
  private static final WriterToken FIRST_ATTEMPT = new WriterToken(-1, GENERATION, 0, 0);
  private static final WriterToken SECOND_ATTEMPT = new WriterToken(-1, GENERATION, 0, 1);
  private static final WriterToken OTHER_SUBTASK = new WriterToken(-1, GENERATION, 1, 0);
  private static final WriterToken NEXT_GENERATION = new WriterToken(-1, 1, 0, 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("wal.retained-size", "0"));
  private final Table table = createTable();
  private final long groupId = table.getInfo().getGroupId(0);

  @Test
  void attemptFencesOnlyItsSubtask() {
    var otherWriter = new WriterToken(2, GENERATION, 0, 0);
    List.of(FIRST_ATTEMPT, OTHER_SUBTASK, otherWriter, SECOND_ATTEMPT).forEach(this::acquireToken);

    checkFenced(FIRST_ATTEMPT);
    assertThatThrownBy(() -> acquireToken(FIRST_ATTEMPT)).hasStackTraceContaining(FENCED);
    List.of(OTHER_SUBTASK, otherWriter, SECOND_ATTEMPT).forEach(this::checkCurrent);
  }

  @Test
  void generationReplacesOnlyTheExpectedOne() {
    acquireToken(OTHER_SUBTASK);
    assertThat(acquireToken(NEXT_GENERATION, NO_GENERATION)).isEqualTo(GENERATION);
    checkFenced(NEXT_GENERATION);
    checkCurrent(OTHER_SUBTASK);
    checkCurrent(OTHER_SUBTASK);

    assertThat(acquireToken(NEXT_GENERATION, GENERATION)).isEqualTo(NEXT_GENERATION.generation());

    assertThat(acquireToken(OTHER_SUBTASK, GENERATION)).isEqualTo(NEXT_GENERATION.generation());
    checkFenced(OTHER_SUBTASK);
    checkCurrent(NEXT_GENERATION);
  }

  @Test
  void replacedJobCannotAcquireAgainAfterPowerLoss() {
    acquireToken(FIRST_ATTEMPT);
    assertThat(acquireToken(NEXT_GENERATION, GENERATION)).isEqualTo(NEXT_GENERATION.generation());
    cluster.getNodes().forEach(node -> node.cutPower(false));
    cluster.getNodes().forEach(SimulatedNode::start);

    var redeployed = new WriterToken(-1, GENERATION - 1, 0, 0);
    assertThat(acquireToken(redeployed, NEXT_GENERATION.generation()))
        .isEqualTo(NEXT_GENERATION.generation());
    checkCurrent(NEXT_GENERATION);
  }

  @Test
  void tokensSurviveLogCutsPowerLossAndMove() {
    List.of(FIRST_ATTEMPT, SECOND_ATTEMPT).forEach(this::acquireToken);
    checkCurrent(SECOND_ATTEMPT);
    cutLogsAndPower();
    checkFenced(FIRST_ATTEMPT);
    checkCurrent(SECOND_ATTEMPT);

    SimulatedNode added = cluster.addNode();
    cluster.awaitHealthy();
    await(
        ClientInternals.getContext(table)
            .getClient()
            .callMutation(
                AdminRpcs.DRAIN_NODE,
                _ -> new AdminRpcs.DrainNode(new UUID(0, 1), 3, false, Long.MAX_VALUE)));
    cluster.pollUntil(
        added + " leads",
        () -> {
          var leader = cluster.findLeader(groupId);
          leader.ifPresent(node -> getReplica(node).transferLeadership(added.getId()));
          return leader.filter(added::equals).isPresent();
        });

    checkFenced(FIRST_ATTEMPT);
    checkCurrent(SECOND_ATTEMPT);
  }

  @Test
  void evictsFinishedWritersFirstAndThenTheLeastRecentlyUsed() {
    acquireToken(FIRST_ATTEMPT);
    for (int id = 0; id <= MAX_WRITER_COUNT; id++) {
      var token = new WriterToken(id, 1, 0, 0);
      acquireToken(token);
      sendCommand((output, bucket) -> WriterCommands.writeRelease(output, bucket, token));
    }
    checkFenced(new WriterToken(MAX_WRITER_COUNT, 1, 0, 0));
    checkCurrent(FIRST_ATTEMPT);

    for (int id = 1000; id < 1000 + MAX_WRITER_COUNT; id++) {
      acquireToken(new WriterToken(id, 1, 0, 0));
    }

    checkFenced(FIRST_ATTEMPT);
    checkCurrent(new WriterToken(1000, 1, 0, 0));
  }

  @Test
  void findsTheChangesThatACheckpointLacks() {
    acquireToken(FIRST_ATTEMPT);
    long endOffset = writeRow(FIRST_ATTEMPT, 4).offset() + 1;
    writeRow(FIRST_ATTEMPT, 5);
    assertThat(findLaterChanges(GENERATION, 5, endOffset).status())
        .isEqualTo(WriteStatus.NOT_FOUND);
    assertThat(findLaterChanges(GENERATION, 4, endOffset).offset()).isEqualTo(endOffset);
    assertThat(findLaterChanges(1, 5, endOffset).offset()).isEqualTo(endOffset);

    await(table.writeAsync(Write.upsert(Row.of("id", 2))));
    long lastOffset = writeRow(FIRST_ATTEMPT, 6).offset();

    assertThat(findLaterChanges(GENERATION, 4, endOffset).status())
        .isEqualTo(WriteStatus.CONDITION_FAILED);
    assertThat(findLaterChanges(GENERATION, 5, endOffset + 1).offset()).isEqualTo(lastOffset);
  }

  @Test
  void completedCheckpointSurvivesLogCutsPowerLossAndLaterGenerations() {
    assertThat(findCompletedCheckpoint(GENERATION).status()).isEqualTo(WriteStatus.NOT_FOUND);
    acquireToken(FIRST_ATTEMPT);
    completeCheckpoint(FIRST_ATTEMPT, 7);
    assertThat(acquireToken(NEXT_GENERATION, GENERATION)).isEqualTo(NEXT_GENERATION.generation());
    checkCurrent(NEXT_GENERATION);
    cutLogsAndPower();

    assertThatThrownBy(() -> completeCheckpoint(FIRST_ATTEMPT, 8)).hasStackTraceContaining(FENCED);
    assertThat(findCompletedCheckpoint(GENERATION).offset()).isEqualTo(7);
    assertThat(findCompletedCheckpoint(NEXT_GENERATION.generation()).offset())
        .isEqualTo(NO_CHECKPOINT);
    completeCheckpoint(NEXT_GENERATION, NO_CHECKPOINT);
    assertThat(findCompletedCheckpoint(GENERATION).offset()).isEqualTo(NO_CHECKPOINT);
  }

  @Test
  void rejectsTruncatedCommand() {
    assertThatThrownBy(
            () ->
                sendCommand(
                    (output, _) -> output.writeBytes(new byte[] {WriterCommands.ACQUIRE, 0})))
        .hasStackTraceContaining("LodestarException");
    acquireToken(FIRST_ATTEMPT);
  }

  private void cutLogsAndPower() {
    long lastIndex = getReplica(cluster.findLeader(groupId).orElseThrow()).getLastIndex();
    cluster.pollUntil(
        "every log is cut",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> getReplica(node).getLogStartIndex() >= lastIndex));
    cluster.getNodes().forEach(node -> node.cutPower(false));
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void completeCheckpoint(WriterToken token, long checkpointId) {
    sendCommand(
        (output, bucket) ->
            WriterCommands.writeCompleteCheckpoint(output, bucket, token, checkpointId));
  }

  private Result findCompletedCheckpoint(long generation) {
    return sendCommand(
        (output, bucket) ->
            WriterCommands.writeFindCompletedCheckpoint(output, bucket, FIRST_ATTEMPT, generation));
  }

  private void checkCurrent(WriterToken token) {
    assertThat(writeRow(token, NO_CHECKPOINT).status()).isEqualTo(WriteStatus.APPLIED);
  }

  private void checkFenced(WriterToken token) {
    assertThatThrownBy(() -> writeRow(token, NO_CHECKPOINT)).hasStackTraceContaining(FENCED);
  }

  private void acquireToken(WriterToken token) {
    assertThat(acquireToken(token, NO_GENERATION)).isEqualTo(token.generation());
  }

  private long acquireToken(WriterToken token, long expected) {
    return sendCommand(
            (output, bucket) -> WriterCommands.writeAcquire(output, bucket, token, expected))
        .offset();
  }

  private Result findLaterChanges(long generation, long checkpointId, long endOffset) {
    return sendCommand(
        (output, bucket) ->
            WriterCommands.writeFindLaterChanges(
                output, bucket, FIRST_ATTEMPT, generation, checkpointId, endOffset));
  }

  @CanIgnoreReturnValue
  private Result writeRow(WriterToken token, long checkpointId) {
    var row = new RowBuilder(table.getSchema());
    row.set(0, 1);
    return sendCommand(
        (output, _) -> {
          WriterCommands.writePrefix(output, token, checkpointId);
          OperationWriter.writeUpsert(output, row, List.of());
        });
  }

  @CanIgnoreReturnValue
  private Result sendCommand(ObjIntConsumer<ByteWriter> encoder) {
    return await(BucketCommands.sendToAllAsync(table, encoder)).getFirst();
  }

  private Table createTable() {
    TableSpec spec = TableSpec.of("ids", Schema.parse("id INT", "id")).withBucketCount(1);
    Table created =
        await(cluster.startClient(SimulatedCluster.TIMEOUT).client().createTableAsync(spec));
    cluster.awaitHealthy();
    return created;
  }

  private Replica getReplica(SimulatedNode node) {
    return node.findReplica(groupId).orElseThrow();
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }
}
