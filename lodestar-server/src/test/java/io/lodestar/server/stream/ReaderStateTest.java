package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.server.replication.Replica;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReaderStateTest {
  private static final TableReference TABLE = new TableReference(7, new UUID(1, 2));
  private static final Committer OWNER = new Committer("pricing", false, false);
  private static final Committer ADMIN = new Committer("admin", false, true);

  private ReaderState state = new ReaderState();

  @Test
  void commitsOfDifferentBucketsDoNotConflict() {
    assertThat(commitOffset(0, 5, 0)).isTrue();
    assertThat(commitOffset(2, 9, 0)).isTrue();
  }

  @Test
  void lateCopyOfACommitDoesNotUndoALaterOne() {
    assertThat(commitOffset(0, 5, 0)).isTrue();
    assertThat(commitOffset(0, 9, 1)).isTrue();
    byte[] expected = state.createSnapshot();

    assertThat(commitOffset(0, 5, 0)).isFalse();
    assertThat(state.createSnapshot()).isEqualTo(expected);
  }

  @Test
  void onlyTheOwnerCommits() {
    assertThat(commitOffset(OWNER, 0, 5, 0)).isTrue();
    assertThatThrownBy(() -> commitOffset(ADMIN, 1, 9, 0))
        .hasMessageContaining("belongs to 'pricing'");

    assertThat(
            applyAndRestart(
                ReaderState.encodeOwnerChange(
                    new ReaderRpcs.OwnerChange(TABLE, "job", "admin", 1))))
        .isTrue();

    assertThatThrownBy(() -> commitOffset(OWNER, 0, 6, 2))
        .hasMessageContaining("belongs to 'admin'");
    assertThat(state.listReaders(7, null))
        .containsExactly(
            new ReaderRpcs.ReaderOffsets("job", "admin", Map.of(0, 5L), Map.of(0, 4), 1));
  }

  @Test
  void readerOfFormatVersion2IsInEpochZeroAndCannotBeClaimed() {
    // Reader "job" of table 7, at offset 5 of the first of three buckets; then a commit of 1:9.
    state.installSnapshot(
        HexFormat.of().parseHex("02010007036a6f62030100000000000000060100000000"));
    assertThat(applyAndRestart(HexFormat.of().parseHex("020107036a6f6201030100000000000000010109")))
        .isTrue();

    assertThatThrownBy(() -> commitOffset(OWNER, 0, 6, 2)).hasMessageContaining("has no owner");
    assertThat(state.listReaders(7, null))
        .containsExactly(
            new ReaderRpcs.ReaderOffsets("job", "", Map.of(0, 5L, 1, 9L), Map.of(0, 0, 1, 0), 1));
    assertThat(commitOffset(new Committer("job", false, false), 0, 6, 2)).isTrue();
    assertThat(commitOffset(ADMIN, 0, 7, 3)).isTrue();
  }

  @Test
  void lateCopiesNeitherRecreateNorDeleteAReader() {
    assertThat(commitOffset(0, 5, 0)).isTrue();
    assertThat(deleteReader(1)).isTrue();
    assertThat(commitOffset(0, 5, 0)).isFalse();

    assertThat(commitOffset(1, 7, 2)).isTrue();
    assertThat(commitOffset(0, 5, 0)).isFalse();
    assertThat(deleteReader(1)).isFalse();
  }

  private boolean commitOffset(int bucket, long offset, long baseVersion) {
    return commitOffset(OWNER, bucket, offset, baseVersion);
  }

  private boolean commitOffset(Committer committer, int bucket, long offset, long baseVersion) {
    var commit =
        new ReaderRpcs.Commit(TABLE, "job", Map.of(bucket, offset), Map.of(bucket, 4), baseVersion);
    return applyAndRestart(ReaderState.encodeCommit(commit, 3, committer, 1));
  }

  private boolean deleteReader(long baseVersion) {
    return applyAndRestart(ReaderState.encodeDeletion(7, "job", baseVersion));
  }

  /** Continues from a snapshot, so that each test also checks what the snapshot keeps. */
  private boolean applyAndRestart(byte[] command) {
    boolean applied = state.applyEdit(command, _ -> true);
    byte[] snapshot = state.createSnapshot();
    state = new ReaderState();
    state.installSnapshot(snapshot);
    assertThat(state.createSnapshot()).isEqualTo(snapshot);
    return applied;
  }

  @Test
  void mostReadersAndOffsetsTakeAnEighthOfSnapshot() {
    var full = new ReaderState();
    Map<Integer, Long> offsets =
        IntStream.range(0, ReaderState.MAX_OFFSET_COUNT / ReaderState.MAX_READER_COUNT)
            .boxed()
            .collect(Collectors.toMap(bucket -> bucket, _ -> 1L << 60));
    for (int id = 1; id <= ReaderState.MAX_READER_COUNT; id++) {
      String name = "r%0127d".formatted(id);
      var commit =
          new ReaderRpcs.Commit(new TableReference(1, new UUID(0, 1)), name, offsets, Map.of(), 0);
      assertThat(
              full.applyEdit(
                  ReaderState.encodeCommit(
                      commit, offsets.size(), new Committer(name, false, false), 0),
                  _ -> true))
          .isTrue();
    }

    byte[] snapshot = full.createSnapshot();
    var decoded = new ReaderState();
    decoded.installSnapshot(snapshot);

    assertThat(snapshot.length).isLessThan(Replica.MAX_STORED_SNAPSHOT_BYTES / 8);
    assertThat(Arrays.mismatch(decoded.createSnapshot(), snapshot)).isEqualTo(-1);
  }
}
