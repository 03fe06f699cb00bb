package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.stream.ReaderRpcs;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReaderStateTest {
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
  void lateCopiesNeitherRecreateNorDeleteAReader() {
    assertThat(commitOffset(0, 5, 0)).isTrue();
    assertThat(deleteReader(1)).isTrue();
    assertThat(commitOffset(0, 5, 0)).isFalse();

    assertThat(commitOffset(1, 7, 2)).isTrue();
    assertThat(commitOffset(0, 5, 0)).isFalse();
    assertThat(deleteReader(1)).isFalse();
  }

  private boolean commitOffset(int bucket, long offset, long baseVersion) {
    var reader = new ReaderRpcs.ReaderOffsets("job", Map.of(bucket, offset), Map.of(bucket, 4), 1);
    return applyAndRestart(ReaderState.encodeCommit(7, 3, reader, baseVersion));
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
}
