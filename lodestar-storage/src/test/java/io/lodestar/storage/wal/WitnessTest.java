package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WitnessTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);

  private final WalFixture fixture = new WalFixture(1, 64 << 10, 1 << 20);

  @BeforeEach
  void writeWitnessWithoutOwner() throws IOException {
    fixture.open();
    markCurrent(fixture);
  }

  @Test
  void witnessWithoutOwnerProvesTheUpgradedWalOnlyOnce() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    openAsNode(fixture, CLUSTER_ID, 1);
    assertThat(fixture.wal.isCurrent()).isTrue();
    assertThat(fixture.newWitness().read()).isNull();
    openAsNode(fixture, CLUSTER_ID, 1);
    assertThat(fixture.wal.isCurrent()).as("after a crash before the first sync").isTrue();
    fixture.sync();

    fixture.disk = backup;
    openAsNode(fixture, CLUSTER_ID, 1);
    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  void witnessWithoutOwnerExposesAnOlderCopyOfItsWal() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    fixture.sync();
    fixture.disk = backup;
    openAsNode(fixture, CLUSTER_ID, 1);
    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  void nodeOfAnotherClusterIgnoresAndKeepsTheWitness() throws IOException {
    var other = new WalFixture(2, 64 << 10, 1 << 20);
    other.witnessDisk = fixture.witnessDisk;
    for (int start = 0; start < 2; start++) {
      openAsNode(other, new UUID(2, 2), 1);
      assertThat(other.wal.hasLostData()).isFalse();
      markCurrent(other);
      openAsNode(fixture, CLUSTER_ID, 1);
      assertThat(fixture.wal.isCurrent()).isTrue();
    }
  }

  @Test
  void dataLossIsStillKnownAfterCrashDuringStartup() throws IOException {
    fixture.disk = new MemoryDisk();
    fixture.open();
    fixture.open();
    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  private static void openAsNode(WalFixture node, UUID clusterId, int nodeId) throws IOException {
    node.open(node.newWitness().withOwner(clusterId, nodeId));
  }

  private static void markCurrent(WalFixture node) {
    node.wal.markCurrent();
    node.sync();
  }
}
