package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.raft.HardState;
import org.junit.jupiter.api.Test;

class GroupStateCodecTest {
  @Test
  void hardStateOfVersion1IsUnprovenOnlyAfterReboot() {
    assertThat(decodeVersion1(1, 0, 9)).isEqualTo(new HardState(5, 3, true, false, true, 9));
    assertThat(decodeVersion1(0, 0, 9).unproven()).as("current").isFalse();
    assertThat(decodeVersion1(1, 1, 9).unproven()).as("lost data").isFalse();
    assertThat(decodeVersion1(1, 0, 0).unproven()).as("new").isFalse();
  }

  @Test
  void hardStateOfVersion2HasNoIncarnations() {
    assertThat(GroupStateCodec.decodeHardState(new byte[] {2, 0, 5, 3, 0, 0, 0, 1, 0, 9, 1}))
        .isEqualTo(new HardState(5, 3, true, false, true, 9));
  }

  private static HardState decodeVersion1(int recovering, int dataLost, int commitIndex) {
    return GroupStateCodec.decodeHardState(
        new byte[] {1, 0, 5, 3, 0, 0, 0, (byte) recovering, (byte) dataLost, (byte) commitIndex});
  }
}
