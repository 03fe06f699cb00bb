package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.stream.ReaderRpcs.Offsets;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import io.lodestar.server.replication.Replica;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ReaderStateTest {
  private static final Committer OWNER = new Committer("pricing", false, false);
  private static final Committer ADMIN = new Committer("admin", false, true);

  private ReaderState state = new ReaderState();

  @Test
  void workersOfOneGenerationCommitDifferentBuckets() {
    long generation = resetOffsets(OWNER, 0, 1, Offsets.NONE);

    commitOffset(OWNER, generation, 0, 5);
    commitOffset(OWNER, generation, 2, 9);
    commitOffset(OWNER, generation, 0, 5);

    assertThat(getOffsets()).isEqualTo(Map.of(0, 5L, 2, 9L));
  }

  @Test
  void commitDoesNotLowerAnOffset() {
    commitOffset(OWNER, 0, 0, 9);

    assertRefused(() -> commitOffset(OWNER, 0, 0, 5), "cannot lower it to 5");
  }

  @Test
  void resetRewindsAndFencesTheEarlierGeneration() {
    commitOffset(OWNER, 0, 0, 9);
    commitOffset(OWNER, 0, 1, 7);

    long generation = resetOffsets(ADMIN, 0, 1, toOffsets(0, 2));

    assertThat(getOffsets()).isEqualTo(Map.of(0, 2L, 1, 7L));
    assertRefused(() -> commitOffset(OWNER, 0, 0, 10), "the request is from generation 0");
    commitOffset(OWNER, generation, 0, 3);
    assertThat(resetOffsets(ADMIN, 0, 1, toOffsets(0, 2))).as("a repetition").isEqualTo(generation);
    assertThat(getOffsets()).containsEntry(0, 3L);
    assertRefused(() -> resetOffsets(ADMIN, 0, 2, toOffsets(0, 2)), "is from generation 0");
  }

  @Test
  void onlyTheOwnerCommitsOrFences() {
    commitOffset(OWNER, 0, 0, 5);
    assertRefused(() -> commitOffset(ADMIN, 0, 1, 9), "belongs to 'pricing'");
    var gateway = new Committer("node", true, true);
    assertRefused(
        () -> resetOffsets(gateway.actFor("billing"), 0, 1, Offsets.NONE), "belongs to 'pricing'");
    assertRefused(() -> commitOffset(ADMIN.actFor("pricing"), 0, 1, 9), "is not a node");

    long generation = applyEdit(0, new ReaderCommand.OwnerChange(1, "admin"));

    assertRefused(() -> commitOffset(OWNER, generation, 0, 6), "belongs to 'admin'");
    assertThat(state.listReaders(7, null))
        .containsExactly(new ReaderOffsets("job", "admin", generation, toOffsets(0, 5), 1));
  }

  @Test
  void lateCopiesNeitherRecreateNorDeleteAReader() {
    commitOffset(OWNER, 0, 0, 5);
    long generation = applyEdit(0, new ReaderCommand.Deletion());
    assertRefused(() -> commitOffset(OWNER, 0, 0, 5), "is from generation 0");

    commitOffset(OWNER, generation, 1, 7);

    assertRefused(() -> commitOffset(OWNER, 0, 0, 5), "is from generation 0");
    assertRefused(() -> applyEdit(0, new ReaderCommand.Deletion()), "is from generation 0");
    assertThat(getOffsets()).isEqualTo(Map.of(1, 7L));
  }

  @Test
  void readerOfFormatVersion2IsInEpochZeroAndCannotBeClaimed() {
    // Reader "job" of table 7, at offset 5 of the first of three buckets; then a commit of 1:9.
    state.installSnapshot(
        HexFormat.of().parseHex("02010007036a6f62030100000000000000060100000000"));
    applyAndRestart(HexFormat.of().parseHex("020107036a6f6201030100000000000000010109"));

    assertRefused(() -> commitOffset(OWNER, 0, 0, 6), "has no owner");
    var expected = new Offsets(Map.of(0, 5L, 1, 9L), Map.of(0, 0, 1, 0), Map.of());
    assertThat(state.listReaders(7, null))
        .containsExactly(new ReaderOffsets("job", "", 0, expected, 1));
    commitOffset(new Committer("job", false, false), 0, 0, 6);
    commitOffset(ADMIN, 0, 0, 7);
  }

  @Test
  void commandsOfFormatVersion3RewindAndConflictAsInTheirRelease() {
    // Commits of bucket 0 in epoch 4 by caller "a", with a base version and an offset.
    String commit = "030107036a6f62%02x01610000030100000000000000" + "0100%02x05";
    applyAndRestart(HexFormat.of().parseHex(commit.formatted(0, 9)));
    applyAndRestart(HexFormat.of().parseHex(commit.formatted(1, 5)));
    applyAndRestart(HexFormat.of().parseHex(commit.formatted(0, 9)));
    // A deletion with an outdated base version.
    applyAndRestart(HexFormat.of().parseHex("030207036a6f6201"));

    var expected = new Offsets(Map.of(0, 5L), Map.of(0, 4), Map.of());
    assertThat(state.listReaders(7, null))
        .containsExactly(new ReaderOffsets("job", "a", 0, expected, 1));
  }

  @Test
  void mostReadersAndOffsetsTakeAnEighthOfSnapshot() {
    var full = new ReaderState();
    Map<Integer, Long> offsets =
        IntStream.range(0, ReaderState.MAX_OFFSET_COUNT / ReaderState.MAX_READER_COUNT)
            .boxed()
            .collect(Collectors.toMap(bucket -> bucket, _ -> 1L << 60));
    var position =
        new Offsets(offsets, Map.of(), Maps.transformValues(offsets, _ -> Integer.MAX_VALUE));
    for (int id = 1; id <= ReaderState.MAX_READER_COUNT; id++) {
      String name = "r%0127d".formatted(id);
      var commit =
          new ReaderCommand.Commit(new Committer(name, false, false), offsets.size(), 0, position);
      full.applyEdit(ReaderCommand.decode(ReaderCommand.encode(1, name, 0, commit)), _ -> true);
    }

    byte[] snapshot = full.createSnapshot();
    var decoded = new ReaderState();
    decoded.installSnapshot(snapshot);

    assertThat(snapshot.length).isLessThan(Replica.MAX_STORED_SNAPSHOT_BYTES / 8);
    assertThat(Arrays.mismatch(decoded.createSnapshot(), snapshot)).isEqualTo(-1);
  }

  private void assertRefused(ThrowingCallable edit, String expectedMessage) {
    byte[] expected = state.createSnapshot();
    assertThatThrownBy(edit).hasMessageContaining(expectedMessage);
    assertThat(state.createSnapshot()).isEqualTo(expected);
  }

  private Map<Integer, Long> getOffsets() {
    return state.listReaders(7, null).getFirst().offsets().offsets();
  }

  private static Offsets toOffsets(int bucket, long offset) {
    return new Offsets(Map.of(bucket, offset), Map.of(bucket, 4), Map.of(bucket, 1000));
  }

  private void commitOffset(Committer committer, long generation, int bucket, long offset) {
    applyEdit(generation, new ReaderCommand.Commit(committer, 3, 1, toOffsets(bucket, offset)));
  }

  private long resetOffsets(Committer committer, long generation, long requestId, Offsets offsets) {
    return applyEdit(
        generation,
        new ReaderCommand.Reset(requestId, new ReaderCommand.Commit(committer, 3, 1, offsets)));
  }

  @CanIgnoreReturnValue
  private long applyEdit(long generation, ReaderCommand.Edit edit) {
    applyAndRestart(ReaderCommand.encode(7, "job", generation, edit));
    return state.findReader(7, "job").generation();
  }

  /** Continues from a snapshot, so that each test also checks what the snapshot keeps. */
  private void applyAndRestart(byte[] command) {
    state.applyEdit(ReaderCommand.decode(command), _ -> true);
    byte[] snapshot = state.createSnapshot();
    state = new ReaderState();
    state.installSnapshot(snapshot);
    assertThat(state.createSnapshot()).isEqualTo(snapshot);
  }
}
