package io.lodestar.flink.sink;

import static org.apache.flink.types.RowKind.DELETE;
import static org.apache.flink.types.RowKind.INSERT;
import static org.apache.flink.types.RowKind.UPDATE_AFTER;
import static org.apache.flink.types.RowKind.UPDATE_BEFORE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.lodestar.core.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;

/** The jobs start without a snapshot. An edit gives a statement another branch id. */
class UnionRowsTest {
  private static final long ORIGINAL_ID = 1;
  private static final long EDITED_ID = 2;
  private static final long OTHER_ID = 3;

  private final UnionRows originalJob = createUnionRows(ORIGINAL_ID, OTHER_ID).withPeers(List.of());
  private final UnionRows editedJob =
      createUnionRows(EDITED_ID, OTHER_ID).withPeers(originalJob.peerIdsById().entrySet());
  private final InMemoryState state = new InMemoryState();

  @Test
  void editedStatementDeletesRowOfItsFormerExpression() throws IOException {
    applyChange(originalJob, ORIGINAL_ID, INSERT, 5);

    assertThat(applyChange(editedJob, EDITED_ID, DELETE, 10).getRowKind()).isEqualTo(DELETE);
  }

  @Test
  void rowOfFormerExpressionDoesNotReturnAfterMoveAndDelete() throws IOException {
    applyChange(originalJob, ORIGINAL_ID, INSERT, 5);
    applyChange(editedJob, OTHER_ID, UPDATE_AFTER, 40);

    assertThat(applyChange(editedJob, EDITED_ID, UPDATE_BEFORE, 10))
        .isEqualTo(GenericRowData.ofKind(UPDATE_AFTER, 40));
    assertThat(applyChange(editedJob, OTHER_ID, DELETE, 40).getRowKind()).isEqualTo(DELETE);
  }

  @Test
  void retractionOfUnseenRowKeepsRowsOfCurrentStatements() throws IOException {
    applyChange(editedJob, EDITED_ID, INSERT, 5);

    assertThat(applyChange(editedJob, OTHER_ID, DELETE, 5).getRowKind()).isEqualTo(INSERT);
    assertThat(applyChange(editedJob, EDITED_ID, DELETE, 6).getRowKind()).isEqualTo(INSERT);
  }

  @Test
  void retractionOfUnseenRowKeepsRowOfOtherEditedStatement() throws IOException {
    applyChange(originalJob, ORIGINAL_ID, INSERT, 5);

    assertThat(applyChange(editedJob, OTHER_ID, DELETE, 40).getRowKind())
        .as("the edited statement's row")
        .isEqualTo(INSERT);
  }

  @Test
  @ExpectedFailure(
      bug = "flink-unseen-retraction-deletes-edited-row",
      symptom = "the edited statement's row.*but was: DELETE")
  void retractionOfUnseenRowKeepsOtherRowIfBothStatementsWereEdited() throws IOException {
    long editedOtherId = 4;
    UnionRows job =
        createUnionRows(EDITED_ID, editedOtherId).withPeers(originalJob.peerIdsById().entrySet());
    applyChange(originalJob, ORIGINAL_ID, INSERT, 5);

    assertThat(applyChange(job, editedOtherId, DELETE, 40).getRowKind())
        .as("the edited statement's row")
        .isEqualTo(INSERT);
  }

  @Test
  void replayedChangesLeaveOneRowPerBranch() throws IOException {
    UnionRows job = originalJob.withDuplicates();
    applyChange(job, OTHER_ID, INSERT, 40);
    for (int attempt = 0; attempt < 2; attempt++) {
      applyChange(job, ORIGINAL_ID, INSERT, 5);
      applyChange(job, ORIGINAL_ID, UPDATE_BEFORE, 5);
      applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 6);
    }

