package io.lodestar.server.bucket.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Epoch records as earlier releases stored them. Each starts epoch 2 at offset 40. */
class EpochStartTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordOfVersion1MayLackEntries(boolean keepsLog) {
    assertThat(readRecord(1, new byte[] {2, 40, (byte) (keepsLog ? 1 : 0)}))
        .isEqualTo(createEpoch(keepsLog, /* mayLackEntries= */ true, OptionalLong.empty()));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void recordOfLaterVersionStatesWhetherItMayLackEntries(int entryVersion) {
    assertThat(readRecord(entryVersion, new byte[] {2, 40, 1, 0, 0, 0}))
        .isEqualTo(
            createEpoch(/* keepsLog= */ true, /* mayLackEntries= */ false, OptionalLong.empty()));
  }

  @Test
  void recordOfVersion5CanEndWithDivergenceOffset() {
    assertThat(readRecord(5, new byte[] {2, 40, 0, 1, 0, 0, 30}))
        .isEqualTo(
            createEpoch(/* keepsLog= */ false, /* mayLackEntries= */ true, OptionalLong.of(30)));
  }

  private static EpochStart readRecord(int entryVersion, byte[] fields) {
    var input = new ByteReader(fields);
    EpochStart epoch = EpochStart.read(input, entryVersion);
    assertThat(input.hasRemaining()).isFalse();
    return epoch;
  }

  private static EpochStart createEpoch(
      boolean keepsLog, boolean mayLackEntries, OptionalLong divergenceOffset) {
    return new EpochStart(
        2,
        40,
        keepsLog,
        mayLackEntries,
        UnreliableTimes.NONE,
        /* replacesChanges= */ false,
        TermLog.EMPTY,
        divergenceOffset);
  }
}
