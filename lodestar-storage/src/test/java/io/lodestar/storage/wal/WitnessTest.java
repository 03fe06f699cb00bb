package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void originalIsUnprovenAfterRunOnCopyAtAnotherPath() throws IOException {
    runOnCopy(new Witness(fixture.witnessDisk, Path.of("/shm/copy")));
    assertThat(fixture.wal.isCurrent()).isFalse();
    assertThat(fixture.wal.hasLostData()).isFalse();

    markCurrent(fixture);
    openAtOriginalPath();
    assertThat(fixture.wal.isCurrent()).isTrue();
  }

  @Test
  @ExpectedFailure(
      bug = "original-directory-on-former-machine",
      symptom = "the outdated original is proven")
  void originalIsUnprovenAfterRunOnCopyOnAnotherMachine() throws IOException {
    runOnCopy(new Witness(new MemoryDisk(), Path.of("/shm/copy")));
    assertThat(fixture.wal.isCurrent()).as("the outdated original is proven").isFalse();
  }

  @Test
  void originalIsOnlyUnprovenAfterStartsOnEmptyDisk() throws IOException {
    MemoryDisk original = fixture.disk.copy();
    fixture.disk = new MemoryDisk();
    for (int start = 0; start < 3; start++) {
      fixture.open();
      markCurrent(fixture);
    }
    fixture.disk = original;
    fixture.open();
    assertThat(fixture.wal.isCurrent()).isFalse();
    assertThat(fixture.wal.hasLostData()).isFalse();
  }

  @Test
  void walIsOnlyUnprovenAfterStartsWithAnotherWitness() throws IOException {
    fixture.open(new Witness(new MemoryDisk(), Path.of("/shm/other")));
    markCurrent(fixture);
    fixture.open();
    assertThat(fixture.wal.isCurrent()).isFalse();
    assertThat(fixture.wal.hasLostData()).isFalse();
  }

  @Test
  void secondUpgradeAfterRollbackIsProven() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    for (int start = 0; start < 3; start++) {
      openAsNode(fixture, CLUSTER_ID, 1);
      markCurrent(fixture);
    }
    fixture.disk = backup;
    fixture.open();
    markCurrent(fixture);
    openAsNode(fixture, CLUSTER_ID, 1);
    assertThat(fixture.wal.isCurrent()).isTrue();
  }

  @Test
  void backupHasLostDataAfterStartOnEmptyDisk() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    fixture.sync();
    for (int start = 0; start < 2; start++) {
      fixture.disk = new MemoryDisk();
      fixture.open();
      markCurrent(fixture);
    }
    fixture.disk = backup;
    for (int start = 0; start < 2; start++) {
      fixture.open();
      assertThat(fixture.wal.hasLostData()).isTrue();
    }
  }

  @Test
  void backupAtAnotherPathHasLostData() throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk backup = fixture.disk.copy();
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    fixture.sync();
    fixture.disk = backup;
    fixture.open(
        new Witness(fixture.witnessDisk, Path.of("/shm/copy")).withOwner(CLUSTER_ID, 1, 0));
    assertThat(fixture.wal.hasLostData()).as("the loss is not detected").isTrue();
  }

  @Test
  void backupFromBeforeTheUpgradeHasLostDataAtAnotherPath() throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    deleteWalId();
    MemoryDisk backup = fixture.disk.copy();
    openAtOriginalPath();
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    fixture.sync();
    MemoryDisk original = fixture.disk;

    fixture.disk = backup;
    openAtPath("/shm/copy");
    assertThat(fixture.wal.hasLostData()).as("the backup has lost data").isTrue();

    fixture.disk = original;
    openAtOriginalPath();
    assertThat(fixture.wal.hasLostData()).as("the original has lost data").isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "false, /shm/moved, /shm/third",
    "true, /shm/data, /shm/third",
    "true, /shm/moved, /shm/data"
  })
  void backupFromBeforeUnprovenUpgradeHasLostData(
      boolean rebootsFirst, String upgradedPath, String restoredPath) throws IOException {
    deleteWalId();
    MemoryDisk backup = fixture.disk.copy();
    if (rebootsFirst) {
      fixture.witnessDisk = new MemoryDisk();
    }
    openAtPath(upgradedPath);
    markCurrent(fixture);
    MemoryDisk upgraded = fixture.disk;
    fixture.disk = backup.copy();
    openAtPath("/shm/trial");
    assertThat(fixture.wal.hasLostData()).as("the loss before the write").isFalse();
    fixture.disk = upgraded;
    openAtPath(upgradedPath);
    markCurrent(fixture);
    syncClientWrite();

    fixture.disk = backup;
    openAtPath(restoredPath);
    assertThat(fixture.wal.hasLostData()).as("the backup has lost data").isTrue();

    fixture.disk = upgraded;
    openAtPath(upgradedPath);
    assertThat(fixture.wal.hasLostData()).as("the upgraded WAL has lost data").isFalse();
  }

  @Test
  void secondUpgradeIsProvenAfterClientWriteAndRollback() throws IOException {
    deleteWalId();
    MemoryDisk backup = fixture.disk.copy();
    openAsNode(fixture, CLUSTER_ID, 1);
    syncClientWrite();
    fixture.disk = backup;
    fixture.open();
    markCurrent(fixture);
    deleteWalId();

    for (int start = 0; start < 2; start++) {
      openAsNode(fixture, CLUSTER_ID, 1);
      assertThat(fixture.wal.isCurrent()).isTrue();
    }
  }

  @Test
  void originalWithItsWitnessHasLostDataAfterClientWriteOfUpgradedCopy() throws IOException {
    runEarlierRelease("/shm/data");
    MemoryDisk original = fixture.disk.copy();
    openAtPath("/shm/copy");
    markCurrent(fixture);
    syncClientWrite();

    fixture.disk = original;
    openAtOriginalPath();

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  void backupThatTheEarlierReleaseOnlyReadHasLostData() throws IOException {
    deleteWalId();
    MemoryDisk backup = fixture.disk.copy();
    openAtOriginalPath();
    markCurrent(fixture);
    syncClientWrite();
    fixture.disk = backup;
    runEarlierRelease("/shm/moved");

    openAtPath("/shm/moved");

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  @ExpectedFailure(
      bug = "second-upgrade-after-rollback-counts-as-lost",
      symptom = "the loss at the second upgrade")
  void secondUpgradeIsProvenAfterRollbackAtAnotherPath() throws IOException {
    deleteWalId();
    MemoryDisk backup = fixture.disk.copy();
    openAtPath("/shm/data");
    markCurrent(fixture);
    syncClientWrite();
    fixture.disk = backup;
    fixture.open(new Witness(fixture.witnessDisk, Path.of("/shm/moved")));
    markCurrent(fixture);
    syncClientWrite();
    deleteWalId();

    openAtPath("/shm/moved");

    assertThat(fixture.wal.hasLostData()).as("the loss at the second upgrade").isFalse();
  }

  @Test
  void trialUpgradesOfCopiesLeaveTheOriginalUsable() throws IOException {
    deleteWalId();
    MemoryDisk original = fixture.disk;
    fixture.witnessDisk = new MemoryDisk();

    for (String path : List.of("/shm/first", "/shm/second", "/shm/data")) {
      fixture.disk = original.copy();
      openAtPath(path);
      assertThat(fixture.wal.hasLostData()).as("the loss at %s", path).isFalse();
      markCurrent(fixture);
    }
  }

  @Test
  void originalIsOnlyUnprovenAfterStartOnItsBackup() throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk backup = fixture.disk.copy();
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    fixture.sync();
    MemoryDisk original = fixture.disk;
    fixture.disk = backup;
    openAtOriginalPath();
    fixture.wal.createGroup(2).recordParticipation();
    markCurrent(fixture);

    fixture.disk = original;
    for (int start = 0; start < 2; start++) {
      openAtOriginalPath();

      assertThat(fixture.wal.isCurrent()).isFalse();
      assertThat(fixture.wal.hasLostData()).isFalse();
      assertThat(fixture.wal.getOutdatedGroupIds()).containsExactly(2L);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, /shm/data", "true, /shm/moved", "false, /shm/moved"})
  void originalIsOnlyUnprovenAfterTrialOfItsCopy(boolean rebootsFirst, String finalPath)
      throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk original = fixture.disk.copy();
    if (rebootsFirst) {
      fixture.witnessDisk = new MemoryDisk();
    }
    openAtPath("/shm/copy");
    fixture.wal.createGroup(1).recordParticipation();
    markCurrent(fixture);

    fixture.disk = original;
    openAtPath(finalPath);

    assertThat(fixture.wal.isCurrent()).isFalse();
    assertThat(fixture.wal.hasLostData()).isFalse();
    assertThat(fixture.wal.getOutdatedGroupIds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, /shm/moved", "true, /shm/moved", "true, /shm/data", "true, /shm/third"})
  void backupOfMovedWalHasLostData(boolean isTakenAfterMove, String restoredPath)
      throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk earlierBackup = fixture.disk.copy();
    openAtPath("/shm/moved");
    markCurrent(fixture);
    MemoryDisk laterBackup = fixture.disk.copy();
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    fixture.sync();

    fixture.disk = isTakenAfterMove ? laterBackup : earlierBackup;
    openAtPath(restoredPath);

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/shm/third", "/shm/data"})
  void backupFromBeforeMoveHasLostData(String restoredPath) throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk backup = fixture.disk.copy();
    openAtPath("/shm/moved");
    markCurrent(fixture);
    syncClientWrite();
    MemoryDisk moved = fixture.disk;

    fixture.disk = backup;
    openAtPath(restoredPath);
    assertThat(fixture.wal.hasLostData()).as("the loss is not detected").isTrue();

    fixture.disk = moved;
    openAtPath("/shm/moved");
    assertThat(fixture.wal.hasLostData()).as("the moved WAL has lost data").isFalse();
  }

  @Test
  void backupThatHasPassedThePositionOfAClientWriteHasLostData() throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk original = fixture.disk.copy();
    for (int start = 0; start < 3; start++) {
      openAtPath("/shm/copy");
      markCurrent(fixture);
    }
    MemoryDisk backup = fixture.disk;
    fixture.disk = original;
    openAtOriginalPath();
    markCurrent(fixture);
    syncClientWrite();

    fixture.disk = backup;
    openAtPath("/shm/copy");

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  void originalWithEveryClientWriteIsOnlyUnprovenAfterTrialOfItsCopy() throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    syncClientWrite();
    MemoryDisk original = fixture.disk.copy();
    openAtPath("/shm/copy");
    fixture.appendEntries(fixture.wal.createGroup(2), 1, 10);
    markCurrent(fixture);

    fixture.disk = original;
    openAtPath("/shm/moved");

    assertThat(fixture.wal.hasLostData()).isFalse();
  }

  @Test
  void walHasItsClientWriteAfterRestartsAndARunOnAnotherMachine() throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    syncClientWrite();
    for (int start = 0; start < 3; start++) {
      openAtOriginalPath();
      assertThat(fixture.wal.isCurrent()).isTrue();
    }
    fixture.open(new Witness(new MemoryDisk(), Path.of("/shm/data")).withOwner(CLUSTER_ID, 1, 0));
    markCurrent(fixture);

    openAtOriginalPath();

    assertThat(fixture.wal.hasLostData()).isFalse();
  }

  /** Leaves the WAL and the witness as release 0.2.0 does. */
  private void runEarlierRelease(String path) throws IOException {
    fixture.open(new Witness(fixture.witnessDisk, Path.of(path)));
    markCurrent(fixture);
    deleteWalId();
  }

  private void syncClientWrite() {
    GroupLog group = fixture.wal.createGroup(1);
    fixture.appendEntries(group, 1, 10);
    group.recordClientWrite();
    fixture.sync();
  }

  /** Appends to a copy of the WAL, and then opens the original again. */
  private void runOnCopy(Witness witness) throws IOException {
    openAtOriginalPath();
    markCurrent(fixture);
    MemoryDisk original = fixture.disk.copy();
    fixture.open(witness.withOwner(CLUSTER_ID, 1, 0));
    fixture.appendEntries(fixture.wal.createGroup(1), 1, 10);
    markCurrent(fixture);
    fixture.disk = original;
    openAtOriginalPath();
  }

  /** Earlier releases wrote no id. */
  private void deleteWalId() throws IOException {
    for (String name : fixture.disk.listDirectory(WalFixture.DIRECTORY)) {
      if (name.endsWith(".id")) {
        fixture.disk.deleteFile(WalFixture.DIRECTORY.resolve(name));
      }
    }
  }

  private void openAtOriginalPath() throws IOException {
    openAtPath("/shm/data");
  }

  private void openAtPath(String path) throws IOException {
    fixture.open(new Witness(fixture.witnessDisk, Path.of(path)).withOwner(CLUSTER_ID, 1, 0));
  }

  private static void openAsNode(WalFixture node, UUID clusterId, int nodeId) throws IOException {
    node.open(node.newWitness().withOwner(clusterId, nodeId, 0));
  }

  private static void markCurrent(WalFixture node) {
    node.wal.markCurrent();
    node.sync();
  }
}