    assertThat(applyChange(job, ORIGINAL_ID, DELETE, 6).getInt(0)).isEqualTo(40);
    assertThat(applyChange(job, OTHER_ID, DELETE, 40).getRowKind()).isEqualTo(DELETE);
  }

  @Test
  void lateRetractionKeepsNewerRowAfterReplay() throws IOException {
    UnionRows job = createRestoredSnapshotJob();
    applyChange(job, ORIGINAL_ID, INSERT, 5);
    applyChange(job, ORIGINAL_ID, INSERT, 5);
    applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 6);

    assertThat(applyChange(job, ORIGINAL_ID, UPDATE_BEFORE, 5))
        .isEqualTo(GenericRowData.ofKind(UPDATE_AFTER, 6));
    assertThat(applyChange(job, ORIGINAL_ID, DELETE, 6).getRowKind()).isEqualTo(DELETE);
  }

  @Test
  void retractionRemovesRowThatReplayHasReplacedWithOtherValue() throws IOException {
    UnionRows job = createRestoredSnapshotJob();
    applyChange(job, ORIGINAL_ID, INSERT, 5);
    applyChange(job, ORIGINAL_ID, INSERT, 6);

    assertThat(applyChange(job, ORIGINAL_ID, DELETE, 6).getRowKind()).isEqualTo(DELETE);
  }

  /** The row with 7 has overtaken both the row with 6 and its retraction. */
  @Test
  @ExpectedFailure(
      bug = "flink-resumed-union-of-joins-loses-rows",
      symptom = "the row of the second update.*but was: -U\\(6\\)")
  void twoReorderedUpdatesKeepNewestRowAfterReplay() throws IOException {
    UnionRows job = createRestoredSnapshotJob();
    applyChange(job, ORIGINAL_ID, INSERT, 5);
    applyChange(job, ORIGINAL_ID, UPDATE_BEFORE, 5);
    applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 7);
    applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 6);

    assertThat(applyChange(job, ORIGINAL_ID, UPDATE_BEFORE, 6))
        .as("the row of the second update")
        .isEqualTo(GenericRowData.ofKind(UPDATE_AFTER, 7));
  }

  /** The savepoint of an earlier release has no entry for the row with 5. */
  @Test
  @ExpectedFailure(
      bug = "flink-resumed-union-of-joins-loses-rows",
      symptom = "the row of the update.*but was: -U\\(5\\)")
  void reorderedUpdateKeepsRowAfterUpgrade() throws IOException {
    UnionRows job =
        createSnapshotJob(/* isUnstable= */ false, /* reordersChanges= */ true)
            .withRestoredState(true);
    applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 6);

    assertThat(applyChange(job, ORIGINAL_ID, UPDATE_BEFORE, 5))
        .as("the row of the update")
        .isEqualTo(GenericRowData.ofKind(UPDATE_AFTER, 6));
  }

  /** The retraction of 5 is lost, and 7 overtakes the retraction of 6. */
  @Test
  void unstableJoinKeepsReorderedUpdateAndRemovesOutdatedRow() throws IOException {
    UnionRows job =
        createSnapshotJob(/* isUnstable= */ true, /* reordersChanges= */ true).withDuplicates();
    applyChange(job, ORIGINAL_ID, INSERT, 5);
    applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 6);
    applyChange(job, ORIGINAL_ID, UPDATE_AFTER, 7);

    assertThat(applyChange(job, ORIGINAL_ID, UPDATE_BEFORE, 6))
        .isEqualTo(GenericRowData.ofKind(UPDATE_AFTER, 7));
    assertThat(applyChange(job, ORIGINAL_ID, DELETE, 7).getRowKind()).isEqualTo(DELETE);
  }

  /** A state TTL or a temporal join has dropped the retraction of 5. */
  @Test
  @ExpectedFailure(
      bug = "flink-union-restores-outdated-row",
      symptom = "the change of the deleted row.*but was: INSERT")
  void deleteRemovesRowWhoseRetractionHasExpired() throws IOException {
    UnionRows job =
        createSnapshotJob(/* isUnstable= */ false, /* reordersChanges= */ true).withDuplicates();
    applyChange(job, ORIGINAL_ID, INSERT, 5);
    applyChange(job, ORIGINAL_ID, INSERT, 6);

    assertThat(applyChange(job, ORIGINAL_ID, DELETE, 6).getRowKind())
        .as("the change of the deleted row")
        .isEqualTo(DELETE);
  }

  @Test
  void appendedRowReplacesOlderRowsWithoutCheckpoints() throws IOException {
    checkAppendedRowsAreReplaced(
        createSnapshotJob(/* isUnstable= */ false, /* reordersChanges= */ false).withDuplicates());
  }

  @Test
  @ExpectedFailure(
      bug = "flink-union-stores-every-appended-row",
      symptom = "the stored row count.*but was: 10")
  void appendedRowReplacesOlderRowsWithExactlyOnceCheckpoints() throws IOException {
    checkAppendedRowsAreReplaced(
        createSnapshotJob(/* isUnstable= */ false, /* reordersChanges= */ false));
  }

  @Test
  @ExpectedFailure(
      bug = "flink-union-stores-every-appended-row",
      symptom = "the stored row count.*but was: 10")
  void appendedRowOfJoinReplacesOlderRows() throws IOException {
    checkAppendedRowsAreReplaced(
        createSnapshotJob(/* isUnstable= */ false, /* reordersChanges= */ true).withDuplicates());
  }

  private RowData applyChange(UnionRows job, long branchId, RowKind kind, int value)
      throws IOException {
    return job.applyChange(state, new StreamRecord<>(GenericRowData.ofKind(kind, value), branchId));
  }

  /** Unlike the edited jobs, this one has started with a snapshot. */
  private UnionRows createSnapshotJob(boolean isUnstable, boolean reordersChanges) {
    return new UnionRows(
        originalJob.writtenFields(),
        /* retractsUnseenRows= */ false,
        List.of(
            new UnionBranch(ORIGINAL_ID, false, isUnstable, reordersChanges, ImmutableList.of())));
  }

  private UnionRows createRestoredSnapshotJob() {
    return createSnapshotJob(/* isUnstable= */ false, /* reordersChanges= */ true)
        .withDuplicates()
        .withRestoredState(true);
  }

  private void checkAppendedRowsAreReplaced(UnionRows job) throws IOException {
    for (int value = 0; value < 10; value++) {
      applyChange(job, ORIGINAL_ID, INSERT, value);
    }

    assertThat(state.value().size()).as("the stored row count").isEqualTo(1);
  }

  private static UnionRows createUnionRows(long firstBranchId, long secondBranchId) {
    return new UnionRows(
        new FieldProjection(RowType.of(new IntType()), new int[] {0}),
        true,
        Stream.of(firstBranchId, secondBranchId)
            .map(id -> new UnionBranch(id, false, false, false, ImmutableList.of()))
            .toList());
  }

  private static final class InMemoryState implements ValueState<List<Tuple2<Long, RowData>>> {
    private List<Tuple2<Long, RowData>> rows = List.of();

    @Override
    public List<Tuple2<Long, RowData>> value() {
      return rows;
    }

    @Override
    public void update(List<Tuple2<Long, RowData>> value) {
      rows = value;
    }

    @Override
    public void clear() {
      rows = List.of();
    }
  }
}
